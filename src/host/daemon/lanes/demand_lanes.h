#pragma once

#include <deque>

#include "host/daemon/lanes/assistant.h"

namespace farfence::host {

// A partition's demand thread. It serves overdue reads, and every fault and hint that no assistant takes
// first.
class DemandLanes {
 public:
  struct Duties {
    CoreBudget& polling;
    std::atomic<uint32_t>& polling_flag;  // For the process's hints.
    Keepers& keepers;
  };

  Result<> start(const LaneSetting& setting, Duties duties);
  void stop();
  // These may be called before start and after stop.
  void wake() { thread_.bell.ring(); }
  void set_forking(bool forking) { gate_.closed = forking; }
  [[nodiscard]] bool assistants_idle() const { return gate_.inside == 0; }

 private:
  void run();
  [[nodiscard]] bool should_read(Instant now);
  void call_assistant(Instant now);

  const LaneSetting* setting_ = nullptr;
  std::optional<Duties> duties_;
  LaneThread thread_;
  ForkGate gate_;
  std::deque<Assistant> assistants_;
  bool polling_ = false;
  Instant hinted_at_{};
  Instant read_at_{};
  Instant assistant_called_at_{};
};

}  // namespace farfence::host
