// Whether a daemon could keep its files in some place. Nothing is changed, so that settings can be checked.
#pragma once

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <filesystem>

#include "base/result.h"

namespace farfence {

// The directory itself, or else the one in which it would be made.
inline Result<std::filesystem::path> writable_directory_for(const std::filesystem::path& wanted) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(wanted, error);
  std::error_code absent;  // No directory can be made in place of a dangling link.
  while (path.has_relative_path() && !std::filesystem::exists(path, error) && !error &&
         !std::filesystem::is_symlink(path, absent))
    path = path.parent_path();
  if (access((path / ".").c_str(), W_OK) != 0) return fail_errno("cannot write in {}", path.string());
  return path;
}

// On which it is, or would be made.
inline uint64_t mount_of(std::filesystem::path path) {
  struct statx status{};
  while (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_MNT_ID, &status) != 0 &&
         path.has_relative_path())
    path = path.parent_path();
  return status.stx_mnt_id;
}

inline Result<> require_tmpfs(const std::filesystem::path& directory) {
  struct statfs file_system{};
  if (statfs(directory.c_str(), &file_system) != 0) return fail_errno("cannot reach {}", directory.string());
  if (file_system.f_type == TMPFS_MAGIC) return {};
  return fail("{} is not on tmpfs; choose a place such as /dev/shm", directory.string());
}

}  // namespace farfence
