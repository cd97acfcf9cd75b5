#include "host/state/daemon_lock.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <limits>

#include "base/process.h"

namespace farfence::host {
namespace {

namespace fs = std::filesystem;

constexpr off_t kPids = off_t{1} << 22;  // The kernel's PID_MAX_LIMIT.

// A pidfd's inode tells the process from one that has its number later, or in another namespace.
off_t byte_of(int pid) {
  struct stat status{};
  fstat(open_pidfd(pid).get(), &status);
  return (static_cast<off_t>(status.st_ino % (uint64_t{1} << 40)) * kPids) + pid;
}

bool has_only_remains(const Fd& file, off_t first, off_t end, Remains& remains) {
  if (first >= end) return true;
  struct flock other{.l_type = F_WRLCK, .l_start = first, .l_len = end - first};
  if (fcntl(file.get(), F_OFD_GETLK, &other) != 0) return false;
  if (other.l_type == F_UNLCK) return true;
  const auto pid = static_cast<int>(other.l_start % kPids);
  const off_t byte = other.l_start;
  const auto has_let_go = [&] {
    return fcntl(file.get(), F_OFD_GETLK, &other) == 0 && other.l_type == F_UNLCK;
  };
  const bool is_dead = byte_of(pid) == byte && remains.add(pid);
  other = {.l_type = F_WRLCK, .l_start = byte, .l_len = 1};
  return (is_dead || has_let_go()) && has_only_remains(file, first, byte, remains) &&
         has_only_remains(file, byte + 1, end, remains);
}

Fd open_directory(const fs::path& path) { return Fd(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)); }

Result<> check_is_ours(const Fd& directory, const fs::path& path) {
  struct stat status{};
  if (fstat(directory.get(), &status) != 0) return fail_errno("cannot examine {}", path.string());
  if (status.st_uid == geteuid() && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0) return {};
  return fail(
      "other users can change {}, which is user {}'s and has mode {:o}; use a directory of root's with mode "
      "700",
      path.string(), status.st_uid, status.st_mode & ALLPERMS);
}

}  // namespace

Result<> DaemonLock::check(const fs::path& path) {
  const Fd directory = open_directory(path);
  return directory ? check_is_ours(directory, path) : Result<>();
}

bool DaemonLock::guards(const fs::path& path) const {
  std::error_code absent;
  return fs::equivalent(fmt::format("/proc/self/fd/{}", file_.get()), path / kFileName, absent);
}

Result<DaemonLock> DaemonLock::take(const fs::path& path, Remains& remains) {
  std::error_code reported_by_open;
  fs::create_directories((path / "").parent_path().parent_path(), reported_by_open);
  mkdir(path.c_str(), 0700);
  DaemonLock lock;
  lock.directory_ = open_directory(path);
  if (!lock.directory_) return fail_errno("cannot open the directory {}", path.string());
  FARFENCE_TRY(check_is_ours(lock.directory_, path));
  lock.file_ = Fd(openat(lock.directory(), std::string(kFileName).c_str(),
                         O_RDONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!lock.file_ && errno == EROFS) return lock;  // No daemon can change anything there.
  const struct flock own{.l_type = F_RDLCK, .l_start = byte_of(getpid()), .l_len = 1};
  if (!lock.file_ || fcntl(lock.file_.get(), F_OFD_SETLK, &own) != 0)
    return fail_errno("cannot lock {}", path.string());
  fchmod(lock.file_.get(), 0600);  // A copy may have another mode.
  if (!has_only_remains(lock.file_, 0, std::numeric_limits<off_t>::max(), remains))
    return fail("another host daemon is using {}", path.string());
  return lock;
}

}  // namespace farfence::host
