// Turns reservations, limits and demand into a target for each process.
#pragma once

#include <span>
#include <vector>

#include "host/cache/ledger/books.h"

namespace farfence::host {

struct Claim {
  uint64_t floor = 0;  // Met even if that overspends.
  uint64_t ceiling = 0;
};

// Max-min fair: raises the smallest parts first, until the frames or the claims run out.
std::vector<uint64_t> split_evenly(uint64_t frames, std::span<const Claim> claims);

// Sets every member's `target` and `reserved`.
void plan_targets(uint64_t frames, std::list<Run>& runs);

}  // namespace farfence::host
