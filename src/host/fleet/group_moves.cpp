#include "host/fleet/group_moves.h"

#include <set>

namespace farfence::host {
namespace {

// A domain's part of the fleet's room. Past the first, groups are broken up to use it. They are not gathered
// out of it until it is below the second, or copies would go back and forth.
constexpr double kRoomWithoutPartner = 0.5;
constexpr double kNearlyWithoutPartner = 0.45;

void call_off_move(Group& group) {
  std::erase_if(group.holders, [](const Group::Holder& holder) { return holder.copies == 0; });
  for (Group::Holder& holder : group.holders) holder = {holder.donor, holder.copies};
}

// Only between rounds, since a copy is counted before it is granted.
void lift_first_ceilings(Group& group) {
  for (Group::Holder& holder : group.holders) {
    if (std::cmp_greater_equal(holder.copies, std::min(kMovesPerRound, group.extents / 2 + 1)))
      holder.first_ceiling.reset();
  }
}

}  // namespace

double highest_fill_for_groups(const FleetView& fleet) {
  constexpr double kMostOverMean = 1.12;
  const double mean = mean_fill(fleet);
  return mean > 0.5 ? kMostOverMean * mean : 1;
}

GroupMoves::GroupMoves(const FleetView& fleet, std::vector<SharedGroup> groups, std::mt19937_64& random)
    : fleet_(fleet),
      groups_(std::move(groups)),
      random_(random),
      ceiling_(ceiling_for_moves(fleet)),
      batch_ceiling_(Room(table_of(fleet)).ceiling(Claim::batch)) {
  std::set<uint32_t> domains;
  for (const DonorView& donor : fleet) {
    if (donor.up()) domains.insert(donor.domain);
  }
  domains_ = domains.size();
  for (const SharedGroup& group : groups_) {
    for (const Group::Holder& holder : group->holders) copies_leaving_ += holder.leaving ? holder.copies : 0;
  }
}

std::vector<Excess> GroupMoves::relieve(std::vector<Excess> excesses) {
  for (const SharedGroup& group : groups_) {
    if (group->crowds_its_donors && group->holders.size() == group->copies && copies_leaving_ == 0)
      leave_crowd(*group);
  }
  const bool wastes_room = std::ranges::any_of(std::array{ceiling_, batch_ceiling_}, [&](Ceiling ceiling) {
    const auto domain = domain_with_most_room(fleet_, ceiling);
    return domain && has_too_much_room(*domain, kRoomWithoutPartner);
  });
  std::ranges::shuffle(excesses, random_);
  std::erase_if(excesses, [&](const Excess& excess) {
    const bool some_group_fits = relieve_one(excess);
    return fleet_[excess.donor].fill() < 1 && (some_group_fits || !(wastes_room || excess.overdue));
  });
  return excesses;
}

// A large group is long on its way, and shows only by degrees in the loads that other hosts go by. So it sets
// out the more seldom. None waits beyond that while its donor costs the fleet room.
bool GroupMoves::relieve_one(const Excess& excess) {
  bool some_group_fits = false;
  for (const SharedGroup& group : groups_) {
    if (group->holders.size() != group->copies ||
        std::ranges::count(group->holders, excess.donor, &Group::Holder::donor) == 0)
      continue;
    const auto to = successor(*group, excess.donor, excess.ceiling);
    const auto size = static_cast<double>(group->extents);
    if (!to || room_on(fleet_[*to], excess.ceiling) < size / 2 ||
        fleet_[*to].fill() + size / fleet_[*to].capacity_extents >= fleet_[excess.donor].fill()) {
      continue;
    }
    some_group_fits = true;
    const double rounds = (excess.costs_room ? 0 : kRoundsToBalance) + size / kMovesPerRound;
    const double chance = excess.part / std::max(rounds, 1.0);
    if (std::cmp_less(copies_leaving_, kMovesPerRound) && std::uniform_real_distribution()(random_) < chance)
      leave(*group, excess.donor, *to, excess.ceiling);
  }
  return some_group_fits;
}

void GroupMoves::leave_crowd(Group& group) {
  group.crowds_its_donors = false;
  for (const DonorIndex from : group.preferred()) {
    if (const auto to = successor(group, from, ceiling_)) leave(group, from, *to, ceiling_);
  }
}

std::optional<DonorIndex> GroupMoves::successor(const Group& group, DonorIndex leaving, Ceiling ceiling) {
  DonorList holders;
  PlacementRequest request{.ceiling = ceiling, .sound_only = true};
  for (const Group::Holder& holder : group.holders) {
    holders.push_back(holder.donor);
    if (holder.donor != leaving && !holder.leaving)
      request.other_domains.push_back(fleet_[holder.donor].domain);
  }
  request.holders = holders;
  const auto to = place(fleet_, request, random_);
  return to && room_on(fleet_[*to], ceiling_) >= group.extents ? std::optional(*to) : std::nullopt;
}

void GroupMoves::leave(Group& group, DonorIndex from, DonorIndex to, Ceiling ceiling) {
  Group::Holder& holder = *std::ranges::find(group.holders, from, &Group::Holder::donor);
  holder.leaving = true;
  copies_leaving_ += holder.copies;
  group.holders.push_back({.donor = to, .first_ceiling = ceiling});
}

std::vector<Move> GroupMoves::gather() {
  std::vector<Move> moves;
  for (const SharedGroup& group : groups_) {
    lift_first_ceilings(*group);
    const DonorList to = donors_to_gather_on(*group);
    if (to.empty()) {
      call_off_move(*group);
      continue;
    }
    Ceiling ceiling = ceiling_;
    for (const Group::Holder& holder : group->holders) ceiling = holder.first_ceiling.value_or(ceiling);
    for (const Group::Holder& holder : group->holders) {
      if (std::ranges::count(to, holder.donor) != 0) continue;
      if (!holder.leaving && should_stay_apart(*group, holder, to)) continue;
      moves.insert(moves.end(), std::min<size_t>(holder.copies, kMovesPerRound),
                   {.from = holder.donor, .ceiling = ceiling, .group = group, .to = to});
    }
  }
  return moves;
}

// Whether gathering those copies would bring back what breaks groups up.
bool GroupMoves::should_stay_apart(const Group& group, const Group::Holder& apart,
                                   const DonorList& to) const {
  const auto would_be_too_full = [&](const Group::Holder& holder) {
    const DonorView& donor = fleet_[holder.donor];
    const double lacking = static_cast<double>(group.extents) - static_cast<double>(holder.copies);
    return std::ranges::count(to, holder.donor) != 0 && lacking > 0 &&
           donor.fill() + lacking / donor.capacity_extents > highest_fill_;
  };
  return std::ranges::any_of(group.holders, would_be_too_full) ||
         has_too_much_room(fleet_[apart.donor].domain, kNearlyWithoutPartner);
}

// None, unless enough can have all of it.
DonorList GroupMoves::donors_to_gather_on(const Group& group) const {
  DonorList chosen;
  for (const DonorIndex index : group.preferred()) {
    const DonorView& donor = fleet_[index];
    const Group::Holder& holder = *std::ranges::find(group.holders, index, &Group::Holder::donor);
    if (!donor.keeps_copies()) continue;
    if (std::cmp_less(holder.copies + room_on(donor, ceiling_), group.extents)) continue;
    if (holder.first_ceiling && !has_room(donor, *holder.first_ceiling)) continue;
    const auto shares_domain = [&](DonorIndex other) { return fleet_[other].domain == donor.domain; };
    if (std::ranges::none_of(chosen, shares_domain)) chosen.push_back(index);
    if (chosen.size() == group.copies) return chosen;
  }
  return {};
}

// Of two domains, each has a copy of every extent wherever it lies.
bool GroupMoves::has_too_much_room(uint32_t domain, double share) const {
  return domains_ > 2 && std::max(share_of_room(fleet_, ceiling_, domain),
                                  share_of_room(fleet_, batch_ceiling_, domain)) > share;
}

}  // namespace farfence::host
