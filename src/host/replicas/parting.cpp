#include "host/replicas/parting.h"

#include <algorithm>

namespace farfence::host {

using channel::Refusal;

Parting::Parting(Replicas& replicas, Fleet& fleet, std::vector<Extent> extents, Claim claim)
    : replicas_(replicas),
      map_(replicas.map),
      grants_(replicas.grants),
      fleet_(fleet),
      left_(std::move(extents)),
      claim_(fleet.room, map_.run_room(), claim, 0, map_.wanted()) {
  grants_.begin_parting();
}

std::optional<Refusal> Parting::step(Instant now) {
  constexpr size_t kAtOnce = 64;
  if (left_.empty()) return Refusal::none;
  standstill_.step(now);
  if (refused_at_ && !informed_) {
    informed_ = fleet_.hear_afresh(*refused_at_, Health::up, now) || standstill_.too_long();
    if (!informed_) return std::nullopt;
  }
  const Ceiling ceiling = claim_.ceiling();
  const size_t first = left_.size() - std::min(left_.size(), kAtOnce);
  for (size_t index = left_.size(); index-- > first;) {
    const Extent extent = left_[index];
    if (replicas_.is_shared(extent)) {  // Or it has been released.
      const std::optional<Refusal> verdict = part(extent, ceiling, now);
      if (!verdict) continue;
      if (verdict == Refusal::capacity && !informed_) {
        refused_at_ = now;
        grants_.begin_parting();
        return std::nullopt;
      }
      if (verdict != Refusal::none) return verdict;
      replicas_.record.extents[extent].shared_since = 0;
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
  if (refused == nullptr) return Refusal::none;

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
