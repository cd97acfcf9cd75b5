#include "host/replicas/clearing.h"

#include <algorithm>

#include "host/replicas/extent_ring.h"
#include "host/replicas/surplus.h"

namespace farfence::host {
namespace {

using wire::Need;

constexpr size_t kDeparturesAtOnce = 16;
constexpr size_t kExtentsInAStep = 1024;  // Faults wait meanwhile.
constexpr Duration kPoll = 5ms;
// A shortfall that nothing can end may last for days. So a walk that finds nothing is followed by a rest.
constexpr Duration kLeastRest = 100ms;
constexpr Duration kRestForEachExtent = 100us;

}  // namespace

Clearing::~Clearing() {
  for (const auto& [extent, departure] : departures_) wants_.end_leaving(departure.copy);
}

Instant Clearing::run(Instant now) {
  std::erase_if(departures_, [&](const auto& entry) {
    if (goes_on(entry.first, entry.second)) return false;
    wants_.end_leaving(entry.second.copy);
    return true;
  });
  const Instant next_look = departures_.empty() ? kNever : now + kLeastRest;
  if (!wants_.any_shortfall() || map_.open_extents().empty()) {
    stuck_.clear();
    return next_look;
  }
  if (std::exchange(round_, wants_.round()) != round_) {
    considered_in_vain_ = 0;
    walk_due_ = std::min(walk_due_, now + kPoll);
  }
  if (now >= walk_due_) walk_due_ = now + walk(now);
  return std::min(next_look, walk_due_);
}

Duration Clearing::walk(Instant now) {
  const Shortfalls shortfalls = wants_.shortfalls();
  if (shortfalls.excess == 0) stuck_.clear();
  if (shortfalls.donors.empty()) return kPoll;
  const auto& extents = map_.open_extents();
  for (size_t left = kExtentsInAStep; left != 0 && departures_.size() < kDeparturesAtOnce; --left) {
    last_considered_ = next_in_ring(extents, last_considered_);
    considered_in_vain_ = consider(last_considered_, shortfalls, now) ? 0 : considered_in_vain_ + 1;
    if (considered_in_vain_ < extents.size()) continue;
    considered_in_vain_ = 0;
    return departures_.empty() ? kLeastRest + kRestForEachExtent * std::ssize(extents) : kPoll;
  }
  return kPoll;
}

bool Clearing::consider(Extent extent, const Shortfalls& shortfalls, Instant now) {
  if (departures_.contains(extent)) return false;
  const Copies copies = copies_at_rest(extent);
  for (const Copy& copy : copies) {
    if (!shortfalls.donors.contains(copy.donor())) continue;
    const Copies partners = all_but(copies, copy.id());
    const auto is_beside_room = [&](const Copy& partner) {
      return shortfalls.domains_with_room.contains(map_.view()[partner.donor()].domain);
    };
    // Most extents are ruled out here, without the fleet's lock.
    const bool may_move =
        std::ranges::count_if(partners, is_beside_room) < std::ssize(shortfalls.domains_with_room);
    const bool may_yield = shortfalls.for_a_second && can_do_with(partners);
    if ((may_move || may_yield) && depart(extent, copy, partners, now)) {
      stuck_.erase(extent);
      return true;
    }
    if (shortfalls.shrinking.contains(copy.donor()) && stuck_.size() < shortfalls.excess)
      stuck_.insert(extent, Need::further, partners);
  }
  return false;
}

bool Clearing::depart(Extent extent, const Copy& copy, const Copies& partners, Instant now) {
  const std::optional<Summons> summons = wants_.summons_from(copy.donor());
  if (!summons) return false;
  const bool moves =
      grants_.place(extent, partners,
                    {.ceiling = wire::kFullCeiling, .sound_only = true, .need = summons->may_take},
                    now) == channel::Refusal::none;
  if (moves) {
    map_.agenda().set_leaving(extent, copy.id());
  } else if (!summons->for_a_second || !can_do_with(partners)) {
    return false;
  }
  wants_.begin_leaving(copy.ref, now);
  departures_[extent] = {.copy = copy.ref, .for_a_second = summons->for_a_second, .moves = moves};
  return true;
}

bool Clearing::goes_on(Extent extent, const Departure& departure) {
  const wire::CopyId id = departure.copy.id;
  if (map_.find(extent, id) == nullptr) return false;
  if (departure.moves) return map_.agenda().leaving(extent) == id;
  const Copies partners = all_but(copies_at_rest(extent), id);
  return wants_.any_shortfall() && can_do_with(partners) &&
         !give_up_third(map_, fleet_, extent, id, partners);
}

bool Clearing::can_do_with(const Copies& partners) const {
  return partners.size() >= kLeastCopies && !map_.donors().any_avoided(partners);
}

Copies Clearing::copies_at_rest(Extent extent) const {
  if (!map_.committed(extent)) return {};
  Copies copies;
  for (const Copy& copy : map_.copies(extent)) {
    const DonorView& donor = map_.view()[copy.donor()];
    if (!donor.takes_copies()) continue;
    if (!copy.complete || map_.donors().shares_domain(copy, copies)) return {};
    copies.push_back(copy);
  }
  return copies.size() >= kLeastCopies && copies.size() <= map_.wanted() ? copies : Copies();
}

bool Clearing::holds_up_a_repair(Extent extent) const {
  const auto found = departures_.find(extent);
  return found != departures_.end() && found->second.for_a_second;
}

}  // namespace farfence::host
