// Which copies to move, so that donors end up about equally full.
//
// Every host decides alone, on loads that are seconds old, and still they cannot overshoot together:
//  - a host takes on only its own part of a donor's excess, and only a little of that in one round;
//  - a move asks for its grant under a ceiling, so the receiving donor refuses what would take it past the
//    mean or near the giving donor's fill, however many hosts ask at once.
#pragma once

#include "base/time.h"
#include "host/fleet/placement.h"

namespace farfence::host {

// Leave to move one copy off a donor.
struct Move {
  DonorIndex from = 0;
  Ceiling ceiling;
  std::optional<uint32_t> only_room;  // The domain that has it, if no other does.
};

inline constexpr Duration kBalanceRound = 1s;
inline constexpr size_t kMovesPerRound = 8;

// One round's moves. `own_copies` is how many copies this host has on each donor.
std::vector<Move> plan_moves(const FleetView& fleet, std::span<const size_t> own_copies,
                             std::mt19937_64& random);

// A repair is stuck if the only room is in its surviving copy's domain. These moves take other extents'
// copies there, which makes room elsewhere. There are none unless just one domain has room.
std::vector<Move> moves_to_make_way(const FleetView& fleet, std::span<const size_t> own_copies,
                                    std::mt19937_64& random);

}  // namespace farfence::host
