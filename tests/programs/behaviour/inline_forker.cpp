// A library program that forks from generated code while another thread forks in the usual way. A child of
// the first kind that finds itself with far memory kills the host daemon, before that can kill it, and then
// reads an evicted page. Prints what became of that child. Usage: inline_forker DAEMON_PID
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <cstring>
#include <thread>

#include "client/os/kernel.h"
#include "farfence.hpp"
#include "support/memory.h"

namespace behaviour {
namespace {

using farfence::client::sys;

long (*generate_fork())() {
  const std::array<uint8_t, 8> function{0xb8, SYS_fork, 0, 0, 0, 0x0f, 0x05, 0xc3};  // mov; syscall; ret
  const Bytes code = map(kPage, kReadWrite | PROT_EXEC);
  return reinterpret_cast<long (*)()>(std::memcpy(code.data(), function.data(), function.size()));
}

bool has_ended(int pidfd, int milliseconds) {
  pollfd process{.fd = pidfd, .events = POLLIN};
  return poll(&process, 1, milliseconds) == 1;
}

// Returns whether it read a zero.
bool outlive_daemon_and_read(int daemon, const volatile char* page) {
  if (sys(SYS_msync, page, kPage, MS_ASYNC) < 0) return false;
  sys(SYS_pidfd_send_signal, daemon, SIGKILL, nullptr, 0);
  return has_ended(daemon, -1) && *page == 0;
}

}  // namespace
}  // namespace behaviour

int main(int /*argc*/, char** argv) {
  using namespace behaviour;
  const auto daemon = static_cast<int>(must(sys(SYS_pidfd_open, std::strtol(argv[1], nullptr, 10), 0)));
  farfence::attach({.limit_bytes = 4 * kMiB});
  const auto region = farfence::Region::allocate(16 * kMiB);
  const auto* page = static_cast<const char*>(std::memset(region.data(), 1, region.size()));
  while (farfence_is_resident(page)) page += kPage;

  std::thread([] {
    for (;;) {
      const pid_t child = must(fork());
      if (child == 0) _exit(0);
      must(waitpid(child, nullptr, 0));
    }
  }).detach();

  const auto inline_fork = generate_fork();
  int status = 0;
  while (!has_ended(daemon, 0)) {
    const auto child = static_cast<pid_t>(must(inline_fork()));
    if (child == 0) sys(SYS_exit_group, outlive_daemon_and_read(daemon, page));
    must(waitpid(child, &status, 0));
  }
  const char* fate = status != 0 ? "zero" : "unharmed";
  if (WIFSIGNALED(status)) fate = sigabbrev_np(WTERMSIG(status));
  must(write(STDOUT_FILENO, fate, std::strlen(fate)));  // The other thread's fork holds the locks of stdio.
  _exit(0);
}
