#include "host/state/living_programs.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cstring>
#include <set>
#include <thread>

#include "base/geometry.h"
#include "base/proc_files.h"
#include "base/process.h"
#include "base/side_thread.h"
#include "base/time.h"
#include "crypto/key_agreement.h"

namespace farfence::host {
namespace {

constexpr uint64_t kFirstPidNamespace = 0xeffffffc;  // The kernel's PROC_PID_INIT_INO.

uint64_t pid_namespace_of(const auto& process) {
  struct stat status{};
  stat(fmt::format("/proc/{}/ns/pid", process).c_str(), &status);
  return status.st_ino;
}

// The first thread has none once it has ended.
std::string mappings_of(int pid) {
  std::error_code ended;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), ended), end;
       thread != end; thread.increment(ended)) {
    if (std::string mappings = text_in(thread->path() / "maps"); !mappings.empty()) return mappings;
  }
  return {};
}

// A line for each.
std::string files_of_evictor(int pid) {
  namespace fs = std::filesystem;
  std::string files;
  std::error_code ended;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", pid), ended), end; thread != end;
       thread.increment(ended)) {
    if (word_in(thread->path() / "comm") != "farfence-evict") continue;
    for (fs::directory_iterator file(thread->path() / "fd", ended); file != end; file.increment(ended))
      files += fs::read_symlink(file->path(), ended).string() + '\n';
  }
  return files;
}

// For a process whose mappings cannot be read. If its evictor's files cannot either, it may.
bool may_have_open(int pid, const std::string& channel) {
  if (!thread_with_arena(pid)) return false;
  const auto may = std::make_shared<std::atomic<bool>>(true);
  SideThread([=] { *may = files_of_evictor(pid).find(channel) != std::string::npos; }).await_end(1s);
  return *may;
}

// A daemon's mark is a lock on one byte of its state directory, since /proc/locks shows the locks of all
// namespaces. Any user can read that too, so the byte depends on the file, as it is named there.
off_t marked_byte(const Key& secret, std::string_view file) {
  uint64_t hash = 0;
  std::memcpy(&hash, derive_key(secret, "mark", {std::as_bytes(std::span(file))}).data(), sizeof hash);
  return static_cast<off_t>(hash / 4);
}

Result<std::string> name_in_locks(int directory) {
  struct stat status{};
  if (fstat(directory, &status) != 0) return fail_errno("cannot examine state-dir");
  return fmt::format("{:02x}:{:02x}:{}", major(status.st_dev), minor(status.st_dev), status.st_ino);
}

// Its lines end in a file, and the first and last byte that are locked.
bool lists_another_mark(std::istream& locks, const Key& secret, const std::set<std::string>& own_files) {
  for (std::string line; std::getline(locks, line);) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ', absl::SkipEmpty());
    if (words.size() < 3) continue;
    const std::string& file = words.end()[-3];
    if (!own_files.contains(file) && words.back() == std::to_string(marked_byte(secret, file))) return true;
  }
  return false;
}

}  // namespace

Name own_kernel_boot() { return Name::from(word_in("/proc/sys/kernel/random/boot_id")); }

uint64_t own_pid_namespace() { return pid_namespace_of("self"); }

bool sees_into(uint64_t pid_namespace) {
  return own_pid_namespace() == kFirstPidNamespace || std::ranges::any_of(all_process_ids(), [&](int pid) {
           return pid_namespace_of(pid) == pid_namespace;
         });
}

std::optional<std::filesystem::path> thread_with_arena(int pid) {
  std::error_code ended;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), ended), end;
       thread != end; thread.increment(ended)) {
    uint64_t pages = 0;
    std::ifstream(thread->path() / "statm") >> pages;
    if (pages != 0) return pages >= kArenaPages ? std::optional(thread->path()) : std::nullopt;
  }
  return std::nullopt;
}

std::vector<int> living_programs(const std::string& channel, const std::vector<std::string>& excused) {
  const auto is_none = [channel, excused](int pid) {
    const std::string mappings = mappings_of(pid);
    const auto maps = [&](const std::string& name) { return mappings.find(name) != std::string::npos; };
    return !maps(channel) || std::ranges::any_of(excused, maps);
  };
  for (const Instant deadline = clock_now() + 1s;; std::this_thread::sleep_for(50ms)) {
    std::vector<int> alive = all_process_ids();
    const std::map<int, bool> seen = Lookers::common().look_into(alive, is_none);
    std::erase_if(alive,
                  [&](int pid) { return seen.contains(pid) ? seen.at(pid) : !may_have_open(pid, channel); });
    if (alive.empty() || clock_now() >= deadline) return alive;
  }
}

Result<> mark_as_daemon(int directory, const Key& secret) {
  const auto own_file = name_in_locks(directory);
  FARFENCE_TRY(own_file);
  const struct flock mark{
      .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = marked_byte(secret, *own_file), .l_len = 1};
  if (fcntl(directory, F_OFD_SETLK, &mark) != 0) return fail_errno("cannot lock state-dir");
  return {};
}

Result<bool> has_rival_daemon(int directory, const Key& secret, std::span<const Fd> excused) {
  const auto own_file = name_in_locks(directory);
  FARFENCE_TRY(own_file);
  std::set own_files{*own_file};
  for (const Fd& other : excused) own_files.insert(name_in_locks(other.get()).value_or(*own_file));
  // A long list comes in parts, and one reading misses a line if another lock goes just between two.
  for (int reading = 0; reading < 3; ++reading) {
    std::ifstream locks("/proc/locks");
    if (!locks) return fail_errno("cannot read /proc/locks");
    if (lists_another_mark(locks, secret, own_files)) return true;
  }
  return false;
}

}  // namespace farfence::host
