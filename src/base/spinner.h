#pragma once

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace farfence {

// Spinning saves a wake-up, which costs more than a whole miss. But on a core that another thread wants, a
// spinner waits out that thread's whole slice, where a sleeper would have preempted it. So it often offers
// the core, and sleeps for a while if the offer was taken. For one thread.
class Spinner {
 public:
  void spin_for(Duration time, Instant now) {
    if (now >= crowded_until_) until_ = now + time;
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
      crowded_until_ = after + kCrowdedFactor * std::min<Duration>(after - before, kLongestSlice);
      until_ = {};
    }
    return true;
  }

 private:
  static constexpr Duration kOfferEvery = 8us;  // An offer takes a microsecond, in which work goes unseen.
  static constexpr Duration kRehearseEvery = 80us;  // One takes about six.
  static constexpr Duration kTaken = 500us;
  static constexpr Duration kLongestSlice = 4ms;
  static constexpr int kCrowdedFactor = 50;  // Bounds the time lost to offers at two percent.

  // Rather than held up by an interrupt or the hypervisor, which sleeping would not help with.
  bool was_preempted() {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return std::exchange(preemptions_, usage.ru_nivcsw) != usage.ru_nivcsw;
  }

  Instant until_{};
  Instant next_offer_{};
  Instant warmed_at_{};
  Instant crowded_until_{};
  long preemptions_ = 0;
};

}  // namespace farfence
