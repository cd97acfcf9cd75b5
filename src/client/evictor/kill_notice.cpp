#include "client/evictor/kill_notice.h"

#include "client/evictor/sigbus_guard.h"

namespace farfence::client {
namespace {

constinit Word has_spoken = 0;

void tell_user(Words words, std::optional<long> own_pidfd) {
  if (!own_pidfd) return leave_message(words);
  if (const long borrowed = sys(SYS_pidfd_getfd, *own_pidfd, STDERR_FILENO, 0); borrowed >= 0) {
    complain_through(static_cast<int>(borrowed), words);
    sys(SYS_close, borrowed);
  }
}

void raise_sigbus(long thread, uintptr_t address) {
  siginfo_t signal{};
  signal.si_signo = SIGBUS;
  signal.si_code = SI_QUEUE;  // Only the kernel may send the codes of faults.
  signal.si_addr = reinterpret_cast<void*>(address);
  sys(SYS_rt_tgsigqueueinfo, sys(SYS_getpid), thread, SIGBUS, &signal);
}

// For a process that is about to end. The handler runs once, and never returns.
void set_last_handler(void (*handler)(int, siginfo_t*, void*)) {
  constexpr uint64_t kHasRestorer = 0x04000000;  // The kernel insists on it.
  const SignalAction action{.handler = reinterpret_cast<uintptr_t>(handler),
                            .flags = SA_SIGINFO | SA_ONSTACK | SA_RESETHAND | SA_NODEFER | kHasRestorer,
                            .mask = ~signal_bit(SIGBUS)};
  sys(SYS_rt_sigaction, SIGBUS, &action, nullptr, sizeof action.mask);
}

void speak_and_die(int /*signal*/, siginfo_t* info, void* /*context*/) {
  say_left_message();
  raise_sigbus(sys(SYS_gettid), reinterpret_cast<uintptr_t>(info->si_addr));
}

[[noreturn]] void speak_and_await_kill(int /*signal*/, siginfo_t* /*info*/, void* /*context*/) {
  say_left_message();
  publish(has_spoken, 1);
  for (;;) sleep_while(has_spoken, 1);
}

bool sigbus_has_default_action() {
  SignalAction action;
  return sys(SYS_rt_sigaction, SIGBUS, nullptr, &action, sizeof action.mask) == 0 &&
         action.handler == SignalAction::kDefault;
}

}  // namespace

void tell_of_kill(channel::KillNotice& notice, std::optional<long> own_pidfd) {
  constexpr timespec kTimeToSpeak{.tv_sec = 1};
  tell_user({"the host daemon is killing this process: ", notice.reason.view()}, own_pidfd);
  if (!own_pidfd) {
    set_last_handler(speak_and_await_kill);
    sys(SYS_kill, sys(SYS_getpid), SIGBUS);  // For any thread that does not block it.
    sleep_while(has_spoken, 0, &kTimeToSpeak);
  }
  notice.untold = false;
}

void fail_write(channel::RefusedWrite& write, uintptr_t arena, std::optional<long> own_pidfd) {
  tell_user({"SIGBUS: ", write.reason.view()}, own_pidfd);
  guard_sigbus_handler();
  if (!own_pidfd && sigbus_has_default_action()) set_last_handler(speak_and_die);
  raise_sigbus(write.thread, arena + (write.page * kPageBytes));
  write.untold = false;
}

}  // namespace farfence::client
