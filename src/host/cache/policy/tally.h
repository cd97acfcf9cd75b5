#pragma once

#include <algorithm>

#include "host/cache/page_policy.h"

namespace farfence::host {

// What became of the pages that were fetched ahead. Hits are invisible, so a page counts as used unless,
// while it could still be waiting for its reader, there is evidence against it.
//   fetched == used + wasted + unjudged
class Tally {
 public:
  void count_fetched() { ++unjudged_; }
  void count_wasted(uint64_t pages) { judge(pages, totals_.wasted); }
  void leave_unjudged(uint64_t most) { judge(unjudged_ - std::min(unjudged_, most), totals_.used); }
  [[nodiscard]] ReadAheadTotals totals() const { return totals_; }

 private:
  void judge(uint64_t pages, uint64_t& total) {
    pages = std::min(pages, unjudged_);
    unjudged_ -= pages;
    total += pages;
  }

  ReadAheadTotals totals_;
  uint64_t unjudged_ = 0;
};

}  // namespace farfence::host
