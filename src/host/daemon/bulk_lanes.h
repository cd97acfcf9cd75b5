#pragma once

#include "host/daemon/lane_thread.h"

namespace farfence::host {

// A partition's bulk lanes. The first is always there; each calls in the next when it has a backlog.
// They never poll: several turns are in flight, which hides a wake-up.
class BulkLanes {
 public:
  // `doorbell` is the evictor's eventfd.
  Result<> start(const LaneSetting& setting, int doorbell);
  void stop();
  // May be called before start and after stop.
  void wake() { first_.bell.ring(); }

 private:
  void run(size_t index, LaneThread& self);
  void call_in(size_t index);

  const LaneSetting* setting_ = nullptr;
  int doorbell_ = -1;
  LaneThread first_;
  std::array<std::unique_ptr<LaneThread>, kMostBulkLanes - 1> others_;  // Each belongs to the lane before it.
};

}  // namespace farfence::host
