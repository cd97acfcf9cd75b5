#pragma once

#include <bitset>
#include <deque>
#include <optional>

#include "host/cache/policy/replacement.h"
#include "host/cache/policy/tally.h"

namespace farfence::host {

// Finds out whether runs come in clusters, as the columns of a row group do when a query reads them all.
// Then the whole region around a run is fetched with it.
//
// Some regions are *watched* instead, to see how much of them the process asks for by itself.
class Regions {
 public:
  Regions(const PageQueues& queues, const Replacement& replacement, Tally& tally)
      : queues_(queues), replacement_(replacement), tally_(tally) {}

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
  Tally& tally_;
  std::deque<Watched> watched_;
  uint64_t pages_asked_ = 0;
  uint64_t last_watched_at_ = 0;
  double density_ = 0;  // The share of watched pages that were asked for.
  bool dense_ = false;
};

}  // namespace farfence::host
