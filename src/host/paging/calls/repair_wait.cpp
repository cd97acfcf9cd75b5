#include "host/paging/calls/repair_wait.h"

#include <algorithm>

#include "host/replicas/commitment.h"

namespace farfence::host {

using channel::Refusal;

std::optional<Refusal> RepairWait::step(Instant now) {
  standstill_.step(now);
  if (hasten_repair()) return Refusal::none;
  if (repair_.shortage() == Refusal::none) hopeful_at_ = now;
  const bool hopeless =
      now - hopeful_at_ > Commitment::kPatience || is_stranded(now) || standstill_.too_long();
  return hopeless ? std::optional(Refusal::replicas) : std::nullopt;
}

// Puts a few extents at a time ahead of other repairs, and returns whether all are safe.
bool RepairWait::hasten_repair() {
  constexpr size_t kHastenedAtOnce = 16;
  const auto safe = [&](Extent extent) {
    return map_.whole(extent) || !map_.open_extents().contains(extent);
  };
  const auto hastened = [&] {
    return std::ranges::subrange(unsafe_.begin(),
                                 unsafe_.begin() + std::min(unsafe_.size(), kHastenedAtOnce));
  };
  if (std::ranges::any_of(hastened(), [&](Extent extent) { return was_repaired(extent); })) standstill_.end();
  const auto done = std::ranges::remove_if(hastened(), safe);
  unsafe_.erase(done.begin(), done.end());
  if (unsafe_.empty()) std::ranges::remove_copy_if(map_.open_extents(), std::back_inserter(unsafe_), safe);
  were_complete_.clear();
  for (const Extent extent : hastened()) {
    map_.note_waiter(extent, ExtentMap::Waiter::read);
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
  return map_.whole(extent) && std::ranges::any_of(map_.copies(extent), is_new);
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
