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
  void count_wasted(double pages) {
    fraction_wasted_ += pages;
    const auto whole = static_cast<uint64_t>(fraction_wasted_);
    fraction_wasted_ -= static_cast<double>(whole);
    judge(whole, totals_.wasted);
  }
  // The last few always stay, since a short run is judged when its pages have long been read.
  void leave_unjudged(uint64_t most) { judge(unjudged_ - std::min(unjudged_, most + 256), totals_.used); }
  [[nodiscard]] ReadAheadTotals totals() const { return totals_; }

 private:
  void judge(uint64_t pages, uint64_t& total) {
    pages = std::min(pages, unjudged_);
    unjudged_ -= pages;
    total += pages;
  }

  ReadAheadTotals totals_;
  uint64_t unjudged_ = 0;
  double fraction_wasted_ = 0;
};

}  // namespace farfence::host
