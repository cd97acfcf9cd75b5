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

Result<StatePlace> place_beside(const fs::path& folder, const fs::path& exposed) {
  const fs::path safe = beside(folder, exposed);
  // Another mount may not last as long, as when the daemon is in a container itself.
  if (exposed == folder || mount_of(exposed) != mount_of(folder.parent_path()) ||
      !folder.has_relative_path()) {
    return fail(
        "{} is in the socket's folder, so any container that mounts that could read every program's keys, "
        "and it cannot move out by itself. Choose a place outside {}, and move any state there while the "
        "daemon is stopped",
        exposed.string(), folder.string());
  }
  if (struct stat status{};
      lstat(safe.c_str(), &status) == 0 &&
      (status.st_uid != geteuid() || !(S_ISDIR(status.st_mode) || target_of(safe) == safe)))
    return fail("{} must be kept at {}, where something else is; remove that", exposed.string(),
                safe.string());
  FARFENCE_TRY(writable_directory_for(type_of(safe) == fs::file_type::directory ? safe : safe.parent_path()));
  if (holds_state(exposed) && holds_state(safe)) {
    return fail("both {} and {} hold a state; remove the one that no running program uses", exposed.string(),
                safe.string());
  }
  const bool has_yet_to_move = type_of(exposed) == fs::file_type::directory && !holds_state(safe);
  return StatePlace{
      .present = has_yet_to_move || target_of(safe) == safe ? exposed : safe, .safe = safe, .link = exposed};
}

}  // namespace

Result<StatePlace> StatePlace::find(const fs::path& state_dir, const fs::path& socket) {
  const fs::path folder = resolved(fs::absolute(socket).parent_path());
  const fs::path written = without_final_slash(fs::absolute(state_dir).lexically_normal());
  const fs::path named = resolved(written.parent_path()) / written.filename();
  for (const fs::path& path : {named, resolved(state_dir)}) {
    if (!lies_in(path, folder)) continue;
    // Once the state has moved, it does not matter what becomes of the link.
    const bool is_operators_link = !target_of(path).empty() && target_of(path) != beside(folder, path);
    if (!is_operators_link || holds_state(beside(folder, path))) return place_beside(folder, path);
  }
  return StatePlace{.present = state_dir, .safe = state_dir};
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
    return {};
  }
  Remains remains;
  const auto lock = DaemonLock::take(link, remains);
  FARFENCE_TRY(lock);
  if (type_of(link) != fs::file_type::directory) return {};  // Another daemon was quicker.
  SecondNames(link).remove({});  // They are there if the socket used to be elsewhere.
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
