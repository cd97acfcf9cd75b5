#include "host/fleet/balance.h"

#include <algorithm>
#include <map>

namespace farfence::host {
namespace {

// A smaller gap between two donors is not worth a move.
constexpr double kGapOfMean = 0.08;
constexpr double kGapExtents = 3;

// Donors that can take one another's copies.
struct Pool {
  double committed = 0;
  double capacity = 0;
  std::vector<const DonorView*> donors;

  void add(const DonorView& donor) {
    committed += donor.committed_extents;
    capacity += donor.capacity_extents;
    donors.push_back(&donor);
  }
  [[nodiscard]] bool has_room_under(Ceiling ceiling) const {
    return std::ranges::any_of(donors, [&](const DonorView* donor) { return has_room(*donor, ceiling); });
  }
};

// A late donor does too, or a passing doubt would shift the mean and start moves among the others.
bool takes_part(const DonorView& donor) { return donor.keeps_copies() && donor.capacity_extents != 0; }

}  // namespace

Ceiling ceiling_for_moves(const FleetView& fleet) {
  const Ceiling even = Room(table_of(fleet)).ceiling_if_even(Claim::latency);
  const auto mean = static_cast<uint32_t>(std::min(mean_fill(fleet), 1.0) * wire::kFullCeiling);
  return mean > even.millionths ? mean : even;
}

std::vector<Excess> excesses_in(const FleetView& fleet) {
  Pool all;
  std::map<uint32_t, Pool> domains;
  for (const DonorView& donor : fleet) {
    if (!takes_part(donor)) continue;
    all.add(donor);
    domains[donor.domain].add(donor);
  }

  const uint32_t safe = Room(table_of(fleet)).ceiling_if_even(Claim::latency).millionths;
  std::vector<Excess> excesses;
  for (size_t index = 0; index < fleet.size(); ++index) {
    const DonorView& donor = fleet[index];
    if (!takes_part(donor)) continue;
    // With two domains, every extent has a copy in each.
    const Pool& pool = domains.size() > 2 ? all : domains[donor.domain];
    const double mean = pool.committed / pool.capacity;
    if (donor.fill() <= mean) continue;
    const double gap = std::max(kGapOfMean * mean, kGapExtents / donor.capacity_extents);
    auto ceiling = static_cast<uint32_t>(std::clamp(donor.fill() - gap, 0.0, mean) * wire::kFullCeiling);
    const bool costs_room = donor.committed_extents > extents_allowed(donor, safe);
    if (costs_room && !pool.has_room_under(ceiling)) ceiling = safe;
    if (pool.has_room_under(ceiling))
      excesses.push_back({static_cast<DonorIndex>(index), 1 - mean / donor.fill(), ceiling, costs_room});
  }
  return excesses;
}

bool repair_comes_first(const FleetView& fleet, std::span<const size_t> own_copies) {
  for (size_t index = 0; index < fleet.size(); ++index) {
    if ((!fleet[index].up() || fleet[index].ailment == Ailment::mute) && own_copies[index] != 0) return true;
  }
  return false;
}

std::vector<Move> plan_moves(const FleetView& fleet, std::span<const Excess> excesses,
                             std::span<const size_t> own_copies, std::mt19937_64& random) {
  std::vector<Move> moves;
  for (size_t index = 0; index < fleet.size(); ++index) {
    if (!fleet[index].ailing() || own_copies[index] == 0) continue;
    // It would be a poor source for a repair.
    moves.insert(moves.end(), kMovesPerRound, {static_cast<DonorIndex>(index), ceiling_for_moves(fleet)});
  }
  for (const Excess& excess : excesses) {
    const double share = excess.part * static_cast<double>(own_copies[excess.donor]) / kRoundsToBalance;
    const auto count = static_cast<size_t>(share + std::uniform_real_distribution()(random));
    moves.insert(moves.end(), std::min(count, kMovesPerRound), {excess.donor, excess.ceiling});
  }
  return moves;
}

std::vector<Move> moves_to_spread_room(const FleetView& fleet, std::span<const size_t> own_copies,
                                       Ceiling ceiling, size_t copies) {
  const std::optional<uint32_t> roomiest = domain_with_most_room(fleet, ceiling);
  std::vector<Move> moves;
  int64_t room = 0;
  for (size_t index = 0; index < fleet.size(); ++index) {
    if (!takes_part(fleet[index])) continue;
    const int64_t excess = int64_t{fleet[index].committed_extents} - extents_allowed(fleet[index], ceiling);
    room -= excess;
    if (excess < 0) continue;
    moves.insert(moves.end(), std::min(std::clamp<size_t>(excess, 1, kMovesPerRound), own_copies[index]),
                 {static_cast<DonorIndex>(index), ceiling, roomiest});
  }
  if (std::cmp_less(room, copies)) moves.clear();
  return moves;
}

}  // namespace farfence::host
