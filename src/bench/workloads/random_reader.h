// Threads that each pick pages at random from their own part of the memory. With hints, a query fetches the
// pages that it reads as one batch and those that it writes as another; each wait counts towards one access.
#pragma once

#include <deque>

#include "bench/workloads/checked_pages.h"
#include "bench/workloads/options.h"
#include "bench/workloads/zipf.h"

namespace farfence::bench {

class RandomReader final : public CheckedPages {
 public:
  explicit RandomReader(const WorkloadOptions& options)
      : CheckedPages(options.bytes, options.seed), options_(options) {}

  void query(Worker& worker) override;

 private:
  struct Batch {
    std::array<Page, kQueryPages> pages{};
    std::array<const void*, kQueryPages> addresses{};
    uint32_t reads = 0;  // They come first, so that each kind of hint takes one call.
  };

  Batch draw(Worker& worker) const;
  Batch next_batch(Worker& worker);

  WorkloadOptions options_;
  uint32_t part_ = pages().size() / (options_.shared ? 1 : options_.threads);
  Zipf popularity_{part_, options_.zipf};
  std::vector<std::deque<Batch>> coming_{options_.threads};  // For each thread, what it has prefetched.
};

}  // namespace farfence::bench
