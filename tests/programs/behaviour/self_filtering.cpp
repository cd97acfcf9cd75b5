// Each case runs under a seccomp filter that kills for calls which the case never makes.
// `self_filtering unit PROGRAM...` starts a program as systemd's SystemCallFilter=~@setuid does.
#include <linux/capability.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <string_view>

#include "client/os/seccomp.h"
#include "support/memory.h"

namespace behaviour {
namespace {

void forbid(std::initializer_list<int> calls) {
  farfence::client::SeccompProgram filter(SECCOMP_RET_ALLOW);
  for (const int call : calls) filter.add(call, SECCOMP_RET_KILL_PROCESS, {});
  must(filter.install(SECCOMP_RET_ALLOW, 0));
}

void drop_capabilities() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  const std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> none{};
  must(syscall(SYS_capset, &header, none.data()));
}

void handle_signal(bool blocking_all) {
  struct sigaction action{};
  action.sa_handler = [](int) {};
  if (blocking_all) sigfillset(&action.sa_mask);
  must(sigaction(SIGALRM, &action, nullptr));
  forbid({SYS_rt_sigprocmask});
  must(kill(getpid(), SIGALRM));
  signal(SIGTERM, SIG_IGN);
}

int fork_child() {
  forbid({SYS_capget, SYS_getresuid, SYS_getresgid});
  const auto child = static_cast<pid_t>(must(fork()));
  if (child == 0) _exit(0);
  int status = 0;
  must(waitpid(child, &status, 0));
  return status == 0 ? 0 : 1;
}

}  // namespace
}  // namespace behaviour

int main(int /*argc*/, char** argv) {
  using namespace behaviour;
  const std::string_view name = argv[1];
  if (name == "unit") {
    forbid({SYS_setuid, SYS_setgid, SYS_setreuid, SYS_setregid, SYS_setresuid, SYS_setresgid, SYS_setgroups});
    must(execvp(argv[2], &argv[2]));
  }
  if (name == "capset") drop_capabilities();
  if (name.ends_with("handler")) handle_signal(name == "blocking_handler");
  _exit(name == "fork" ? fork_child() : 0);
}
