#pragma once

#include <deque>

#include "host/daemon/stand_in.h"

namespace farfence::host {

// A partition's demand thread, and its stand-ins. The demand thread serves hints, overdue reads, and every
// fault that no stand-in takes at once; and it posts a stand-in on the CPU that such a fault came from.
class DemandLanes {
 public:
  struct Duties {
    CoreBudget& polling;
    CoreBudget& stand_ins;
    std::atomic<uint32_t>& polling_flag;  // For the process's hints.
    const std::atomic<int>& pid;
    std::function<void(Fd child)> on_fork;
  };

  Result<> start(const LaneSetting& setting, Duties duties);
  void stop();
  // These may be called before start and after stop.
  void wake() { thread_.bell.ring(); }
  void set_forking(bool forking) { handover_.forking = forking; }
  [[nodiscard]] bool stand_ins_idle() const { return handover_.serving == 0; }

 private:
  void run();
  [[nodiscard]] bool any_posted() const;
  [[nodiscard]] bool should_read(Instant now);
  void post_stand_in(int tid, Instant now);

  const LaneSetting* setting_ = nullptr;
  std::optional<Duties> duties_;
  LaneThread thread_;
  Handover handover_;
  std::deque<StandIn> stand_ins_;
  Instant unread_since_ = kNever;
  Instant counting_since_{};
  unsigned faults_counted_ = 0;
};

}  // namespace farfence::host
