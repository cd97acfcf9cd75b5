#include "client/preload/run_tie.h"

#include <fcntl.h>

#include <utility>

#include "channel/tie.h"
#include "client/os/fatal_calls.h"

namespace farfence::client {
namespace {

// The next program finds the descriptor at one of these numbers. It knows it by the signal that it would send
// for input, which is one that no program chooses.
constexpr auto kPlaces = std::to_array<int>({63, 255, 1023, 4095, 16383, 65535});
constexpr int kMark = SIGSYS;

constinit long mapping = -1;

// Negative on failure.
long lock_tie(const Invitation& invitation) {
  if (fatal_calls[SYS_fcntl]) return -EPERM;
  const BoundedText<sizeof(sockaddr_un) + 32> path({invitation.socket.sun_path, channel::kTiesSuffix, "/",
                                                    channel::name_of_tie(invitation.hello.token).data()});
  const long tie = sys(SYS_openat, AT_FDCWD, path.c_str(), O_RDONLY | O_CLOEXEC);
  const struct flock shared{.l_type = F_RDLCK};
  if (tie >= 0) sys(SYS_fcntl, tie, F_OFD_SETLK, &shared);
  return tie;
}

}  // namespace

void tie_to_run(const Invitation& invitation) {
  if (const long tie = lock_tie(invitation); tie >= 0) {
    mapping = sys_mmap(0, kPageBytes, PROT_NONE, MAP_PRIVATE, static_cast<int>(tie));
    sys(SYS_close, tie);
  }
  const auto* const left =
      std::ranges::find_if(kPlaces, [](int place) { return sys(SYS_fcntl, place, F_GETSIG) == kMark; });
  if (left != kPlaces.end()) sys(SYS_close, *left);
}

void untie_from_run() {
  if (mapping >= 0) sys(SYS_munmap, std::exchange(mapping, -1), kPageBytes);
}

TieForExec::TieForExec(const Invitation& invitation) {
  const long tie = lock_tie(invitation);
  if (tie < 0) return;
  sys(SYS_fcntl, tie, F_SETSIG, kMark);
  const auto* const vacant =
      std::ranges::find_if(kPlaces, [](int place) { return sys(SYS_fcntl, place, F_GETFD) == -EBADF; });
  if (vacant != kPlaces.end()) descriptor_ = sys(SYS_fcntl, tie, F_DUPFD, *vacant);
  sys(SYS_close, tie);
}

TieForExec::~TieForExec() {
  if (descriptor_ >= 0) sys(SYS_close, descriptor_);
}

}  // namespace farfence::client
