#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "base/dice.h"
#include "host/paging/process.h"

namespace farfence::host {

// Guesses who only reads new memory. Zeros are no use to a thread that writes the page next, and a nudge does
// not even say whether a touch is a write. So each instruction, or each thread that sleeps, is first tried on
// one page of zeros. It is a writer if that page is written before it touches another. A writer is tried anew
// at one page in 32.
class ZeroReaders {
 public:
  // For any thread.
  [[nodiscard]] bool may_be_read(const Fault& fault) const {
    const uint64_t name = name_of(fault);
    return !fault.write && (sites_[name % kSites].writer != name || scramble(fault.page) % 32 == 0);
  }

  // ---- For the lock's holder.

  // Returns whether the fault is a known reader's.
  bool note_zeros_for(const Fault& fault) {
    const uint64_t name = name_of(fault);
    Site& site = sites_[name % kSites];
    site.page = fault.page;
    site.writer = 0;
    return std::exchange(site.tried, name) == name;
  }

  // Returns how many of the next pages are likely to be written too: a quarter of those written in order.
  uint32_t note_write_to_zeros(Page page) {
    constexpr uint32_t kMostAhead = 128;
    for (Site& site : sites_) {
      if (site.tried != 0 && site.page == page) site.writer = std::exchange(site.tried, 0);
    }
    auto* sweep = std::ranges::find(sweeps_, page, &PageRange::end);
    if (sweep == sweeps_.end()) *(sweep = &sweeps_[oldest_sweep_++ % sweeps_.size()]) = {page, 0};
    const uint32_t ahead = std::min(sweep->count / 4, kMostAhead);
    sweep->count += 1 + ahead;
    return ahead;
  }

 private:
  struct Site {
    std::atomic<uint64_t> writer = 0;
    uint64_t tried = 0;
    Page page = 0;  // On which it was tried last.
  };
  static constexpr size_t kSites = 251;

  // Never zero.
  static uint64_t name_of(const Fault& fault) {
    return (fault.nudged ? fault.instruction : fault.thread) + 1;
  }

  std::array<Site, kSites> sites_;
  std::array<PageRange, 32> sweeps_{};
  size_t oldest_sweep_ = 0;
};

}  // namespace farfence::host
