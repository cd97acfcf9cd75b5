#include "client/traps/trapped_calls.h"

#include <sys/ptrace.h>
#include <ucontext.h>

#include <csignal>
#include <mutex>
#include <utility>

#include "client/preload/nudges.h"
#include "client/traps/call_filter.h"
#include "client/traps/discarded_signals.h"
#include "client/traps/go_runtime.h"
#include "client/traps/programs_filter.h"
#include "client/traps/spare_stacks.h"
#include "client/traps/thread_variable.h"

// Unwinders know a signal's frame by these very instructions, if the byte before is in no function.
asm(R"(
  .text
  nop
  .hidden farfence_return_from_signal
farfence_return_from_signal:
  movq $15, %rax
  syscall
)");

extern "C" void farfence_return_from_signal();

namespace farfence::client {
namespace {

constexpr int kFromSeccomp = 1;  // SYS_SECCOMP, which glibc does not define.

constinit const Attachment* own_attachment = nullptr;
constinit CallHandler trap_handler = nullptr;
constinit SignalAction programs_action;
constinit std::atomic<uint64_t> left_unblocked = 0;  // By the kernel's action.
// A child of vfork, which borrows this thread's variables, that is to be traced from its exec on.
[[gnu::tls_model("initial-exec")]] constinit thread_local long traced_from_exec = 0;

// Of the trapped call that this thread serves.
struct Masks {
  uint64_t programs = 0;
  uint64_t while_serving = 0;
};
[[gnu::tls_model("initial-exec")]] constinit thread_local Masks trap_masks;

// The comparison also guards against masks that a child which shares this thread's variables has left.
uint64_t mask_before_trap(uint64_t mask) {
  const Masks masks = of_this_thread(trap_masks);
  return (mask | kUnblockable) == (masks.while_serving | kUnblockable) ? masks.programs : mask;
}

long exchange_action(const SignalAction* action, SignalAction* previous = nullptr) {
  return sys(SYS_rt_sigaction, SIGSYS, action, previous, sizeof action->mask);
}

// An inline PTRACE_TRACEME, as in Go's children, comes just before an inline exec. That call's trap would
// stop the child for a tracer that is still waiting in vfork.
bool put_off_tracing(uintptr_t caller) {
  if (is_in_libc(caller) || own_attachment->is_own_process()) return false;
  of_this_thread(traced_from_exec) = sys(SYS_getpid);
  return true;
}

// A handler of the program's that came during the call would run on a signal stack that it did not ask for.
// So it waits, as for any system call, unless the call may block without end or pass the mask to a new
// program.
uint64_t mask_while_serving(int number, ucontext_t& context, uint64_t discarded) {
  const bool lets_handlers_in = !is_on_signal_stack(context) || number == SYS_futex ||
                                number == SYS_vmsplice || number == SYS_execve || number == SYS_execveat;
  if (lets_handlers_in) return mask_of(context);
  return mask_of(context) | ~((may_ask_for_actions() ? unhandled_requests_to_end() : 0) | discarded);
}

void serve(int number, ucontext_t& context, uint64_t discarded) {
  greg_t* registers = context.uc_mcontext.gregs;
  const auto value = [&](int name) { return static_cast<uint64_t>(registers[name]); };
  if (number == SYS_ptrace && put_off_tracing(value(REG_RIP))) {
    registers[REG_RAX] = 0;
    return;
  }
  SystemCall call{.number = number,
                  .arguments = {value(REG_RDI), value(REG_RSI), value(REG_RDX), value(REG_R10), value(REG_R8),
                                value(REG_R9)},
                  .stack = value(REG_RSP)};
  const Masks masks{.programs = mask_of(context),
                    .while_serving = mask_while_serving(number, context, discarded)};
  of_this_thread(trap_masks) = masks;
  change_signal_mask(SIG_SETMASK, masks.while_serving);
  const std::optional<long> result = trap_handler(call);
  of_this_thread(trap_masks) = {};
  registers[REG_RAX] = result ? *result : own_system_call(number, call.arguments);
  registers[REG_RSP] = static_cast<greg_t>(call.stack);
}

// For a SIGSYS that is the program's own.
void deliver(siginfo_t& info, ucontext_t& context) {
  const bool trapped = info.si_code == kFromSeccomp;
  const bool blocked = sigsys_seems_blocked();
  // If it is really blocked and came anyway, a call like sigsuspend has let it in.
  if (!trapped && blocked && (mask_of(context) & kSigsysBit) == 0) return put_off(SIGSYS, info, context);

  const SignalAction action = programs_action;
  if (action.handler == SignalAction::kIgnore && !trapped) return;
  if (action.handler <= SignalAction::kIgnore || (trapped && blocked)) {
    constexpr SignalAction kFatal;
    exchange_action(&kFatal);
    mask_of(context) &= ~kSigsysBit;
    sys(SYS_tkill, sys(SYS_gettid), SIGSYS);
    return;
  }
  if ((action.flags & SA_RESETHAND) != 0) programs_action.handler = SignalAction::kDefault;
  const auto run = [&] {
    const uint64_t own_bit = (action.flags & SA_NODEFER) != 0 ? 0 : kSigsysBit;
    change_signal_mask(SIG_SETMASK, mask_of(context) | action.mask | own_bit);
    run_programs_handler(action.handler, SIGSYS, &info, &context, true);
  };
  if ((action.flags & SA_ONSTACK) != 0) return run();
  run_with_room(context, run);
}

void renew_own_mask();

// The handler's mask is as old as its action, and the program may have changed other actions unseen.
uint64_t admit_only_discarded(ucontext_t& context) {
  const uint64_t discarded = discarded_signals();
  if (discarded != left_unblocked) {
    change_signal_mask(SIG_SETMASK, mask_of(context) | ~discarded);
    renew_own_mask();
  }
  return discarded;
}

void on_sigsys(int /*signal*/, siginfo_t* info, void* saved) {
  auto& context = *static_cast<ucontext_t*>(saved);
  if (info->si_code == kFromSeccomp && info->si_errno == kTrapTag)
    return run_with_room(context, [&] { serve(info->si_syscall, context, admit_only_discarded(context)); });
  if (!is_nudge(*info)) return deliver(*info, context);
  if (!nudged_page_has_come()) admit_only_discarded(context);  // That takes several system calls.
  await_nudged_page(context);
}

SignalAction own_action() {
  constexpr uint64_t kHasRestorer = 0x04000000;
  const uint64_t kept = programs_action.handler <= SignalAction::kIgnore ? SA_RESTART : programs_action.flags;
  return {.handler = reinterpret_cast<uintptr_t>(&on_sigsys),
          .flags = (kept & SA_RESTART) | SA_SIGINFO | SA_ONSTACK | kHasRestorer,
          .restorer = reinterpret_cast<uintptr_t>(&farfence_return_from_signal),
          .mask = ~discarded_signals()};  // No handler of the program's may run on top of a nudge.
}

// Threads may do this at once, so each checks that what it has set is still right.
void set_own_action() {
  SignalAction set;
  for (SignalAction due = own_action(); due.flags != set.flags || due.mask != set.mask; due = own_action()) {
    set = due;
    exchange_action(&set);
    if (own_attachment->is_own_process()) left_unblocked = ~set.mask;
  }
}

void stand_in_for(const SignalAction& action) {
  programs_action = action;
  divert_go_sigaction(action.handler);  // Go resets only the signals for which it has set its handler.
  set_own_action();
}

bool is_ours(const SignalAction& action) { return action.handler == reinterpret_cast<uintptr_t>(&on_sigsys); }

void renew_own_mask() {
  SignalAction present;
  exchange_action(nullptr, &present);
  if (is_ours(present)) set_own_action();
}

// A child of vfork shares `programs_action`, and may not change it. Without a handler a trap kills it, but
// one of its own would hide the trap.
long handle_sharers_sigaction(const SignalAction* wanted, SignalAction* previous) {
  if (wanted != nullptr && wanted->handler > SignalAction::kIgnore) return -EINVAL;
  SignalAction present;
  exchange_action(nullptr, &present);
  const bool ignored = programs_action.handler == SignalAction::kIgnore;
  // If exec will have the same effect, the handler stays, since that call may be trapped.
  if (wanted != nullptr && (!is_ours(present) || ignored != (wanted->handler == SignalAction::kIgnore)))
    exchange_action(wanted);
  if (previous != nullptr) *previous = is_ours(present) ? programs_action : present;
  return 0;
}

bool gives_request_to_end_a_handler(const SystemCall& call) {
  const auto signal = static_cast<int>(call.arguments[0]);
  const auto* wanted = reinterpret_cast<const SignalAction*>(call.arguments[1]);
  if (wanted == nullptr || std::ranges::count(kRequestsToEnd, signal) == 0) return false;
  if (call.instruction == 0 && !is_readable_whole(wanted)) return false;
  SignalAction present;
  return wanted->handler > SignalAction::kIgnore &&
         sys(SYS_rt_sigaction, signal, nullptr, &present, sizeof present.mask) == 0 &&
         present.handler <= SignalAction::kIgnore;
}

}  // namespace

void serve_trapped_calls(const Attachment& attachment, CallHandler handler) {
  own_attachment = &attachment;
  trap_handler = handler;
  to_programs_mask = mask_before_trap;
  find_ignored_signals();
  harmless_signals = discarded_signals;
  SignalAction inherited;
  exchange_action(nullptr, &inherited);
  stand_in_for(inherited);
  unblock_traps();
}

void prepare_for_programs_filter(const sock_fprog* filter) {
  note_fatal_calls(filter);
  if (filter == nullptr || always_allows(filter, SYS_rt_sigaction)) return;
  stop_admitting_discarded_signals();
  if (left_unblocked != 0) renew_own_mask();
}

SigsysForExec::SigsysForExec() {
  if (const long child = std::exchange(of_this_thread(traced_from_exec), 0);
      child != 0 && child == sys(SYS_getpid)) {
    if (const long result = sys(SYS_ptrace, PTRACE_TRACEME); result < 0)
      stop_program({"cannot have the new program traced: ", cause_of(result)});
  }
  if (sigsys_seems_blocked()) change_signal_mask(SIG_BLOCK, kSigsysBit);
  if (programs_action.handler != SignalAction::kIgnore) return;
  exchange_action(nullptr, &replaced_);
  if (is_ours(replaced_)) exchange_action(&programs_action);
}

SigsysForExec::~SigsysForExec() {
  if (is_ours(replaced_)) exchange_action(&replaced_);
  unblock_traps();
}

std::optional<long> handle_sigaction(Attachment& attachment, const SystemCall& call) {
  if (static_cast<int>(call.arguments[0]) != SIGSYS) {
    // A holder of the mutex may have let this signal in, for having no handler. Any other change must not
    // wait for that holder: it may be how a handler ends the process.
    std::unique_lock lock(attachment.host.mutex, std::defer_lock);
    if (gives_request_to_end_a_handler(call) && attachment.is_own_process()) lock.lock();
    const std::optional<long> result = handle_other_sigaction(call);
    if (call.arguments[1] != 0 && discarded_signals() != left_unblocked) renew_own_mask();
    return result;
  }
  const auto* wanted = reinterpret_cast<const SignalAction*>(call.arguments[1]);
  auto* previous = reinterpret_cast<SignalAction*>(call.arguments[2]);
  SignalAction copy;  // The two may be one, and the kernel tries `previous` by writing there.
  if (wanted != nullptr) {
    if (!is_readable_whole(wanted)) return -EFAULT;
    wanted = &(copy = *wanted);
  }
  if (const long result = sys(SYS_rt_sigaction, SIGSYS, nullptr, previous, call.arguments[3]); result < 0)
    return result;
  if (!attachment.is_own_process()) return handle_sharers_sigaction(wanted, previous);

  const std::lock_guard lock(attachment.host.mutex);
  const SignalAction before = programs_action;
  if (wanted != nullptr) stand_in_for(*wanted);
  if (previous != nullptr) *previous = before;
  return 0;
}

}  // namespace farfence::client
