#include "host/paging/calls/repair_wait.h"

#include <algorithm>

#include "host/replicas/alike.h"
#include "host/replicas/commitment.h"

namespace farfence::host {

using channel::Refusal;

RepairWait::RepairWait(Replicas& replicas, Fleet& fleet, const Repair& repair, Claim claim, Instant now)
    : map_(replicas.map),
      grants_(replicas.grants),
      fleet_(fleet),
      repair_(repair),
      hopeful_at_(now),
      claim_(fleet.room, map_.tally().run_room(), claim, 0, map_.wanted()) {}

std::optional<Refusal> RepairWait::step(Instant now) {
  const std::optional<Refusal> verdict = await_copies_and_room(now);
  const bool is_in_vain = verdict.value_or(repair_.shortage()) != Refusal::none;
  return is_in_vain && do_without_thirds(now) ? std::nullopt : verdict;
}

bool RepairWait::has_enough(const ExtentMap& map, Extent extent) const {
  if (needs_thirds_ ? map.whole(extent) : map.safe(extent)) return true;
  if (!one_will_do_) return false;
  const auto any_up_is = [&](bool Copy::* state) {
    return std::ranges::any_of(
        map.copies(extent), [&](const Copy& copy) { return copy.*state && map.view()[copy.donor()].up(); });
  };
  return any_up_is(&Copy::complete) && !any_up_is(&Copy::doubted);  // An audit is worth its wait.
}

bool RepairWait::has_enough(const ExtentMap& map, std::span<const Extent> extents) const {
  Alike has(map, [&](Extent extent) { return has_enough(map, extent); });
  return map.tally().all_are_whole() || std::ranges::all_of(extents, std::ref(has));
}

bool RepairWait::do_without_thirds(Instant now) {
  if (!needs_thirds_ || room_) return false;
  claim_.resize(map_.tally().count_committed());
  needs_thirds_ = !is_child_ && !claim_.is_covered();
  claim_.resize(0);
  if (!needs_thirds_) renew_hope(now);
  return !needs_thirds_;
}

std::optional<Refusal> RepairWait::await_copies_and_room(Instant now) {
  if (room_) {
    const std::optional<Refusal> verdict = room_->step(now);
    if (!verdict) return std::nullopt;
    room_.reset();
    claim_.resize(0);
    if (verdict != Refusal::none) {
      claim_.stop_asking();
      return verdict;
    }
    renew_hope(now);
  }
  standstill_.step(now);
  standstill_.discount_pause(hopeful_at_);
  standstill_.discount_pause(stranded_.second);
  if (hasten_repair()) return Refusal::none;
  if (repair_.shortage() == Refusal::none) hopeful_at_ = now;
  const bool hopeless =
      now - hopeful_at_ > Commitment::kPatience || is_stranded(now) || standstill_.too_long();
  return hopeless ? std::optional(Refusal::replicas) : std::nullopt;
}

void RepairWait::avoid_crowded_donors(Instant now) {
  if (!has_made_room_ && !one_will_do_ && CloneRoom::is_crowded(map_, fleet_))
    make_room(CloneRoom::Margin::none, now);
}

// Other processes may take the room that is made, but not for ever.
bool RepairWait::on_refused_clones(Instant now) {
  constexpr unsigned kMostRefusals = 8;
  if (++refusals_ > kMostRefusals) return false;
  const bool lost_its_room = refusals_ > 1 && claim_.leaves_room_for_repair();
  make_room(lost_its_room ? CloneRoom::Margin::ample : CloneRoom::Margin::none, now);
  return true;
}

void RepairWait::make_room(CloneRoom::Margin margin, Instant now) {
  has_made_room_ = true;
  claim_.resize(map_.tally().count_committed());
  room_.emplace(map_, grants_, fleet_, claim_, standstill_, margin, now);
}

// Puts a few extents at a time ahead of other repairs, and returns whether all are safe.
bool RepairWait::hasten_repair() {
  constexpr size_t kHastenedAtOnce = 16;
  const auto safe = [&](Extent extent) {
    return has_enough(map_, extent) || !map_.open_extents().contains(extent);
  };
  const auto hastened = [&] {
    return std::ranges::subrange(unsafe_.begin(),
                                 unsafe_.begin() + std::min(unsafe_.size(), kHastenedAtOnce));
  };
  if (std::ranges::any_of(hastened(), [&](Extent extent) { return was_repaired(extent); })) standstill_.end();
  const auto done = std::ranges::remove_if(hastened(), safe);
  unsafe_.erase(done.begin(), done.end());
  if (unsafe_.empty() && !map_.tally().all_are_whole())
    std::ranges::remove_copy_if(map_.open_extents(), std::back_inserter(unsafe_), safe);
  were_complete_.clear();
  for (const Extent extent : hastened()) {
    map_.note_waiter(extent, Waiter::read);
    for (const Copy& copy : map_.copies(extent)) {
      if (copy.complete) were_complete_.push_back(copy.id());
    }
  }
  return unsafe_.empty();
}

// A donor's mere return makes an extent whole too, but does not show that it takes pages.
bool RepairWait::was_repaired(Extent extent) const {
  const auto is_new = [&](const Copy& copy) {
    return copy.complete && std::ranges::count(were_complete_, copy.id()) == 0;
  };
  return has_enough(map_, extent) && std::ranges::any_of(map_.copies(extent), is_new);
}

// Whether repair has long found no donor that can reach an extent's source.
bool RepairWait::is_stranded(Instant now) {
  constexpr Duration kTimeForDetours = 10s;
  const Extent extent = unsafe_.front();
  if (std::ranges::none_of(map_.copies(extent), &Copy::failed_pulls)) {
    stranded_.second = kNever;
  } else if (stranded_.first != extent || stranded_.second == kNever) {
    stranded_ = {extent, now};
  }
  return stranded_.second < now - kTimeForDetours;
}

}  // namespace farfence::host
