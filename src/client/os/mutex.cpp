#include "client/os/mutex.h"

namespace farfence::client {
namespace {

// Most holders make one short system call, and a sleep costs several times that.
constexpr uint64_t kSpinMicroseconds = 30;
constexpr uint64_t kBeforeAll =
    1;  // A lender, or one who has waited out a loan, counts as waiting since then.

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

// As much as a thread uses before it is killable again.
[[gnu::noinline]] void touch_stack() {
  std::array<volatile char, 512> room;
  room.front() = 0;
}

}  // namespace

uint64_t unhandled_requests_to_end() {
  uint64_t unhandled = 0;
  for (const int signal : kRequestsToEnd) {
    if (!has_handler(signal)) unhandled |= signal_bit(signal);
  }
  return unhandled;
}

bool Mutex::try_to_take() {
  uint32_t expected = unheld;
  return state_ == unheld && eldest_ == 0 && state_.compare_exchange_strong(expected, held);
}

void Mutex::take() {
  const bool may_fault = may_wait_for_stack();
  if (may_fault) touch_stack();
  const uint64_t mask = change_signal_mask(SIG_BLOCK, ~harmless_signals());
  bool taken = try_to_take();
  if (!taken) {
    for (const SpinBudget spin(kSpinMicroseconds); !taken && spin.pause();) taken = try_to_take();
  }
  if (!taken) wait_for_turn(mask, __rdtsc());
  holders_mask_ = mask;
  if (may_fault) stay_killable();
  if (is_on_offer_ != 0) publish(is_on_offer_, 0);
}

void Mutex::wait_for_turn(uint64_t mask, uint64_t began) {
  constexpr uint64_t kLongWait = 50'000 * kTicksPerMicrosecond;
  constexpr timespec kTimeToTakeTurn{.tv_nsec = 5'000'000};
  for (;;) {
    uint64_t eldest = eldest_;
    const bool is_younger = eldest != 0 && eldest < began;
    if (is_younger && state_ == unheld) {
      // That thread may be stopped, or have been left behind by a fork.
      sleep_while(Word(), 0, &kTimeToTakeTurn);
      eldest_.compare_exchange_strong(eldest, 0);
      continue;
    }
    if (state_.exchange(contended) == unheld) break;
    if (!is_younger && __rdtsc() - began > kLongWait) eldest_.compare_exchange_strong(eldest, began);
    if (!sleep_while(state_, contended, &kPatience)) admit_unhandled(mask);
  }
  uint64_t own = began;
  eldest_.compare_exchange_strong(own, 0);
}

void Mutex::release() {
  if (state_.exchange(unheld) == contended) wake(state_, eldest_ != 0 ? INT_MAX : 1);
}

void Mutex::unlock() {
  const uint64_t mask = holders_mask_;
  release();
  change_signal_mask(SIG_SETMASK, mask);
}

void Mutex::lend() {
  constexpr timespec kTimeToBorrow{.tv_nsec = 10'000'000};
  if (state_ != contended) return;
  const uint64_t mask = holders_mask_;
  if (loan_ == none) loan_ = lent;
  is_on_offer_ = 1;
  release();
  sleep_while(is_on_offer_, 1, &kTimeToBorrow);
  if (!try_to_take()) wait_for_turn(mask, kBeforeAll);
  is_on_offer_ = 0;
  holders_mask_ = mask;
}

void Mutex::stop_lending() {
  if (loan_.exchange(none) != awaited) return;
  eldest_ = kBeforeAll;
  wake(loan_, INT_MAX);
}

void Mutex::outwait_loan() {
  const uint64_t mask = holders_mask_;
  loan_ = awaited;
  release();
  while (loan_ == awaited) {
    if (!sleep_while(loan_, awaited, &kPatience)) admit_unhandled(mask);
  }
  wait_for_turn(mask, kBeforeAll);
  holders_mask_ = mask;
}

void Mutex::admit_unhandled_signals() const { admit_unhandled(holders_mask_); }

void Mutex::stay_killable() const {
  change_signal_mask(SIG_UNBLOCK, unhandled_requests_to_end() & ~holders_mask_);
}

}  // namespace farfence::client
