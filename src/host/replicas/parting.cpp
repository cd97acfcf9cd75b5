#include "host/replicas/parting.h"

#include <algorithm>

namespace farfence::host {

using channel::Refusal;

Parting::Parting(ExtentMap& map, Grants& grants, Fleet& fleet, std::span<const Extent> extents, size_t cost,
                 Claim claim)
    : map_(map),
      grants_(grants),
      fleet_(fleet),
      claim_(fleet.room, map.run_room(), claim, cost, map.wanted()),
      admitted_(cost == 0) {
  std::ranges::copy_if(extents, std::back_inserter(left_), [&](Extent extent) { return map.shared(extent); });
  if (!left_.empty()) grants.begin_parting();
}

std::optional<Refusal> Parting::step(absl::FunctionRef<void(Extent)> on_parted, Instant now) {
  constexpr size_t kAtOnce = 64;
  if (left_.empty()) return Refusal::none;
  standstill_.step(now);
  if (refused_at_ && !informed_) {
    informed_ = fleet_.hear_afresh(*refused_at_, Health::up, now) || standstill_.too_long();
    if (!informed_) return std::nullopt;
  }
  const Ceiling ceiling = claim_.ceiling();
  if (!std::exchange(admitted_, true) && !claim_.leaves_room_for_repair()) return Refusal::capacity;
  const size_t first = left_.size() - std::min(left_.size(), kAtOnce);
  for (size_t index = left_.size(); index-- > first;) {
    const Extent extent = left_[index];
    if (map_.shared(extent)) {  // Or it has been released.
      const std::optional<Refusal> verdict = part(extent, ceiling, now);
      if (!verdict) continue;
      if (verdict == Refusal::capacity && (!informed_ || claim_.widen())) {
        refused_at_ = now;
        grants_.begin_parting();
        return std::nullopt;
      }
      if (verdict != Refusal::none) return verdict;
      on_parted(extent);
    }
    left_.erase(left_.begin() + static_cast<ptrdiff_t>(index));
    standstill_.end();
  }
  if (left_.empty()) return Refusal::none;
  return standstill_.too_long() ? std::optional(Refusal::replicas) : std::nullopt;
}

std::optional<Refusal> Parting::part(Extent extent, Ceiling ceiling, Instant now) {
  const Copies targets = map_.write_targets(extent);
  bool answered = !targets.empty();
  const Copy* refused = nullptr;
  for (const Copy& copy : targets) {
    const std::optional<bool> has_room = grants_.part(extent, copy, ceiling);
    answered &= has_room.has_value();
    if (has_room == false) refused = &copy;
  }
  if (targets.empty() || map_.any_avoided(targets)) map_.note_waiter(extent, ExtentMap::Waiter::write);
  if (!answered) return std::nullopt;
  if (refused == nullptr) {
    // Any other copy gets its room from the sync that it then needs.
    for (const Copy& copy : map_.copies(extent)) {
      if (std::ranges::count(targets, copy.id(), &Copy::id) == 0) map_.set_complete(extent, copy.id(), false);
    }
    return Refusal::none;
  }

  // It moves once any other move or repair has ended. A donor that refuses it counts as full, so the next
  // move goes to another.
  const Copies partners = all_but(targets, refused->id());
  if (map_.settled(extent)) {
    if (grants_.add_spare_copy(extent, partners, ceiling, now) != Refusal::none) return Refusal::capacity;
    map_.set_leaving(extent, refused->id());
  } else if (!map_.whole(extent) && !has_room_beside(partners, ceiling)) {
    return Refusal::capacity;
  }
  map_.note_waiter(extent, ExtentMap::Waiter::read);
  return std::nullopt;
}

// For all the copies that they lack.
bool Parting::has_room_beside(Copies partners, Ceiling ceiling) const {
  const FleetView fleet = fleet_.view();  // The map's own has old loads.
  for (size_t donor = 0; donor < map_.view().size(); ++donor) {
    const Copy copy{.ref = {.donor = static_cast<DonorIndex>(donor)}};
    if (fleet[donor].sound() && !fleet[donor].draining && has_room(fleet[donor], ceiling) &&
        !map_.shares_domain(copy, partners))
      partners.push_back(copy);
  }
  return map_.domains_of(partners) >= map_.wanted();
}

}  // namespace farfence::host
