#include "host/replicas/clone_room.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "host/fleet/balancer.h"
#include "host/fleet/process_groups.h"
#include "host/replicas/commitment.h"

namespace farfence::host {
namespace {

using channel::Refusal;

constexpr size_t kMovesAtOnce = 16;
// Gathering the copies again would take the room away, from this fork and from the next.
constexpr Duration kTimeApart = 1h;

std::vector<DonorIndex> partners_of(std::span<const DonorIndex> donors, const Pairs& pairs) {
  std::vector<DonorIndex> partners;
  for (const auto& [one, other] : pairs) {
    if (std::ranges::count(donors, one) != 0) partners.push_back(other);
  }
  return partners;
}

Ceiling halfway_from_mean(const FleetView& fleet, Ceiling ceiling) {
  const auto mean = static_cast<uint32_t>(mean_fill(fleet) * wire::kFullCeiling);
  ceiling.millionths = std::min(ceiling.millionths, std::midpoint(mean, ceiling.millionths));
  return ceiling;
}

}  // namespace

bool CloneRoom::is_crowded(const ExtentMap& map, const Fleet& fleet) {
  const Pairs crowded = fleet.placer.crowded_pairs();
  return !crowded.empty() && std::ranges::any_of(map.tally().totals().by_donors, [&](const auto& counted) {
    const DonorSet& donors = counted.first;
    return std::ranges::find_first_of(donors, partners_of(donors, crowded)) != donors.end();
  });
}

CloneRoom::CloneRoom(ExtentMap& map, Grants& grants, Fleet& fleet, RoomClaim& claim, Standstill& standstill,
                     Margin margin, Instant now)
    : map_(map),
      grants_(grants),
      fleet_(fleet),
      claim_(claim),
      standstill_(standstill),
      margin_(margin),
      progress_at_(now),
      asked_at_(now) {}

void CloneRoom::enter(Stage stage, Instant now) {
  stage_ = stage;
  progress_at_ = asked_at_ = now;
  awaited_ = Health::up;
}

std::optional<Refusal> CloneRoom::step(Instant now) {
  const auto is_done = [&](Extent extent) { return map_.settled(extent) || !map_.committed(extent); };
  if (std::erase_if(moving_, is_done) != 0) progress_at_ = now;
  if (stage_ == Stage::moving) {
    if (now - progress_at_ >= Commitment::kPatience)
      return Refusal::none;  // A failure has overtaken the plan.
    start_moves();
    if (moving_.empty()) enter(Stage::freeing, now);
    return std::nullopt;
  }
  standstill_.step(now);
  standstill_.discount_pause(progress_at_);
  const bool patient =
      fleet_.waited_for_donors(progress_at_, now) < Commitment::kPatience && !standstill_.too_long();
  if (now < asked_at_ || (!fleet_.hear_afresh(asked_at_, awaited_, now) && patient)) return std::nullopt;
  if (stage_ == Stage::freeing) return Refusal::none;
  if (plan() || (claim_.widen() && plan())) {
    map_.groups().keep_still_until(now + kTimeApart);
    enter(Stage::moving, now);
    return std::nullopt;
  }
  if (fleet_.room.may_fit_later(map_.tally().count_committed(), map_.wanted())) {
    enter(Stage::asking, now + Commitment::kRestWhileDonorsGrow);
    standstill_.end();
    return std::nullopt;
  }
  const bool all_accounted_for =
      awaited_ == Health::down && std::ranges::none_of(fleet_.view(), &DonorView::silent);
  if (!patient || (all_accounted_for && !has_move_under_way() && !ask_others_to_move()))
    return Refusal::capacity;
  if (claim_.has_gained_room()) {
    progress_at_ = now;
    standstill_.end();
  }
  asked_at_ = all_accounted_for ? now + Commitment::kRestWhileDonorsGrow : now;
  awaited_ = Health::down;
  return std::nullopt;
}

// Its copy takes room on two donors until it ends.
bool CloneRoom::has_move_under_way() const {
  return std::ranges::any_of(map_.open_extents(), [&](Extent extent) {
    return map_.agenda().leaving(extent) != 0 && map_.copies(extent).size() > map_.wanted();
  });
}

// Forks fill their parent's donors faster than the balancer empties them, and can leave all the room in one
// domain. Half of it is then spread, if that is enough.
bool CloneRoom::ask_others_to_move() {
  // A copy moves with its clone, so each donor may be left with one place that is of no use.
  return claim_.ask_for_room(fleet_.wants, map_.view().size()) ||
         fleet_.balancer.spread_room(halfway_from_mean(fleet_.view(), ceiling_),
                                     map_.tally().count_committed() * map_.wanted());
}

bool CloneRoom::plan() {
  const Pairs crowded = fleet_.placer.crowded_pairs();
  return (margin_ == Margin::ample && plan_with(margin_, crowded)) || plan_with(Margin::none, crowded) ||
         (!crowded.empty() && plan_with(Margin::none, {}));
}

bool CloneRoom::plan_with(Margin margin, const Pairs& crowded) {
  ceiling_ = claim_.ceiling();
  std::mt19937_64 random(fleet_.next_version());
  // The loads as they would be with every clone, and one more: has_room then means room for two.
  FleetView fleet = fleet_.view();
  for (DonorView& donor : fleet) ++donor.committed_extents;
  std::map<Extent, std::vector<DonorIndex>> holders;
  for (const Extent extent : map_.open_extents()) {
    const Copies copies = map_.read_order(extent);
    if (copies.size() < map_.wanted()) continue;
    std::vector<DonorIndex>& donors = holders[extent];
    for (const Copy& copy : std::span(copies).first(map_.wanted())) {
      donors.push_back(copy.donor());
      ++fleet[copy.donor()].committed_extents;
    }
  }
  const auto is_over = [&](Ceiling level, DonorIndex donor) {
    return fleet[donor].committed_extents > extents_allowed(fleet[donor], level) + 1;
  };
  const Ceiling aim = margin == Margin::ample ? halfway_from_mean(fleet, ceiling_) : ceiling_;

  // One copy of each extent, then the next, so that an extent's moves are far apart.
  planned_.clear();
  std::map<const Group*, std::optional<DonorList>> preferences;
  for (size_t side = 0; side < map_.wanted(); ++side) {
    for (auto& [extent, donors] : holders) {
      std::vector<DonorIndex> barred = partners_of(std::span(donors).first(side), crowded);
      if (!is_over(aim, donors[side]) && std::ranges::count(barred, donors[side]) == 0) continue;
      barred.insert(barred.end(), donors.begin(), donors.end());
      const Group& group = map_.groups().of(extent);
      const bool is_first = !preferences.contains(&group);
      std::optional<DonorList>& preferred = preferences[&group];
      if (is_first) preferred = fleet_.placer.preferred_by(group);
      if (is_first && preferred && margin == Margin::ample) preferred->clear();
      PlacementRequest request{.ceiling = aim, .holders = barred, .preferred = preferred};
      request.need = claim_.need();
      for (const DonorIndex donor : donors) {
        if (donor != donors[side]) request.other_domains.push_back(fleet[donor].domain);
      }
      const auto to = place(fleet, request, random);
      if (!to) continue;
      if (preferred && std::ranges::count(*preferred, *to) == 0) preferred->push_back(*to);
      planned_.push_back({.extent = extent, .from = donors[side], .to = *to});
      fleet[std::exchange(donors[side], *to)].committed_extents -= 2;
      fleet[*to].committed_extents += 2;
    }
  }
  const auto overfull = [&](DonorIndex donor) { return is_over(ceiling_, donor); };
  return std::ranges::none_of(holders,
                              [&](const auto& held) { return std::ranges::any_of(held.second, overfull); });
}

// A move that events have overtaken is left out. The next refusal brings a new plan.
void CloneRoom::start_moves() {
  for (; !planned_.empty() && moving_.size() < kMovesAtOnce; planned_.pop_front()) {
    const auto [extent, from, to] = planned_.front();
    if (std::ranges::count(moving_, extent) != 0) return;
    if (!map_.committed(extent)) continue;
    const Copies copies = map_.copies(extent);
    const auto leaving = std::ranges::find(copies, from, &Copy::donor);
    if (map_.settled(extent) && leaving != copies.end() &&
        std::ranges::count(copies, to, &Copy::donor) == 0) {
      map_.agenda().set_leaving(extent, leaving->id());
      grants_.add_copy_on(extent, to, ceiling_);
    }
    map_.note_waiter(extent, Waiter::read);
    moving_.push_back(extent);
  }
}

}  // namespace farfence::host
