#pragma once

#include <bitset>
#include <deque>
#include <optional>

#include "host/cache/policy/replacement.h"
#include "host/cache/policy/tally.h"

namespace farfence::host {

// Finds out whether very short runs come in clusters, as the columns of small record batches do. Then the
// whole region around a run is fetched with it. For longer runs that wastes more than it gains.
//
// Some regions are *watched* instead, to see how much of them the process asks for by itself.
class Regions {
 public:
  Regions(const PageQueues& queues, const Replacement& replacement, const IsStored& is_stored, Tally& tally)
      : queues_(queues), replacement_(replacement), is_stored_(is_stored), tally_(tally) {}

  void note_wanted(PageRange pages);
  // A run has begun. Returns the region to fetch, if any. Its pages can wait for `budget` others to be read.
  std::optional<PageRange> around(PageRange run, uint64_t budget);
  [[nodiscard]] uint32_t pages_at_once() const { return dense_ ? kPages : 0; }

 private:
  static constexpr uint32_t kPages = 512;

  struct Watched {
    Page first;
    std::bitset<kPages> unwanted;  // Absent at first, and not asked for since.
    size_t absent;
    uint64_t since;  // In pages asked for.
  };

  [[nodiscard]] std::bitset<kPages> absent_in(Page first, PageRange but) const;
  void judge(const Watched& region);

  const PageQueues& queues_;
  const Replacement& replacement_;
  const IsStored& is_stored_;
  Tally& tally_;
  std::deque<Watched> watched_;
  std::deque<Page> fetched_;  // The last few.
  uint64_t pages_asked_ = 0;
  uint64_t last_watched_at_ = 0;
  double density_ = 0;  // The share of watched pages that were asked for.
  bool dense_ = false;
};

}  // namespace farfence::host
