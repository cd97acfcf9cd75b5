#pragma once

#include <sched.h>

#include <atomic>

#include "base/time.h"

namespace farfence::host {

// How many of the host's threads may poll at once. Batch work gets half of them at most.
class PollingBudget {
 public:
  explicit PollingBudget(unsigned cores) : cores_(cores) {}

  bool take(bool latency_class) {
    const unsigned most = latency_class ? cores_ : cores_ / 2;
    if (taken_.load(std::memory_order_relaxed) >= most) return false;
    if (++taken_ <= most) return true;
    --taken_;
    return false;
  }
  void give_back() { --taken_; }

 private:
  const unsigned cores_;
  std::atomic<unsigned> taken_ = 0;
};

// One thread's choice between polling and sleeping. Waking from a sleep costs more than a whole miss.
class Poller {
 public:
  explicit Poller(PollingBudget& budget) : budget_(budget) {}
  Poller(const Poller&) = delete;
  ~Poller() { stop(); }

  void note_work(Instant now) { last_work_ = now; }

  // Whether to look again at once, having found nothing to do.
  bool keep_polling(Duration patience, bool latency_class, Instant now) {
    if (now - last_work_ > patience) {
      stop();
    } else if (!polling_) {
      polling_ = budget_.take(latency_class);
    }
    if (polling_) sched_yield();
    return polling_;
  }

 private:
  void stop() {
    if (polling_) budget_.give_back();
    polling_ = false;
  }

  PollingBudget& budget_;
  Instant last_work_{};
  bool polling_ = false;
};

}  // namespace farfence::host
