#include "client/os/message.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <optional>

#include "client/os/fatal_calls.h"

namespace farfence::client {

// Its device, number and time of birth, since a new file may get the number of a deleted one.
using FileIdentity = std::array<uint64_t, 5>;

struct GivenStandardError {
  bool noted = false;
  std::optional<FileIdentity> file;
};

// Both libraries export it, so that one which a program loads later goes by what the preloaded one saw.
extern "C" {
[[gnu::visibility("default")]] constinit GivenStandardError farfence_standard_error_1;
}

namespace {

std::optional<FileIdentity> identity_of(int descriptor) {
  constexpr int kOfDescriptor = AT_EMPTY_PATH | AT_STATX_DONT_SYNC;
  struct statx file{};
  if (sys(SYS_statx, descriptor, "", kOfDescriptor, STATX_INO | STATX_BTIME, &file) < 0) return std::nullopt;
  return FileIdentity{file.stx_dev_major, file.stx_dev_minor, file.stx_ino,
                      static_cast<uint64_t>(file.stx_btime.tv_sec), file.stx_btime.tv_nsec};
}

bool standard_error_survives_exec() { return sys(SYS_fcntl, STDERR_FILENO, F_GETFD) == 0; }

// Before the preload starts. After dlopen, a descriptor that exec would have closed is the program's own.
[[gnu::constructor(101)]] void note_standard_error() {
  if (farfence_standard_error_1.noted) return;
  farfence_standard_error_1.noted = true;
  if (standard_error_survives_exec()) farfence_standard_error_1.file = identity_of(STDERR_FILENO);
}

bool would_speaking_kill() { return is_any_fatal({SYS_statx, SYS_poll, SYS_rt_sigpending, SYS_write}); }

bool write_line(int descriptor, Words words, int milliseconds) {
  pollfd error{.fd = descriptor, .events = POLLOUT};
  if (sys(SYS_poll, &error, 1, milliseconds) != 1 || error.revents != POLLOUT) return false;
  Message line({"farfence: "});
  line.append(words).append({"\n"});

  // A failed write raises one of the first two, and the third would stop a job in the background.
  constexpr uint64_t kRaised = signal_bit(SIGPIPE) | signal_bit(SIGXFSZ);
  const uint64_t mask = change_signal_mask(SIG_BLOCK, kRaised | signal_bit(SIGTTOU));
  uint64_t pending = 0;
  sys(SYS_rt_sigpending, &pending, sizeof pending);
  const long result = sys(SYS_write, descriptor, line.c_str(), line.view().size());
  if (result == -EPIPE || result == -EFBIG) {
    const uint64_t own = kRaised & ~pending;
    constexpr timespec kAtOnce{};
    sys(SYS_rt_sigtimedwait, &own, nullptr, &kAtOnce, sizeof own);
  }
  change_signal_mask(SIG_SETMASK, mask);
  return result > 0;
}

}  // namespace

bool complain(Words words, int milliseconds) {
  return !would_speaking_kill() && complain_through(STDERR_FILENO, words, milliseconds);
}

bool complain_through(int descriptor, Words words, int milliseconds) {
  const std::optional<FileIdentity>& given = farfence_standard_error_1.file;
  return given && given == identity_of(descriptor) && write_line(descriptor, words, milliseconds);
}

void complain_for_new_program(Words words) {
  if (would_speaking_kill() || fatal_calls[SYS_fcntl]) return;
  if (standard_error_survives_exec()) write_line(STDERR_FILENO, words, kMessagePatienceMilliseconds);
}

void stop_program(Words words) {
  complain(words);
  sys(SYS_kill, sys(SYS_getpid), SIGKILL);
  __builtin_trap();
}

}  // namespace farfence::client
