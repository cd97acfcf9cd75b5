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
  const Ceiling ceiling = claim_.ceiling();
  if (!std::exchange(admitted_, true) && !claim_.leaves_room_for_repair()) return Refusal::capacity;
  const size_t first = left_.size() - std::min(left_.size(), kAtOnce);
  for (size_t index = left_.size(); index-- > first;) {
    const Extent extent = left_[index];
    if (map_.shared(extent)) {  // Or it has been released.
      const std::optional<Refusal> verdict = part(extent, ceiling, now);
      if (!verdict) continue;
      if (verdict == Refusal::capacity && claim_.widen()) {
        grants_.begin_parting();
        moves_.clear();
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

  if (!map_.settled(extent)) return moves_.contains(extent) ? std::nullopt : std::optional(Refusal::capacity);
  if (++moves_[extent] > map_.wanted() ||
      grants_.add_spare_copy(extent, all_but(targets, refused->id()), ceiling, now) != Refusal::none)
    return Refusal::capacity;
  map_.set_leaving(extent, refused->id());
  map_.note_waiter(extent, ExtentMap::Waiter::read);
  return std::nullopt;
}

}  // namespace farfence::host
