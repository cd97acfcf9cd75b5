#pragma once

#include <atomic>

#include "base/spinner.h"

namespace farfence::host {

// How many of the host's threads may spin at once, near enough. Batch work starts to only while half the
// budget is unused, and never keeps the latency class from it.
class CoreBudget {
 public:
  explicit CoreBudget(unsigned cores) : cores_(cores) {}

  bool take(bool latency_class) {
    const unsigned most = latency_class ? cores_ : (cores_ + 1) / 2;
    std::atomic<unsigned>& taken = latency_class ? by_latency_class_ : by_batch_class_;
    const auto in_use = [&] { return by_latency_class_ + (latency_class ? 0 : by_batch_class_.load()); };
    if (in_use() >= most) return false;
    ++taken;
    return true;
  }
  void give_back(bool latency_class) { --(latency_class ? by_latency_class_ : by_batch_class_); }

 private:
  const unsigned cores_;
  std::atomic<unsigned> by_latency_class_ = 0;
  std::atomic<unsigned> by_batch_class_ = 0;
};

// One thread's spinning, within a budget.
class Poller {
 public:
  explicit Poller(CoreBudget& budget) : budget_(budget) {}
  Poller(const Poller&) = delete;
  ~Poller() { stop(); }

  void poll_for(Duration time, Instant now) { spinner_.spin_for(time, now); }
  bool rehearsal_due(Instant now) { return spinner_.rehearsal_due(now); }

  // Whether to look again at once, having found nothing to do.
  bool keep_polling(bool latency_class, Instant now) {
    if (!polling_ && spinner_.spinning(now)) {
      polling_ = budget_.take(latency_class);
      as_latency_class_ = latency_class;
    }
    if (polling_ && !spinner_.spin_once()) stop();
    return polling_;
  }

 private:
  void stop() {
    if (polling_) budget_.give_back(as_latency_class_);
    polling_ = false;
  }

  CoreBudget& budget_;
  Spinner spinner_;
  bool polling_ = false;
  bool as_latency_class_ = false;
};

}  // namespace farfence::host
