#include "client/preload/trapped_calls.h"

#include <ucontext.h>

#include <csignal>
#include <mutex>

namespace farfence::client {
namespace {

constexpr int kFromSeccomp = 1;  // SYS_SECCOMP, which glibc does not define.

constinit SignalAction programs_action;
constinit uintptr_t libc_restorer = 0;

long set_action(const SignalAction& action) {
  return sys(SYS_rt_sigaction, SIGSYS, &action, nullptr, sizeof action.mask);
}

// Returns false for a call that some filter of the program's own must have trapped.
bool serve(const siginfo_t& info, greg_t* registers) {
  const auto value = [&](int name) { return static_cast<uint64_t>(registers[name]); };
  SystemCall call{.number = info.si_syscall,
                  .arguments = {value(REG_RDI), value(REG_RSI), value(REG_RDX), value(REG_R10), value(REG_R8),
                                value(REG_R9)},
                  .stack = value(REG_RSP)};
  const std::optional<long> result = handle_system_call(call);
  if (!result) return false;
  registers[REG_RAX] = *result;
  registers[REG_RSP] = static_cast<greg_t>(call.stack);
  return true;
}

void on_sigsys(int signal, siginfo_t* info, void* context) {
  if (info->si_code == kFromSeccomp && serve(*info, static_cast<ucontext_t*>(context)->uc_mcontext.gregs))
    return;
  const SignalAction action = programs_action;
  if (action.handler == SignalAction::kIgnore && info->si_code != kFromSeccomp) return;
  if (action.handler <= SignalAction::kIgnore) {
    set_action({});
    sys(SYS_tkill, sys(SYS_gettid), SIGSYS);
    return;
  }
  if ((action.flags & SA_RESETHAND) != 0) programs_action.handler = SignalAction::kDefault;
  reinterpret_cast<decltype(&on_sigsys)>(action.handler)(signal, info, context);
}

}  // namespace

void serve_trapped_calls() {
  SignalAction inherited;
  sys(SYS_rt_sigaction, SIGSYS, nullptr, &inherited, sizeof inherited.mask);
  signal(SIGSYS, inherited.handler == SignalAction::kIgnore ? SIG_IGN : SIG_DFL);
}

std::optional<long> handle_sigaction(Attachment& attachment, const SystemCall& call) {
  if (static_cast<int>(call.arguments[0]) != SIGSYS) return std::nullopt;
  // A child of vfork has handlers of its own, but shares `programs_action`.
  if (sys(SYS_getpid) != attachment.host.evictor.process_id()) return std::nullopt;
  const auto* wanted = reinterpret_cast<const SignalAction*>(call.arguments[1]);
  auto* previous = reinterpret_cast<SignalAction*>(call.arguments[2]);

  const std::lock_guard lock(attachment.host.mutex);
  const SignalAction before = programs_action;
  if (wanted != nullptr) {
    constexpr uint64_t kHasRestorer = 0x04000000;
    programs_action = *wanted;
    if (libc_restorer == 0) libc_restorer = wanted->restorer;
    set_action({.handler = reinterpret_cast<uintptr_t>(&on_sigsys),
                .flags = (wanted->flags & (SA_RESTART | SA_NODEFER)) | SA_SIGINFO | SA_ONSTACK | kHasRestorer,
                .restorer = libc_restorer,
                .mask = wanted->mask});
  }
  if (previous != nullptr) *previous = before;
  return 0;
}

}  // namespace farfence::client
