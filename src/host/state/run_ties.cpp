#include "host/state/run_ties.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

namespace farfence::host {

using channel::name_of_tie;

Fd RunTies::open_folder() const {
  Fd folder(open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status{};
  if (folder ? fstat(folder.get(), &status) == 0 && status.st_uid == geteuid() : errno != ENOTDIR)
    return folder;
  errno = ENOENT;
  return {};
}

// The modes are set apart, because of the umask.
Result<> RunTies::make(const channel::RunToken& token) const {
  if (mkdir(folder_.c_str(), 0700) != 0 && errno != EEXIST)
    return fail_errno("cannot make {}", folder_.string());
  const Fd folder = open_folder();
  if (!folder && errno == ENOENT)
    return fail("{} is not the host daemon's folder; remove it", folder_.string());
  const auto name = name_of_tie(token);
  if (!folder || fchmod(folder.get(), 0711) != 0 ||
      (mknodat(folder.get(), name.data(), S_IFREG, 0) != 0 && errno != EEXIST) ||
      fchmodat(folder.get(), name.data(), 0444, 0) != 0)
    return fail_errno("cannot record the run in {}", folder_.string());
  return {};
}

bool RunTies::is_held(const channel::RunToken& token) const {
  const Fd folder = open_folder();
  const Fd tie(folder ? openat(folder.get(), name_of_tie(token).data(), O_RDONLY | O_CLOEXEC) : -1);
  if (!tie) return errno != ENOENT;
  struct flock rival{.l_type = F_WRLCK};
  return fcntl(tie.get(), F_OFD_GETLK, &rival) != 0 || rival.l_type != F_UNLCK;
}

void RunTies::remove(const channel::RunToken& token) const {
  unlinkat(open_folder().get(), name_of_tie(token).data(), 0);
}

void RunTies::remove_all_but(std::span<const channel::RunToken> tokens) const {
  std::error_code missing;
  for (std::filesystem::directory_iterator tie(folder_, missing), end; tie != end; tie.increment(missing)) {
    const channel::RunToken found{std::strtoull(tie->path().filename().c_str(), nullptr, 16)};
    if (std::ranges::count(tokens, name_of_tie(found), name_of_tie) == 0) remove(found);
  }
}

}  // namespace farfence::host
