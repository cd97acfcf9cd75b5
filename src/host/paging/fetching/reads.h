#pragma once

#include "host/paging/lane.h"
#include "host/paging/plain_context.h"

namespace farfence::host {

// Packs demand reads into as few messages as their donors allow. Needs the gate or the lock.
class Reads {
 public:
  explicit Reads(const PlainContext& context) : context_(context) {}

  // Of two copies that are as good, the one that keeps the messages few and alike in length. Their replies
  // then come, and are mapped, side by side.
  [[nodiscard]] CopyRef spread_over(const std::array<CopyRef, 2>& copies) const;
  // At most, for the pages so far. A further one may come that much later than a lone page would.
  [[nodiscard]] Duration time_to_map() const { return 6us * std::ssize(reads_); }
  // An `unmarked` read travels as a batch run's does, whatever the run's class.
  void add(CopyRef copy, Page page, bool unmarked = false);
  // Leaves the messages in the lane, for the caller to flush.
  void compose(Lane& lane);

 private:
  using Way = std::pair<DonorIndex, Traffic>;
  struct Read {
    Way way;
    wire::PageItem item;
  };

  const PlainContext& context_;
  absl::InlinedVector<Read, 32> reads_;  // By way.
};

}  // namespace farfence::host
