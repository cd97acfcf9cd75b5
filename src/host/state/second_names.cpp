#include "host/state/second_names.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/directories.h"
#include "host/daemon/processes/client.h"
#include "host/state/living_programs.h"
#include "host/state/run_file.h"
#include "host/state/run_ties.h"
#include "host/state/state_dir.h"

namespace farfence::host {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kInnerName = ".link";

fs::path outer_folder_of(const fs::path& state_dir) {
  return state_dir.parent_path() / fmt::format(".{}.link", state_dir.filename().string());
}

bool is_private_folder(const fs::path& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == geteuid() &&
         (status.st_mode & (S_IRWXG | S_IRWXO)) == 0;
}

// The host's comes last, since it says which of two states is the later.
std::vector<fs::path> files_of_state(const fs::path& dir) {
  std::vector<fs::path> names = RunFile::terms_in(dir);
  for (const fs::path& record : StateDir::record_paths(dir)) names.push_back(record.filename());
  names.emplace_back(kHostRecordName);
  return names;
}

bool are_one_file(const fs::path& one, const fs::path& other) {
  std::error_code absent;
  return fs::equivalent(one, other, absent);
}

// In place of any other. A file that has the name is left alone, since a link changes its ctime.
bool give_name(const fs::path& file, const fs::path& name) {
  if (are_one_file(file, name)) return true;
  const fs::path draft = name.string() + ".new";
  mkdir(name.parent_path().c_str(), 0700);
  unlink(draft.c_str());
  return linkat(AT_FDCWD, file.c_str(), AT_FDCWD, draft.c_str(), AT_SYMLINK_FOLLOW) == 0 &&
         rename(draft.c_str(), name.c_str()) == 0;
}

void remove_files_not_in(const fs::path& model, const fs::path& dir) {
  for (const fs::path& name : files_of_state(dir)) {
    if (std::error_code ignored; !fs::exists(model / name, ignored))
      fs::remove_all(dir / *name.begin(), ignored);
  }
}

// A run may have only small processes, which have no records.
bool is_of_a_living_run(const RunFile& file, const Places& places) {
  const std::optional<RunRecord> run = file.read();
  return run &&
         (Task::find(run->founder).value_or(std::nullopt) || RunTies(places.socket).is_held(run->token));
}

// Whether living programs have files among the second names that the state-dir lacks.
bool has_what_is_lacking(const SecondNames& names, const Places& places) {
  const fs::path& folder = names.folder();
  const auto is_lacking = [&](const fs::path& name) {
    return !are_one_file(folder / name, places.state_dir / name);
  };
  const bool lacks_host = is_lacking(kHostRecordName);
  const auto is_needed = [&](const fs::path& record) {
    return (lacks_host || is_lacking(record.filename())) && StateDir::is_of_a_living_process(record);
  };
  if (std::ranges::any_of(StateDir::record_paths(folder), is_needed)) return true;
  return (lacks_host || std::ranges::any_of(RunFile::terms_in(folder), is_lacking)) &&
         names.are_of_living_programs(places);
}

}  // namespace

SecondNames::SecondNames(const fs::path& state_dir) {
  std::error_code out_of_reach;
  state_dir_ = (fs::weakly_canonical(fs::absolute(state_dir), out_of_reach) / "").parent_path();
  const bool is_a_mount = mount_of(state_dir_) != mount_of(state_dir_.parent_path());
  folder_ = is_a_mount ? state_dir_ / kInnerName : outer_folder_of(state_dir_);
}

channel::Features SecondNames::feature_of(const fs::path& folder) {
  return folder.filename() == kInnerName ? channel::kInnerNames : channel::kSecondNames;
}

bool SecondNames::are_of_living_programs(const Places& places) const {
  return StateDir::has_living_process(folder_) ||
         std::ranges::any_of(RunFile::existing(folder_).value_or(std::vector<RunFile>()),
                             [&](const RunFile& file) { return is_of_a_living_run(file, places); });
}

