#include "host/fleet/balancer.h"

#include <algorithm>

#include "host/fleet/group_moves.h"

namespace farfence::host {
namespace {

std::set<uint32_t> domains_with_room_for(const Move& move, const FleetView& fleet) {
  std::set<uint32_t> domains;
  for (size_t index = 0; index < fleet.size(); ++index) {
    const DonorView& donor = fleet[index];
    if (index == move.from || (!move.to.empty() && std::ranges::count(move.to, index) == 0)) continue;
    if (donor.sound() && !donor.draining && has_room(donor, move.ceiling)) domains.insert(donor.domain);
  }
  return domains;
}

}  // namespace

Instant Balancer::tick(Instant now) {
  if (now < next_round_) return next_round_;
  next_round_ = now + kBalanceRound;
  moves_.clear();
  std::vector<Move> wanted = std::exchange(wanted_, {});
  std::erase_if(state_.groups, [](const std::weak_ptr<Group>& group) { return group.expired(); });
  if (!state_.watching) return next_round_;
  if (!repairs_.idle()) return next_round_;  // The last round's moves are among them.
  if (!repairs_.thirds.idle()) return next_round_;
  claimed_ = false;
  moves_ = wanted.empty() ? plan(now) : std::move(wanted);
  std::ranges::shuffle(moves_, state_.random);
  moves_.resize(std::min(moves_.size(), kMovesPerRound));
  for (Move& move : moves_) move.domains_with_room = domains_with_room_for(move, state_.view);
  if (!moves_.empty()) {
    ++round_;
    ++state_.revision;
  }
  return next_round_;
}

bool Balancer::spread_room(Ceiling ceiling, size_t copies) {
  const std::lock_guard lock(state_.mutex);
  if (state_.some_host_repairs()) return false;
  wanted_ = moves_to_spread_room(state_.view, count_own_copies(), ceiling, copies);
  return !wanted_.empty();
}

std::vector<size_t> Balancer::count_own_copies() const {
  std::vector<size_t> counts(state_.view.size());
  for (size_t donor = 0; donor < counts.size(); ++donor)
    counts[donor] = copies_.count_on(static_cast<DonorIndex>(donor));
  return counts;
}

std::vector<Move> Balancer::plan(Instant now) {
  const FleetView& fleet = state_.view;
  const std::vector<size_t> own_copies = count_own_copies();
  if (repair_comes_first(fleet, own_copies)) return {};

  std::vector<Move> moves;
  std::vector<Excess> excesses = excesses_in(fleet);
  if (state_.keeps_groups_together()) {
    std::vector<SharedGroup> movable;
    for (const std::weak_ptr<Group>& known : state_.groups) {
      if (SharedGroup group = known.lock(); group && now >= group->still_until)
        movable.push_back(std::move(group));
    }
    mark_overdue(excesses, now);
    GroupMoves groups(fleet, std::move(movable), state_.random);
    excesses = groups.relieve(std::move(excesses));
    moves = groups.gather();
  }
  std::ranges::move(plan_moves(fleet, excesses, own_copies, state_.random), std::back_inserter(moves));
  return moves;
}

// In a fleet that is filling, stale loads understate the mean. So all must have been heard again.
void Balancer::mark_overdue(std::span<Excess> excesses, Instant now) {
  const double highest_fill = highest_fill_for_groups(state_.view);
  auto known = std::exchange(too_full_since_, {});
  for (Excess& excess : excesses) {
    if (state_.view[excess.donor].fill() <= highest_fill && !excess.costs_room) continue;
    const Instant since = too_full_since_[excess.donor] = known.try_emplace(excess.donor, now).first->second;
    excess.overdue = now - since > DonorWatch::kRestWithout;
  }
}

std::vector<Move> Balancer::moves() const {
  const std::lock_guard lock(state_.mutex);
  return moves_;
}

bool Balancer::claim_move(const Move& wanted) {
  const std::lock_guard lock(state_.mutex);
  const auto move = std::ranges::find_if(
      moves_, [&](const Move& offer) { return offer.from == wanted.from && offer.group == wanted.group; });
  if (move == moves_.end()) return false;
  moves_.erase(move);
  claimed_ = true;
  return true;
}

}  // namespace farfence::host
