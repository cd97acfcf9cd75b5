#pragma once

#include "host/cache/policy/page_queues.h"

namespace farfence::host {

// The passes of the main queue that a page sits out, for missing this many times sooner than it had to.
uint8_t lives_for(double times_sooner);

// The pages evicted lately, and how late "lately" is.
//
// The span adjusts itself until half of the main queue's victims come back within it. So a page that comes
// back within the span has done better than the typical page that it would push out of that queue.
class Ghosts {
 public:
  explicit Ghosts(PageQueues& queues) : queues_(queues) {}

  void add(Page victim, bool from_main, uint64_t resident);
  // For a ghost that is wanted again: how many passes of the main queue it has earned the right to sit out.
  uint8_t on_return(Page page, uint64_t resident);
  // Whether so many of probation's victims come back that it mostly just costs them a second miss.
  [[nodiscard]] bool probation_is_futile() const;

 private:
  [[nodiscard]] unsigned age_of(Page page) const;
  void learn(Page page, bool returned, uint64_t resident);

  PageQueues& queues_;
  double span_ = 0.25;  // In evictions, as a fraction of the resident pages.
  double era_ = 0;      // Wraps around. A span is always kErasPerSpan eras long.
  double probation_returns_ = 0;
};

}  // namespace farfence::host