bool SecondNames::is_ours() const { return is_private_folder(folder_); }

std::optional<FoundState> SecondNames::state() const {
  return is_ours() ? StateDir::look_into(folder_).value_or(std::nullopt) : std::nullopt;
}

std::optional<SecondNames> SecondNames::to_go_back_to(const Places& places) {
  const auto first = StateDir::look_into(places.state_dir);
  if (!first) return std::nullopt;
  const auto are_needed = [&](const SecondNames& names) {
    const auto second = names.state();
    if (!second || !second->has_second_names || second->boot.pid_namespace != own_pid_namespace())
      return false;
    if (*first) {
      const Boot& boot = (*first)->boot;
      const bool has_moved = !(*first)->copied_in_use && boot.incarnation == second->boot.incarnation &&
                             mount_of(places.state_dir / kHostRecordName) != mount_of(names.folder_);
      if (boot.founder != second->boot.founder || boot.incarnation > second->boot.incarnation || has_moved)
        return false;
    }
    return has_what_is_lacking(names, places) && StateDir::can_go_on_from(places, *second);
  };
  if (SecondNames own(places.state_dir); are_needed(own)) return own;
  // A backup may have been put at another path, and the original deleted.
  const auto before = last_state_dir(places);
  if (!*first || !before || StateDir::look_into(*before).value_or(std::nullopt)) return std::nullopt;
  if (SecondNames left(*before); are_needed(left)) return left;
  return std::nullopt;
}

void SecondNames::add(const fs::path& name, const fs::path& file) const {
  if (is_ours()) give_name(file, folder_ / name);
}

void SecondNames::remove(const fs::path& name) const {
  if (std::error_code left_for_the_next_daemon; is_ours())
    fs::remove_all(folder_ / name, left_for_the_next_daemon);
}

Result<> SecondNames::bring_back_to(const fs::path& state_dir) const {
  // Another boot's records name copies by numbers that this one has given to others.
  const auto first = StateDir::look_into(state_dir).value_or(std::nullopt);
  if (!first || first->boot.id != state().value_or(FoundState()).boot.id)
    remove_files_not_in(folder_, state_dir);
  for (const fs::path& name : files_of_state(folder_)) {
    // Under a running daemon, a process or a run may have ended meanwhile.
    if (!give_name(folder_ / name, state_dir / name) && access((folder_ / name).c_str(), F_OK) == 0)
      return fail_errno("running programs need the state in {}, which cannot be linked into {}",
                        folder_.string(), state_dir.string());
  }
  spdlog::warn("files in {} were deleted or replaced while programs ran; those in {} are back in their place",
               state_dir.string(), folder_.string());
  return {};
}

// No record may lie beside the file of another boot's host, so those that are left over go first.
void SecondNames::match_state() const {
  // The state may have been moved from a mount of its own, or to one.
  if (std::error_code ignored; folder_ != state_dir_ / kInnerName)
    fs::remove_all(state_dir_ / kInnerName, ignored);
  else if (is_private_folder(outer_folder_of(state_dir_)))
    fs::remove_all(outer_folder_of(state_dir_), ignored);
  mkdir(folder_.c_str(), 0700);
  if (is_ours()) {
    if (!are_one_file(folder_ / kHostRecordName, state_dir_ / kHostRecordName)) remove(kHostRecordName);
    remove_files_not_in(state_dir_, folder_);
    for (const fs::path& name : files_of_state(state_dir_)) add(name);
    if (are_one_file(folder_ / kHostRecordName, state_dir_ / kHostRecordName)) return;
    remove({});
  }
  spdlog::warn("the state has no second names in {}, to save it from being deleted", folder_.string());
}

void SecondNames::discard(const Boot& boot) const {
  if (const auto second = state(); second && second->boot.id == boot.id) remove({});
}

}  // namespace farfence::host
