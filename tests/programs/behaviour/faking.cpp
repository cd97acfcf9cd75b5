// faking CALL REQUEST ERRNO COMMAND...
// Runs the command on what seems a faulty kernel: the system call does nothing, and returns that error, or
// success for 0. For -1 it kills. Unless REQUEST is 0, only the calls that have it as their second argument
// do so, or for madvise as their advice.
#include <unistd.h>

#include <string>

#include "client/os/seccomp.h"

int main(int /*argc*/, char** argv) {
  using namespace farfence::client;
  const int call = std::stoi(argv[1]);
  const auto request = static_cast<uint32_t>(std::stoul(argv[2]));
  const int error = std::stoi(argv[3]);
  SeccompProgram filter(SECCOMP_RET_ALLOW);
  filter.add(call, error < 0 ? SECCOMP_RET_KILL_PROCESS : failing_with(error),
             {request == 0 ? Test{} : equals(lower_half(call == SYS_madvise ? 2 : 1), request)});
  if (filter.install(SECCOMP_RET_ALLOW, 0) == 0) execvp(argv[4], argv + 4);
  return 126;
}
