#include "donor/store/file_names.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "crypto/page_seal.h"

namespace farfence::donor {

namespace fs = std::filesystem;

namespace {

bool link_at(const Fd& file, const fs::path& path) {
  return linkat(AT_FDCWD, path_of(file).c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) == 0;
}

bool is_own_file(const fs::path& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 && status.st_uid == geteuid() && S_ISREG(status.st_mode);
}

bool is_locked(const fs::path& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  return file && flock(file.get(), LOCK_EX | LOCK_NB) != 0;
}

// A plain rename would not replace a directory. And what is at `to` may come and go.
bool swap_names(const fs::path& from, const fs::path& to) {
  const auto rename = [&](unsigned how) {
    return renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), how) == 0;
  };
  while (!rename(RENAME_EXCHANGE)) {
    if (errno == ENOENT && rename(RENAME_NOREPLACE)) break;
    if (errno != EEXIST) return false;
  }
  return true;
}

}  // namespace

fs::path directory_of(const fs::path& path) { return path.has_parent_path() ? path.parent_path() : "."; }

std::string path_of(const Fd& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

bool is_same_file(int one, int other) {
  struct stat first{};
  struct stat second{};
  return fstat(one, &first) == 0 && fstat(other, &second) == 0 && first.st_dev == second.st_dev &&
         first.st_ino == second.st_ino;
}

bool is_at(const Fd& file, const fs::path& path) {
  struct stat own{};
  struct stat there{};
  return fstat(file.get(), &own) == 0 && lstat(path.c_str(), &there) == 0 && there.st_dev == own.st_dev &&
         there.st_ino == own.st_ino;
}

Result<Fd> make_nameless_for(const fs::path& path) {
  Fd file(open(directory_of(path).c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!file || flock(file.get(), LOCK_EX | LOCK_NB) != 0) return fail_errno("cannot make {}", path.string());
  return file;
}

Result<> put_at(const Fd& file, const fs::path& path) {
  if (is_at(file, path) || link_at(file, path)) return {};
  if (is_own_file(path) && is_locked(path)) return fail("another donor is using it");
  const fs::path aside = fmt::format("{}.{:016x}", path.string(), random_value<uint64_t>());
  Result<> outcome;
  if (!link_at(file, aside) || !swap_names(aside, path))
    outcome = fail_errno("cannot make {}", path.string());
  if (is_own_file(aside)) {
    unlink(aside.c_str());
  } else if (std::error_code ignored; fs::exists(fs::symlink_status(aside, ignored))) {
    spdlog::warn("{} was not this donor's, and is now {}", path.string(), aside.string());
  }
  return outcome;
}

}  // namespace farfence::donor
