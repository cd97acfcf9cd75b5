#include "host/state/run_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <sstream>

#include "host/state/second_names.h"
#include "host/state/table_room.h"

namespace farfence::host {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRunPrefix = "run-";
constexpr std::string_view kHolderPrefix = "holder-";
constexpr std::string_view kTermsName = "terms";

// A kill does not interrupt a write within one page.
static_assert(sizeof(RunRecord) == 512);

// What follows the prefix in each name that has it.
Result<std::vector<std::string>> names_after(std::string_view prefix, const fs::path& dir) {
  std::vector<std::string> endings;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(dir, error)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(prefix)) endings.push_back(name.substr(prefix.size()));
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return fail("cannot list {}: {}", dir.string(), error.message());
  return endings;
}

}  // namespace

RunFile::RunFile(const fs::path& state_dir, uint64_t number)
    : number_(number), dir_(state_dir / fmt::format("{}{}", kRunPrefix, number)) {}

Result<RunFile> RunFile::create(const fs::path& state_dir, uint64_t number, const RunRecord& record) {
  RunFile file(state_dir, number);
  // No living run has that number, but a restored backup may have an ended one that had it.
  if (access(file.dir_.c_str(), F_OK) == 0) file.remove();
  if (mkdir(file.dir_.c_str(), 0700) == 0)
    file.terms_ = Fd(open((file.dir_ / kTermsName).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  OwedRoom room;
  if (file.terms_ && room.ask(file.terms_.get(), kPageBytes) &&
      pwrite(file.terms_.get(), &record, sizeof record, 0) == sizeof record) {
    SecondNames(state_dir).add(file.dir_.filename() / kTermsName);
    return file;
  }
  auto failure = fail_errno("cannot record the run in the state-dir {}", state_dir.string());
  file.remove();
  return failure;
}

Result<std::vector<RunFile>> RunFile::existing(const fs::path& state_dir) {
  const auto numbers = names_after(kRunPrefix, state_dir);
  FARFENCE_TRY(numbers);
  std::vector<RunFile> files;
  for (const std::string& number : *numbers) {
    RunFile file(state_dir, std::strtoull(number.c_str(), nullptr, 10));
    if (std::to_string(file.number_) != number) continue;  // Such as an operator's run-7.bak.
    file.terms_ = Fd(open((file.dir_ / kTermsName).c_str(), O_RDWR | O_CLOEXEC));
    if (!file.terms_ && errno != ENOENT) return fail_errno("cannot open {}", file.dir_.string());
    files.push_back(std::move(file));
  }
  std::ranges::sort(files, {}, &RunFile::number);
  return files;
}

std::vector<fs::path> RunFile::terms_in(const fs::path& state_dir) {
  std::vector<fs::path> names;
  for (const RunFile& file : existing(state_dir).value_or(std::vector<RunFile>())) {
    if (file.terms_) names.push_back(file.dir_.filename() / kTermsName);
  }
  return names;
}

std::optional<RunRecord> RunFile::read() const {
  RunRecord record;
  if (pread(terms_.get(), &record, sizeof record, 0) != sizeof record) return std::nullopt;
  return record;
}

void RunFile::rewrite(const RunRecord& record) const {
  std::ignore = pwrite(terms_.get(), &record, sizeof record, 0);
}

// The terms go first, which takes no descriptor. What may stay behind then is no run.
void RunFile::remove() const {
  std::error_code left_for_the_next_daemon;
  fs::remove(dir_ / kTermsName, left_for_the_next_daemon);
  fs::remove_all(dir_, left_for_the_next_daemon);
  SecondNames(dir_.parent_path()).remove(dir_.filename());
}

fs::path RunFile::path_of(ProcessId holder) const {
  return dir_ / fmt::format("{}{}.{}", kHolderPrefix, holder.pid, holder.inode);
}

Result<std::vector<ProcessId>> RunFile::holders() const {
  const auto names = names_after(kHolderPrefix, dir_);
  FARFENCE_TRY(names);
  std::vector<ProcessId> holders;
  for (const std::string& name : *names) {
    ProcessId& holder = holders.emplace_back();
    char dot = 0;
    std::istringstream(name) >> holder.pid >> dot >> holder.inode;
  }
  return holders;
}

Result<> RunFile::add_holder(ProcessId holder) const {
  mkdir(dir_.c_str(), 0700);  // In case it has been deleted. The next daemon brings the terms back.
  if (mknod(path_of(holder).c_str(), S_IFREG | 0600, 0) == 0 || errno == EEXIST) return {};
  return fail_errno("cannot record a process in {}", dir_.string());
}

void RunFile::remove_holder(ProcessId holder) const { unlink(path_of(holder).c_str()); }

}  // namespace farfence::host
