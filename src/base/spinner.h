#pragma once

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace farfence {

// The time that a spinner has lost to other threads on its core, which it pays off by not spinning.
// A rest makes each miss several times as long, and a busy service then falls behind. So a slice or two, as
// any passing thread may take, starts none. See journal/store-stalls.md.
class LostTime {
 public:
  void add(Duration lost, Instant now) {
    paid_off_at_ = std::max(paid_off_at_, now) + kRestFactor * std::min(lost, kLongestSlice);
  }
  [[nodiscard]] bool calls_for_rest(Instant now) const {
    return paid_off_at_ > now + kRestFactor * kForgiven;
  }

 private:
  static constexpr Duration kLongestSlice = 4ms;
  static constexpr Duration kForgiven = 2 * kLongestSlice;
  static constexpr int kRestFactor = 50;  // Bounds the loss at two percent.

  Instant paid_off_at_{};
};

// Spinning saves a wake-up, which costs more than a whole miss. But on a core that another thread wants, a
// spinner waits out that thread's whole slice, where a sleeper would have preempted it. So it often offers
// the core, and sleeps for a while if the offer is often taken. For one thread.
class Spinner {
 public:
  void spin_for(Duration time, Instant now) {
    if (!lost_.calls_for_rest(now)) until_ = std::max(until_, now + time);
    warmed_at_ = now;
  }
  [[nodiscard]] bool spinning(Instant now) const { return now < until_; }

  // Whether to go through the motions of the next job now. The processor forgets code and data that it has
  // not used for a few hundred microseconds, and then takes up to twice as long over them.
  bool rehearsal_due(Instant now) {
    if (now - warmed_at_ < kRehearseEvery) return false;
    warmed_at_ = now;
    return true;
  }

  // False if the thread should sleep.
  bool spin_once() {
    const Instant before = clock_now();
    if (!spinning(before)) return false;
    if (before < next_offer_) return true;
    next_offer_ = before + kOfferEvery;
    sched_yield();
    if (const Instant after = clock_now(); after - before > kTaken && was_preempted()) {
      lost_.add(after - before, after);
      if (lost_.calls_for_rest(after)) until_ = {};
    }
    return true;
  }

 private:
  static constexpr Duration kOfferEvery = 8us;  // An offer takes a microsecond, in which work goes unseen.
  static constexpr Duration kRehearseEvery = 80us;  // One takes about six.
  static constexpr Duration kTaken = 500us;

  // Rather than held up by an interrupt or the hypervisor, which sleeping would not help with.
  bool was_preempted() {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return std::exchange(preemptions_, usage.ru_nivcsw) != usage.ru_nivcsw;
  }

  Instant until_{};
  Instant next_offer_{};
  Instant warmed_at_{};
  LostTime lost_;
  long preemptions_ = 0;
};

}  // namespace farfence
