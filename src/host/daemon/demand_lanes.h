#pragma once

#include <deque>

#include "host/daemon/stand_in.h"

namespace farfence::host {

// A partition's demand thread. It serves overdue reads, and every fault and hint that no side lane takes
// first, and calls side lanes in while it is polling: a stand-in for one thread's faults, assistants for a
// crowd.
class DemandLanes {
 public:
  struct Duties {
    CoreBudget& polling;
    std::atomic<uint32_t>& polling_flag;  // For the process's hints.
    const std::atomic<int>& pid;
    std::function<void(Fd child)> on_fork;
  };

  Result<> start(const LaneSetting& setting, Duties duties);
  void stop();
  // These may be called before start and after stop.
  void wake() { thread_.bell.ring(); }
  void set_forking(bool forking) { gate_.closed = forking; }
  [[nodiscard]] bool side_lanes_idle() const { return gate_.inside == 0; }

 private:
  void run();
  [[nodiscard]] bool should_read(Instant now);
  void call_for_help(const Userfault::Reports& reports, Instant now);
  [[nodiscard]] bool any_on_duty() const;

  const LaneSetting* setting_ = nullptr;
  std::optional<Duties> duties_;
  LaneThread thread_;
  ForkGate gate_;
  std::optional<StandIn> stand_in_;
  std::deque<Assistant> assistants_;
  bool polling_ = false;
  Instant hinted_at_{};
  Instant read_at_{};
  Instant unread_since_ = kNever;
  Instant assistant_called_at_{};
  int lone_thread_ = 0;
  unsigned lone_faults_ = 0;
};

}  // namespace farfence::host
