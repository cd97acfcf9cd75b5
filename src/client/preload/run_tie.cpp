#include "client/preload/run_tie.h"

#include <fcntl.h>

#include <utility>

#include "channel/tie.h"
#include "client/os/fatal_calls.h"
#include "client/os/pages.h"

namespace farfence::client {
namespace {

// The next program finds the descriptor at one of these numbers. It knows it by the signal that it would send
// for input, which is one that no program chooses.
constexpr auto kPlaces = std::to_array<int>({63, 255, 1023, 4095, 16383, 65535});
constexpr int kMark = SIGSYS;

constinit long mapping = -1;
constinit long places_holder = 0;  // A child of fork inherits the lock, but needs a place of its own.

// Returns the lock's type as the kernel leaves it.
int lock_call(long tie, int command, int16_t type, off_t byte) {
  struct flock lock{.l_type = type, .l_start = byte, .l_len = 1};
  return sys(SYS_fcntl, tie, command, &lock) == 0 ? lock.l_type : F_UNLCK;
}

// The file is read-only, so no lock on it is exclusive. Of two who take a place at once, both may give way.
bool take_place(long tie, off_t place) {
  const auto is_anothers = [&] { return lock_call(tie, F_OFD_GETLK, F_WRLCK, place) != F_UNLCK; };
  if (is_anothers()) return false;
  lock_call(tie, F_OFD_SETLK, F_RDLCK, place);
  if (!is_anothers()) return true;
  lock_call(tie, F_OFD_SETLK, F_UNLCK, place);
  return false;
}

void unmap_tie() {
  if (mapping >= 0) sys(SYS_munmap, std::exchange(mapping, -1), kPageBytes);
}

void keep_by_mapping(long tie) {
  unmap_tie();
  mapping = map_own(kPageBytes, PROT_NONE, MAP_PRIVATE, static_cast<int>(tie));
  sys(SYS_close, tie);
}

// Negative on failure.
long lock_tie(const Invitation& invitation) {
  if (fatal_calls[SYS_fcntl]) return -EPERM;
  const BoundedText<sizeof(sockaddr_un) + 32> path({invitation.socket.sun_path, channel::kTiesSuffix, "/",
                                                    channel::name_of_tie(invitation.hello.token).data()});
  const long tie = sys(SYS_openat, AT_FDCWD, path.c_str(), O_RDONLY | O_CLOEXEC);
  if (tie >= 0) lock_call(tie, F_OFD_SETLK, F_RDLCK, 0);
  return tie;
}

}  // namespace

void tie_to_run(const Invitation& invitation) {
  if (const long tie = lock_tie(invitation); tie >= 0) keep_by_mapping(tie);
  const auto* const left =
      std::ranges::find_if(kPlaces, [](int place) { return sys(SYS_fcntl, place, F_GETSIG) == kMark; });
  if (left != kPlaces.end()) sys(SYS_close, *left);
}

bool has_place_for_small_heap(const Invitation& invitation) {
  const auto places = static_cast<off_t>(invitation.hello.spec.small_heaps);
  if (places == 0 || places_holder == sys(SYS_getpid)) return true;
  const long tie = lock_tie(invitation);
  if (tie < 0) return true;
  off_t place = 1;
  while (place <= places && !take_place(tie, place)) ++place;
  keep_by_mapping(tie);
  if (place <= places) places_holder = sys(SYS_getpid);
  return place <= places;
}

void untie_from_run() {
  if (places_holder != sys(SYS_getpid)) unmap_tie();
}

TieForExec::TieForExec(const Invitation& invitation) {
  const long tie = lock_tie(invitation);
  if (tie < 0) return;
  sys(SYS_fcntl, tie, F_SETSIG, kMark);
  const bool can_be_found = sys(SYS_fcntl, tie, F_GETSIG) == kMark;  // A filter may fail either call.
  const auto* const vacant =
      std::ranges::find_if(kPlaces, [](int place) { return sys(SYS_fcntl, place, F_GETFD) == -EBADF; });
  if (can_be_found && vacant != kPlaces.end()) descriptor_ = sys(SYS_fcntl, tie, F_DUPFD, *vacant);
  sys(SYS_close, tie);
}

TieForExec::~TieForExec() {
  if (descriptor_ >= 0) sys(SYS_close, descriptor_);
}

}  // namespace farfence::client
