#pragma once

#include <map>

#include "host/fleet/balance.h"
#include "host/fleet/host_copies.h"
#include "host/fleet/repair_throttle.h"

namespace farfence::host {

// Offers the host's processes a few moves in each round.
class Balancer {
 public:
  Balancer(FleetState& state, const HostCopies& copies, const RepairThrottle& repairs)
      : state_(state), copies_(copies), repairs_(repairs) {}

  // Rises, with the fleet's revision, when there are new moves. Those not claimed within the round lapse.
  [[nodiscard]] uint64_t round() const { return round_; }
  [[nodiscard]] std::vector<Move> moves() const;
  [[nodiscard]] bool claim_move(const Move& wanted);
  // A copy takes room on two donors meanwhile.
  [[nodiscard]] bool has_moves_under_way() const { return claimed_ && !repairs_.idle(); }
  // For a write or a fork that lacks room for so many copies. Whether moves may yet make it. They are then
  // the next round's.
  [[nodiscard]] bool spread_room(Ceiling ceiling, size_t copies);

  // Under the fleet's lock. Returns when to call again.
  Instant tick(Instant now);

 private:
  std::vector<Move> plan(Instant now);
  [[nodiscard]] std::vector<size_t> count_own_copies() const;
  void mark_overdue(std::span<Excess> excesses, Instant now);

  FleetState& state_;
  const HostCopies& copies_;
  const RepairThrottle& repairs_;
  std::atomic<uint64_t> round_ = 0;
  std::atomic<bool> claimed_ = false;  // Any move, since the last were seen to have ended.
  std::vector<Move> moves_;
  Instant next_round_{};
  std::vector<Move> wanted_;  // By a write or a fork, of the next round.
  std::map<DonorIndex, Instant> too_full_since_;
};

}  // namespace farfence::host
