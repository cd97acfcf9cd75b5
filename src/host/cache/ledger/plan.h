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

// What any run may have for the asking, and all that a scan gets while others can use the frames.
uint64_t window_frames(uint64_t frames, size_t runs);

// The frames that a process with this many valued pages could put to use before the next tick.
constexpr uint64_t with_room_to_grow(uint64_t valued, uint64_t window) {
  return std::max(window, valued + valued / 8 + window / 2);
}

// Sets every member's `target` and `reserved`.
void plan_targets(uint64_t frames, std::list<RunEntry>& runs);

}  // namespace farfence::host
