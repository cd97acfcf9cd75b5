#include "client/traps/discarded_signals.h"

#include "client/os/mutex.h"
#include "client/traps/sigsys_mask.h"

namespace farfence::client {
namespace {

constexpr uint64_t kIgnoredByDefault =
    signal_bit(SIGCHLD) | signal_bit(SIGCONT) | signal_bit(SIGURG) | signal_bit(SIGWINCH);

// Of those below SIGSYS. The ones above are queued, and could not be put off in their order.
constinit std::atomic<uint64_t> ever_ignored = kIgnoredByDefault;
constinit std::atomic<uint64_t> never_admitted = 0;

std::optional<SignalAction> action_of(int signal) {
  SignalAction action;
  if (sys(SYS_rt_sigaction, signal, nullptr, &action, sizeof action.mask) < 0) return std::nullopt;
  return action;
}

// No mask that a program sets through libc is so full, for it would lack SIGSYS.
bool is_own_mask(uint64_t mask) {
  for (const int signal : kRequestsToEnd) mask |= signal_bit(signal);
  return (mask | ever_ignored | kUnblockable) == ~uint64_t{0};
}

}  // namespace

void find_ignored_signals() {
  for (int signal = 1; signal < SIGSYS; ++signal) {
    if (const auto action = action_of(signal); action && action->handler == SignalAction::kIgnore)
      note_ignored_signal(signal);
  }
}

void note_ignored_signal(int signal) {
  if (signal < SIGSYS) ever_ignored |= signal_bit(signal);
}

uint64_t discarded_signals() {
  uint64_t discarded = 0;
  for (int signal = 1; signal < SIGSYS; ++signal) {
    if ((ever_ignored & ~never_admitted & signal_bit(signal)) == 0) continue;
    const auto action = action_of(signal);
    if (!action) return 0;
    if (action->handler == SignalAction::kIgnore) {
      discarded |= signal_bit(signal);
    } else if (action->handler == SignalAction::kDefault) {
      discarded |= signal_bit(signal) & kIgnoredByDefault;
    } else if (!is_stand_in(action->handler)) {
      never_admitted |= signal_bit(signal);
    }
  }
  return discarded & ~never_admitted;
}

void stop_admitting_discarded_signals() { never_admitted = ~uint64_t{0}; }

bool may_ask_for_actions() { return never_admitted != ~uint64_t{0}; }

bool put_off_if_admitted(uintptr_t stand_in, int signal, siginfo_t* info, ucontext_t& context) {
  const uint64_t mask = mask_of(context);
  if ((ever_ignored & ~mask & signal_bit(signal)) == 0 || !is_own_mask(mask)) return false;
  SignalAction action = action_of(signal).value_or(SignalAction{});
  if ((action.flags & SA_RESETHAND) != 0 && action.handler == SignalAction::kDefault) {
    action.handler = stand_in;
    sys(SYS_rt_sigaction, signal, &action, nullptr, sizeof action.mask);
  }
  siginfo_t for_this_thread{.si_signo = signal, .si_code = SI_TKILL};
  put_off(signal, info != nullptr ? *info : for_this_thread, context);
  return true;
}

void put_off(int signal, siginfo_t& info, ucontext_t& context) {
  mask_of(context) |= signal_bit(signal);
  change_signal_mask(SIG_BLOCK, signal_bit(signal));
  const long process = sys(SYS_getpid);
  const long thread = sys(SYS_gettid);
  // The second call goes to the whole process, but only a thread that names itself may keep the origin.
  if (info.si_code == SI_TKILL) {
    sys(SYS_rt_tgsigqueueinfo, process, thread, signal, &info);
  } else if (sys(SYS_rt_sigqueueinfo, thread, signal, &info) < 0) {
    sys(SYS_kill, process, signal);
  }
}

}  // namespace farfence::client
