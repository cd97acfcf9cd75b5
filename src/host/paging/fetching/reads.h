#pragma once

#include "host/paging/context.h"
#include "host/paging/lane.h"

namespace farfence::host {

// Packs demand reads into as few messages as their donors allow. Needs the gate or the lock.
class Reads {
 public:
  explicit Reads(const Context& context) : context_(context) {}

  void add(CopyRef copy, Page page);
  // Leaves the messages in the lane, for the caller to flush.
  void compose(Lane& lane);

 private:
  struct Read {
    DonorIndex donor;
    wire::PageItem item;
  };

  const Context& context_;
  absl::InlinedVector<Read, 32> reads_;  // By donor.
};

}  // namespace farfence::host
