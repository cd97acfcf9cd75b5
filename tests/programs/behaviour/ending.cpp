// After a line of input, a thread prints its id and makes a call that needs the host daemon. Usage:
//   ending handler  a second thread does so, while the first has a handler that raises SIGTERM again
//   ending inline   the only thread does so by an inline call, with SIGUSR1 blocked
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <iostream>
#include <string_view>
#include <thread>

#include "support/inline_call.h"
#include "support/memory.h"

namespace behaviour {
namespace {

void need_daemon(int blocked) {
  sigset_t signals{};
  sigaddset(&signals, blocked);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  constexpr size_t kBytes = 200 * kMiB;
  void* reserved = mmap(nullptr, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::cout << "ready\n" << std::flush;
  std::cin.get();
  std::cout << gettid() << '\n' << std::flush;
  must(inline_call(SYS_mprotect, reserved, kBytes, PROT_READ | PROT_WRITE));
}

void raise_again(int number) {
  signal(number, SIG_DFL);
  raise(number);
}

}  // namespace
}  // namespace behaviour

int main(int /*argc*/, char** argv) {
  using namespace behaviour;
  if (std::string_view(argv[1]) == "inline") {
    need_daemon(SIGUSR1);
  } else {
    signal(SIGTERM, raise_again);
    std::thread(need_daemon, SIGTERM).join();
  }
}
