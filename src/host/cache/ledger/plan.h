// Turns reservations, limits and demand into a target for each process.
#pragma once

#include <span>
#include <vector>

#include "host/cache/ledger/books.h"

namespace farfence::host {

struct FrameClaim {
  uint64_t floor = 0;  // Met even if that overspends.
  uint64_t ceiling = 0;
};

// Max-min fair: raises the smallest parts first, until the frames or the claims run out.
std::vector<uint64_t> split_evenly(uint64_t frames, std::span<const FrameClaim> claims);

// To each of `wanted` that still fits beside the other floors, as far as the claim's ceiling goes.
void raise_floors_in_order(uint64_t frames, std::span<const uint64_t> wanted, std::span<FrameClaim> claims);

// What any run may have for the asking, and all that a scan gets while others can use the frames.
uint64_t window_frames(uint64_t frames, size_t runs);

// The frames that a process with this many valued pages could put to use before the next tick.
constexpr uint64_t with_room_to_grow(uint64_t valued, uint64_t window) {
  return std::max(window, valued + valued / 8 + window / 2);
}

// Beyond reservations, frames go first to all runs' windows, then to their quotas, then to any pages that
// may be used again, then to new memory being filled in order, and last to known scans.
enum class Tier : uint8_t { window, quota, reuse, unproven, rest };

// The most that a process's pages can claim in a tier.
constexpr uint64_t worth_in(Tier tier, uint64_t valued, bool scanning, uint64_t window) {
  if (tier == Tier::rest || (tier == Tier::unproven && !scanning)) return kUnlimited;
  return tier == Tier::window ? window : with_room_to_grow(valued, window);
}

// Splits each tier evenly, and takes nothing back that an earlier tier gave.
//
// `wholes` has, for each that is a scan, the frames that would hold all of it. Before the last tier is split,
// the first that fit get those: a scan that never misses soon ends, and leaves them to the next.
template <typename Claimants, typename ClaimOf>
std::vector<uint64_t> split_by_tier(uint64_t frames, const Claimants& claimants, ClaimOf&& claim_of,
                                    std::span<const uint64_t> wholes = {}) {
  std::vector<uint64_t> parts(claimants.size());
  std::vector<FrameClaim> claims;
  for (const Tier tier : {Tier::window, Tier::quota, Tier::reuse, Tier::unproven, Tier::rest}) {
    claims.clear();
    for (const auto& claimant : claimants) {
      const FrameClaim claim = claim_of(claimant, tier);
      claims.push_back({std::max(claim.floor, parts[claims.size()]), claim.ceiling});
    }
    if (tier == Tier::rest) raise_floors_in_order(frames, wholes, claims);
    parts = split_evenly(frames, claims);
  }
  return parts;
}

// Sets every member's `target` and `reserved`.
void plan_targets(uint64_t frames, std::list<RunEntry>& runs);

}  // namespace farfence::host
