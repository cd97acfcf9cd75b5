#pragma once

#include "host/paging/context.h"
#include "host/paging/lane.h"

namespace farfence::host {

// Packs demand reads into as few messages as their donors allow. Needs the gate or the lock.
class Reads {
 public:
  explicit Reads(const Context& context) : context_(context) {}

  void add(CopyRef copy, Page page, bool hedge = false);
  // Leaves the messages in the lane, for the caller to flush.
  void compose(Lane& lane);

 private:
  struct Read {
    std::pair<DonorIndex, bool> message;  // Its donor, and whether it is a hedge.
    wire::PageItem item;
  };

  const Context& context_;
  absl::InlinedVector<Read, 32> reads_;  // By message.
};

}  // namespace farfence::host
