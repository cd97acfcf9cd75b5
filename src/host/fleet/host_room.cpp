#include "host/fleet/host_room.h"

#include <algorithm>

namespace farfence::host {

Ceiling HostRoom::ceiling(Claim claim) const {
  const std::lock_guard lock(state_.mutex);
  return ceiling_for(state_.view, claim);
}

// Copies that were lost with a store show in no donor's load, and those on a draining donor under no ceiling.
// So the hosts' own counts are added up. Those may be seconds old, and would refuse memory that has just been
// freed, so they count only after such a loss, and during a drain.
bool HostRoom::leaves_room_for_repair(size_t extents) const {
  const std::lock_guard lock(state_.mutex);
  if (!has_room_for_partners(state_.view)) return false;
  bool copies_are_due = state_.last_tick < repairs_due_;
  for (size_t donor = 0; donor < state_.view.size(); ++donor)
    copies_are_due |= state_.view[donor].health != Health::gone && state_.words[donor].has_copies_to_move;
  return !copies_are_due || extents_of_all_hosts() + extents <= extents_within_ceiling(state_.view);
}

// The hosts' counts lag behind their grants, so the copies are counted too.
bool HostRoom::is_overcommitted() const {
  const std::lock_guard lock(state_.mutex);
  uint64_t others_copies = 0;
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    if (state_.view[donor].up()) others_copies += state_.words[donor].others_copies;
  }
  return std::max(extents_of_all_hosts(), (others_copies / 2) + state_.committed_extents) >
         most_extents_admitted();
}

bool HostRoom::has_ended_boots() const {
  const std::lock_guard lock(state_.mutex);
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    if (state_.view[donor].up() && state_.words[donor].keeps_ended_boots) return true;
  }
  return false;
}

// By the fleet as it is, or as it was before a recent loss of a store.
uint64_t HostRoom::most_extents_admitted() const {
  const uint64_t admitted = extents_within_ceiling(at_its_best(state_.view));
  return state_.last_tick < repairs_due_ ? std::max(admitted, admitted_before_loss_) : admitted;
}

uint64_t HostRoom::extents_of_all_hosts() const {
  uint64_t others = 0;
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    if (state_.view[donor].up()) others = std::max(others, state_.words[donor].others_extents);
  }
  return others + state_.committed_extents;
}

void HostRoom::note_loss_of_store() {
  constexpr Duration kLongestRepair = 10min;
  admitted_before_loss_ = most_extents_admitted();
  repairs_due_ = state_.last_tick + kLongestRepair;
}

}  // namespace farfence::host
