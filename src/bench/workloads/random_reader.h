// Threads that each pick pages uniformly from their own part of the memory. With hints, a query fetches the
// pages that it reads as one batch and those that it writes as another; each wait counts towards one access.
#pragma once

#include "bench/workloads/checked_pages.h"
#include "bench/workloads/options.h"

namespace farfence::bench {

class RandomReader final : public CheckedPages {
 public:
  explicit RandomReader(const WorkloadOptions& options)
      : CheckedPages(options.bytes, options.seed), options_(options) {}

  void query(Worker& worker) override;

 private:
  WorkloadOptions options_;
};

}  // namespace farfence::bench
