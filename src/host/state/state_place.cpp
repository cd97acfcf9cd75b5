#include "host/state/state_place.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/directories.h"
#include "host/state/second_names.h"
#include "host/state/state_dir.h"

namespace farfence::host {
namespace {

namespace fs = std::filesystem;

fs::path without_final_slash(const fs::path& path) { return path.has_filename() ? path : path.parent_path(); }

fs::path resolved(const fs::path& path) {
  std::error_code out_of_reach;
  return without_final_slash(fs::weakly_canonical(fs::absolute(path), out_of_reach));
}

bool lies_in(const fs::path& path, const fs::path& folder) {
  return !folder.empty() && std::ranges::mismatch(folder, path).in1 == folder.end();
}

bool leads_through(const fs::path& path, const fs::path& folder) {
  return lies_in(resolved(path), folder) ||
         (path.has_relative_path() && leads_through(path.parent_path(), folder));
}

fs::path beside(const fs::path& folder, const fs::path& inside) {
  fs::path path = folder;
  for (const fs::path& part : inside.lexically_relative(folder)) path += "-" + part.native();
  return path;
}

fs::file_type type_of(const fs::path& path) {
  std::error_code absent;
  return fs::symlink_status(path, absent).type();
}

fs::path target_of(const fs::path& link) {
  std::error_code no_link;
  return fs::read_symlink(link, no_link);
}

bool holds_state(const fs::path& path) {
  return type_of(path) == fs::file_type::directory &&
         type_of(path / kHostRecordName) != fs::file_type::not_found;
}

// Both places hold a state if an earlier release has begun a boot while there was no link.
bool has_yet_to_move(const Places& places, const fs::path& exposed, const fs::path& safe) {
  if (type_of(exposed) != fs::file_type::directory || !StateDir::is_of_host(exposed, places.identity_dir))
    return false;
  return !holds_state(safe) || (last_state_dir(places) == exposed && !StateDir::has_living_process(safe));
}

// Once the state has been at `safe`, the operator's link must lead to this host's state to be followed.
bool is_operators_link(const Places& places, const fs::path& link, const fs::path& safe) {
  if (target_of(link).empty() || target_of(link) == safe || holds_state(safe)) return false;
  return last_state_dir(places) != safe || StateDir::is_of_host(link, places.identity_dir);
}

tl::unexpected<std::string> cannot_leave(const fs::path& folder, const fs::path& exposed) {
  return fail(
      "{} is in the socket's folder, so any container that mounts that could read every program's keys, "
      "and it cannot move out by itself. Choose a place outside {}, and move any state there while the "
      "daemon is stopped",
      exposed.string(), folder.string());
}

// All that the move depends on.
Result<> check_can_move(const Places& places, const fs::path& exposed, const fs::path& safe) {
  FARFENCE_TRY(writable_directory_for(exposed.parent_path()));
  FARFENCE_TRY(writable_directory_for(safe.parent_path()));
  if (type_of(safe) != fs::file_type::directory) return {};
  if (mount_of(safe) != mount_of(exposed)) {
    return fail(
        "{0} must move to {1}, which is on another mount; unmount that, or stop the daemon in order and move "
        "the files of {0} there yourself",
        exposed.string(), safe.string());
  }
  const bool has_ended_boot = StateDir::is_of_host(safe, places.identity_dir);
  for (const auto& entry : fs::directory_iterator(safe)) {
    if (entry.path().filename() != DaemonLock::kFileName && !(has_ended_boot && StateDir::is_part(entry)))
      return fail("{} must move to {}; remove {}", exposed.string(), safe.string(), entry.path().string());
  }
  return {};
}

Result<StatePlace> place_beside(const Places& places, const fs::path& folder, const fs::path& exposed) {
  if (exposed == folder || !folder.has_relative_path()) return cannot_leave(folder, exposed);
  const fs::path safe = beside(folder, exposed);
  const bool moves = has_yet_to_move(places, exposed, safe);
  // Another mount may not last as long, as when the daemon is in a container itself.
  if ((moves || !holds_state(safe)) && mount_of(exposed) != mount_of(folder.parent_path()))
    return cannot_leave(folder, exposed);
  if (struct stat status{};
      lstat(safe.c_str(), &status) == 0 &&
      (status.st_uid != geteuid() || !(S_ISDIR(status.st_mode) || target_of(safe) == safe)))
    return fail("{} must be kept at {}, where something else is; remove that", exposed.string(),
                safe.string());
  FARFENCE_TRY(writable_directory_for(type_of(safe) == fs::file_type::directory ? safe : safe.parent_path()));
  if (moves) FARFENCE_TRY(check_can_move(places, exposed, safe));
  return StatePlace{.present = moves || target_of(safe) == safe ? exposed : safe,
                    .safe = safe,
                    .link = exposed,
                    .identity_dir = places.identity_dir};
}

}  // namespace

Result<StatePlace> StatePlace::find(const Places& places) {
  const fs::path folder = resolved(fs::absolute(places.socket).parent_path());
  const fs::path written = without_final_slash(fs::absolute(places.state_dir).lexically_normal());
  const fs::path named = resolved(written.parent_path()) / written.filename();
  for (const fs::path& path : {named, resolved(places.state_dir)}) {
    if (lies_in(path, folder) && !is_operators_link(places, path, beside(folder, path)))
      return place_beside(places, folder, path);
  }
  // A link there may be deleted or replaced, so the daemon follows it only once.
  return StatePlace{.present = places.state_dir,
                    .safe = leads_through(written, folder) ? resolved(places.state_dir) : places.state_dir};
}

Result<> StatePlace::settle() const {
  if (link.empty()) return {};
  std::error_code reported_later;
  if (present == safe || type_of(link) != fs::file_type::directory) {
    unlink(safe.c_str());  // A move that was cut short may have left its link.
    fs::create_directories(link.parent_path(), reported_later);
    mkdir(safe.c_str(), 0700);
    rmdir(link.c_str());
    fs::create_symlink(safe, link, reported_later);
    if (target_of(link) != safe)
      spdlog::warn("the state is in {}, and what is at {} is ignored", safe.string(), link.string());
    return {};
  }
  Remains remains;
  const auto lock = DaemonLock::take(link, remains);
  FARFENCE_TRY(lock);
  if (type_of(link) != fs::file_type::directory) return {};  // Another daemon was quicker.
  SecondNames(link).remove({});  // They are there if the socket used to be elsewhere.
  if (holds_state(safe)) StateDir::discard(safe, identity_dir);
  // The link is made where the state is to be, and the two change places.
  fs::remove(safe / DaemonLock::kFileName, reported_later);
  fs::remove(safe, reported_later);
  if (symlink(safe.c_str(), safe.c_str()) != 0 ||
      renameat2(AT_FDCWD, safe.c_str(), AT_FDCWD, link.c_str(), RENAME_EXCHANGE) != 0)
    return fail_errno("cannot move {} to {}", link.string(), safe.string());
  spdlog::info("moved {} to {}, where no mount of the socket's folder reaches it", link.string(),
               safe.string());
  return {};
}

}  // namespace farfence::host
