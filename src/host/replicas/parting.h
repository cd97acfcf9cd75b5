#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "host/replicas/grants.h"
#include "host/replicas/standstill.h"

namespace farfence::host {

// One attempt to give shared extents room of their own, on every donor that would get their writes.
// A copy whose donor has none moves to another. A refusal rests on fresh word of the donors' loads.
class Parting {
 public:
  // `cost` is how many of them need more room than the run has taken.
  Parting(ExtentMap& map, Grants& grants, Fleet& fleet, std::span<const Extent> extents, size_t cost,
          Claim claim);

  // Call after every event, and again soon, until it gives the verdict.
  std::optional<channel::Refusal> step(absl::FunctionRef<void(Extent)> on_parted, Instant now);

 private:
  std::optional<channel::Refusal> part(Extent extent, Ceiling ceiling, Instant now);
  [[nodiscard]] bool has_room_beside(Copies partners, Ceiling ceiling) const;

  ExtentMap& map_;
  Grants& grants_;
  Fleet& fleet_;
  std::vector<Extent> left_;
  RoomClaim claim_;
  bool admitted_;
  std::optional<Instant> refused_at_;
  bool informed_ = false;
  Standstill standstill_;
};

}  // namespace farfence::host
