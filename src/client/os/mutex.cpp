#include "client/os/mutex.h"

namespace farfence::client {
namespace {

// Most holders make one short system call, and a sleep costs several times that.
constexpr uint64_t kSpinMicroseconds = 30;

bool has_handler(int signal) {
  SignalAction action;
  sys(SYS_rt_sigaction, signal, nullptr, &action, sizeof action.mask);
  return action.handler != SignalAction::kDefault;
}

// For a thread that blocks every signal, and whose own mask is `mask`.
void admit_unhandled(uint64_t mask) {
  if (to_programs_mask != nullptr) mask = to_programs_mask(mask);
  uint64_t unhandled = harmless_signals();
  for (int signal = 1; signal < NSIG; ++signal) {
    if (!has_handler(signal)) unhandled |= signal_bit(signal);
  }
  change_signal_mask(SIG_SETMASK, change_signal_mask(SIG_SETMASK, mask | ~unhandled));
}

}  // namespace

uint64_t unhandled_requests_to_end() {
  uint64_t unhandled = 0;
  for (const int signal : kRequestsToEnd) {
    if (!has_handler(signal)) unhandled |= signal_bit(signal);
  }
  return unhandled;
}

void Mutex::lock() {
  const uint64_t mask = change_signal_mask(SIG_BLOCK, ~harmless_signals());
  const auto take = [&] {
    uint32_t expected = unheld;
    return state_ == unheld && state_.compare_exchange_strong(expected, held);
  };
  bool taken = take();
  if (!taken) {
    for (const SpinBudget spin(kSpinMicroseconds); !taken && spin.pause();) taken = take();
  }
  while (!taken && state_.exchange(contended) != unheld) {
    if (!sleep_while(state_, contended, &kPatience)) admit_unhandled(mask);
  }
  holders_mask_ = mask;
}

void Mutex::unlock() {
  const uint64_t mask = holders_mask_;
  if (state_.exchange(unheld) == contended) wake(state_, 1);
  change_signal_mask(SIG_SETMASK, mask);
}

void Mutex::admit_unhandled_signals() const { admit_unhandled(holders_mask_); }

void Mutex::stay_killable() const {
  change_signal_mask(SIG_UNBLOCK, unhandled_requests_to_end() & ~holders_mask_);
}

}  // namespace farfence::client
