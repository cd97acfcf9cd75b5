#pragma once

#include <mutex>

#include "host/daemon/lanes/lane_thread.h"

namespace farfence::host {

// A partition's bulk lanes. The first is always there, and the others are called in while there is a backlog.
// They never poll: several turns are in flight, which hides a wake-up.
class BulkLanes {
 public:
  BulkLanes() { lanes_[0].thread.emplace(); }

  // `doorbell` is the evictor's eventfd.
  Result<> start(const LaneSetting& setting, int doorbell);
  void stop();
  // May be called before start and after stop.
  void wake() { lanes_[0].thread->bell.ring(); }
  // For a lane. Wakes the first that is idle, or else starts another, among the first `lanes`.
  void call_in(unsigned lanes);

 private:
  struct Seat {
    std::optional<LaneThread> thread;
    std::atomic<bool> idle = false;  // Asleep, and no read-ahead is on its way to it.
  };

  Result<> start_lane(unsigned index);
  void run(unsigned index);
  void rest(unsigned index, Instant due);

  const LaneSetting* setting_ = nullptr;
  int doorbell_ = -1;
  std::array<Seat, kMostBulkLanes> lanes_;
  std::mutex starting_;
  std::atomic<unsigned> started_ = 0;      // At its most once no more are to start.
  std::atomic<unsigned> timekeepers_ = 0;  // Asleep until some time soon.
};

}  // namespace farfence::host
