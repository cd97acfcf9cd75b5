// Becomes the program that its arguments name, with an empty environment, in the way of Go's runtime: without
// libc, and after resetting every signal's handler with all signals blocked.
#include <sys/syscall.h>

#include <csignal>
#include <cstdint>
#include <vector>

#include "support/inline_call.h"

int main(int /*argc*/, char** argv) {
  using behaviour::inline_call;
  const uint64_t every_signal = ~uint64_t{0};
  uint64_t mask = 0;
  const std::vector<uint64_t> default_action(4);  // A goroutine's stack is in the heap.
  inline_call(SYS_rt_sigprocmask, SIG_SETMASK, &every_signal, &mask, sizeof mask);
  for (int signal = 1; signal < NSIG; ++signal)
    inline_call(SYS_rt_sigaction, signal, default_action.data(), nullptr, sizeof mask);
  inline_call(SYS_rt_sigprocmask, SIG_SETMASK, &mask, nullptr, sizeof mask);
  const char* no_variables = nullptr;
  inline_call(SYS_execve, argv[1], argv + 1, &no_variables);
  return 1;
}
