// A scan: pass after pass over all of its pages, in a fixed order.
#pragma once

#include "bench/workloads/checked_pages.h"
#include "bench/workloads/options.h"

namespace farfence::bench {

inline constexpr uint32_t kScanColumns = 4;  // Equal parts of the memory, walked side by side.
inline constexpr uint32_t kScanStride = 8;   // In pages. A pass is this many sweeps, each a page further on.

// The page at this step of a pass. `pages` is a multiple of kScanColumns and kScanStride.
Page scan_page(Order order, uint32_t step, uint32_t pages);

class Scan final : public CheckedPages {
 public:
  explicit Scan(const WorkloadOptions& options)
      : CheckedPages(options.bytes, options.seed), options_(options) {}

  void query(Worker& worker) override;

 private:
  WorkloadOptions options_;
  uint32_t step_ = 0;
};

}  // namespace farfence::bench
