// Which copies to move, so that donors end up about equally full.
//
// Every host decides alone, on loads that are seconds old, and still they cannot overshoot together:
//  - a host takes on only its own part of a donor's excess, and only a little of that in one round;
//  - a move asks for its grant under a ceiling, so the receiving donor refuses what would take it past the
//    mean or near the giving donor's fill, however many hosts ask at once.
#pragma once

#include <set>

#include "base/time.h"
#include "host/fleet/placement.h"

namespace farfence::host {

// Leave to move one copy off a donor.
struct Move {
  DonorIndex from = 0;
  Ceiling ceiling;
  std::optional<uint32_t> only_room;  // The domain that has it, if no other does.
  SharedGroup group;                  // If any, the copy must be one of its,
  DonorList to;                       // and go to one of these.
  // Set as it is offered. Otherwise a process that cannot use it might be the first to claim it, every time.
  std::set<uint32_t> domains_with_room;
};

inline constexpr Duration kBalanceRound = 1s;
inline constexpr size_t kMovesPerRound = 8;
inline constexpr double kRoundsToBalance =
    5;  // Each takes on that part of an excess. Loads are up to two old.

// A donor that is fuller than it should be.
struct Excess {
  DonorIndex donor = 0;
  double part = 0;          // Of its copies.
  Ceiling ceiling;          // For the donors that take them.
  bool costs_room = false;  // The donor is past the ceiling, which lowers that of all the others.
  bool overdue = false;     // It does, or is large, and whole groups have had their time to leave.
};

// How far moves may fill a donor for their own sake. They add nothing to the fleet, so this does not fall as
// that fills, and is never below the mean.
[[nodiscard]] Ceiling ceiling_for_moves(const FleetView& fleet);
std::vector<Excess> excesses_in(const FleetView& fleet);
// `own_copies` is how many copies this host has on each donor.
[[nodiscard]] bool repair_comes_first(const FleetView& fleet, std::span<const size_t> own_copies);
// Moves of any copies, off ailing donors and these.
std::vector<Move> plan_moves(const FleetView& fleet, std::span<const Excess> excesses,
                             std::span<const size_t> own_copies, std::mt19937_64& random);

// Room is of no use if it lies in too few domains, or makes up for donors that are past the ceiling. These
// moves spread it. There are none unless it would then hold so many more copies.
std::vector<Move> moves_to_spread_room(const FleetView& fleet, std::span<const size_t> own_copies,
                                       Ceiling ceiling, size_t copies);

}  // namespace farfence::host
