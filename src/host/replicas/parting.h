#pragma once

#include <optional>
#include <vector>

#include "host/fleet/room_claim.h"
#include "host/replicas/replicas.h"
#include "host/replicas/standstill.h"

namespace farfence::host {

// Release 0.6.0 leaves extents *shared* at a fork. They count in full, but donors keep one slot for all
// relatives. This is one attempt to give some room of their own, on every donor that would get their writes.
// A copy whose donor has none moves to another. A refusal rests on fresh word of the donors' loads.
class Parting {
 public:
  Parting(Replicas& replicas, Fleet& fleet, std::vector<Extent> extents, Claim claim);

  // Call after every event, and again soon, until it gives the verdict.
  std::optional<channel::Refusal> step(Instant now);

 private:
  std::optional<channel::Refusal> part(Extent extent, Ceiling ceiling, Instant now);
  [[nodiscard]] bool has_room_beside(Copies partners, Ceiling ceiling) const;

  Replicas& replicas_;
  ExtentMap& map_;
  Grants& grants_;
  Fleet& fleet_;
  std::vector<Extent> left_;
  RoomClaim claim_;
  std::optional<Instant> refused_at_;
  bool informed_ = false;
  Standstill standstill_;
};

}  // namespace farfence::host
