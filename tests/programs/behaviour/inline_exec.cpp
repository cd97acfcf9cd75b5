// Becomes the program that its arguments name, with an empty environment, without libc. It first resets
// every signal's handler, and blocks the others meanwhile.
#include <sys/syscall.h>

#include <csignal>
#include <cstdint>
#include <vector>

#include "support/inline_call.h"

int main(int /*argc*/, char** argv) {
  using behaviour::inline_call;
  const uint64_t others = ~(uint64_t{1} << (SIGSYS - 1));
  uint64_t mask = 0;
  const std::vector<uint64_t> default_action(4);
  inline_call(SYS_rt_sigprocmask, SIG_SETMASK, &others, &mask, sizeof mask);
  for (int signal = 1; signal < NSIG; ++signal)
    inline_call(SYS_rt_sigaction, signal, default_action.data(), nullptr, sizeof mask);
  inline_call(SYS_rt_sigprocmask, SIG_SETMASK, &mask, nullptr, sizeof mask);
  const char* no_variables = nullptr;
  inline_call(SYS_execve, argv[1], argv + 1, &no_variables);
  return 1;
}
