#include "host/fleet/host_room.h"

#include <algorithm>
#include <map>
#include <set>

namespace farfence::host {

Ceiling HostRoom::ceiling_for_third() const {
  const std::lock_guard lock(state_.mutex);
  FleetTable in_reach = table();
  std::erase_if(in_reach.donors, [](const FleetTable::Donor& donor) { return donor.health != Health::up; });
  const bool must_yield = state_.some_host_repairs() && Room(std::move(in_reach)).shortage_of_thirds();
  return Room(table()).ceiling(must_yield ? Claim::latency : Claim::repair);
}

Ceiling HostRoom::ceiling_if_even(Claim claim) const {
  const std::lock_guard lock(state_.mutex);
  return Room(table()).ceiling_if_even(claim);
}

// Copies that were lost with a store show in no donor's load, and those on a draining donor under no ceiling.
// So the hosts' own counts are added up. Those may be seconds old, and would refuse memory that has just been
// freed, so they count only after such a loss, and during a drain. Donors tell of a loss that was before this
// host's time.
bool HostRoom::leaves_room_for_repair(const Room& room) const {
  bool copies_are_due = state_.last_tick < repairs_due_;
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    copies_are_due |= !state_.view[donor].gone() && state_.words[donor].has_copies_to_move;
    copies_are_due |= state_.view[donor].up() && state_.words[donor].repairs_due;
  }
  return room.has_room_for_partners() && (!copies_are_due || room.excess() == 0);
}

std::optional<channel::Refusal> HostRoom::judge_reservation(size_t extents, size_t copies) const {
  std::set<uint32_t> domains;
  for (const DonorView& donor : state_.view) {
    if (donor.takes_copies()) domains.insert(donor.domain);
  }
  if (domains.size() < copies) return channel::Refusal::replicas;
  FleetTable with_it = table();
  with_it.reserve(wire::Reserved::of(extents, copies));
  const Room room(std::move(with_it));
  if (room.holds_reserved() && leaves_room_for_repair(room)) return channel::Refusal::none;
  return grows_to_hold(extents * copies) ? std::nullopt : std::optional(channel::Refusal::capacity);
}

bool HostRoom::lags_behind_reserved(Ceiling ceiling) const {
  const std::lock_guard lock(state_.mutex);
  const uint64_t most = reserved_by_others().copies();
  uint64_t unheard = 0;
  uint64_t least_room = UINT64_MAX;
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    if (!state_.view[donor].up()) continue;
    unheard = std::max(unheard, most - state_.words[donor].others_reserved.copies());
    least_room = std::min<uint64_t>(least_room, room_on(state_.view[donor], ceiling));
  }
  return unheard > least_room;
}

bool HostRoom::may_fit_later(size_t extents, size_t copies) const {
  const std::lock_guard lock(state_.mutex);
  return grows_to_hold(extents * copies);
}

bool HostRoom::grows_to_hold(size_t copies) const {
  const auto grows = [](const DonorView& donor) { return donor.takes_copies() && donor.coming_extents != 0; };
  return std::ranges::any_of(state_.view, grows) &&
         copies <= kLeastCopies * Room(table()).at_its_best().extents_admitted();
}

// The hosts' counts lag behind their grants, so the copies are counted too.
bool HostRoom::is_overcommitted() const {
  const std::lock_guard lock(state_.mutex);
  uint64_t others_copies = 0;
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    if (state_.view[donor].up()) others_copies += state_.words[donor].others_copies;
  }
  const uint64_t own_copies = kLeastCopies * state_.committed_extents + state_.thirds.wanted;
  return is_too_much(std::max(table().copies_wanted(), others_copies + own_copies));
}

bool HostRoom::is_short_by_an_outage() const {
  const std::lock_guard lock(state_.mutex);
  const auto is_away = [](const DonorView& donor) {
    return donor.up() ? donor.coming_extents != 0 : !donor.gone();
  };
  return state_.last_tick < state_.uneven_until || std::ranges::any_of(state_.view, is_away);
}

bool HostRoom::has_ended_boots() const {
  const std::lock_guard lock(state_.mutex);
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    if (state_.view[donor].up() && state_.words[donor].keeps_ended_boots) return true;
  }
  return false;
}

uint64_t HostRoom::drains_heard_from(DonorIndex donor) const {
  const std::lock_guard lock(state_.mutex);
  return state_.words[donor].drains;
}

// By the fleet as it is, or as it was before a recent loss of a store.
uint64_t HostRoom::most_extents_admitted() const {
  const uint64_t admitted = Room(table()).at_its_best().extents_admitted();
  return state_.last_tick < repairs_due_ ? std::max(admitted, admitted_before_loss_) : admitted;
}

FleetTable HostRoom::table() const {
  FleetTable table = table_of(state_.view);
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    if (!state_.view[donor].up()) continue;
    const LastWord& word = state_.words[donor];
    table.extents = std::max(table.extents, word.others_extents + word.others_reserved.extents);
    table.thirds = std::max(table.thirds, word.others_thirds + word.others_reserved.thirds);
  }
  table.reserved = reserved_by_others();
  table.reserve(state_.reserved());
  table.extents += state_.committed_extents;
  table.thirds += state_.thirds.wanted;
  return table;
}

// The most that any donor says. As room is spent, that is the oldest word, and so fits the oldest load.
wire::Reserved HostRoom::reserved_by_others() const {
  wire::Reserved most;
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    if (state_.view[donor].up()) most = most.at_least(state_.words[donor].others_reserved);
  }
  return most;
}

void HostRoom::note_loss_of_store() {
  constexpr Duration kLongestRepair = 10min;
  admitted_before_loss_ = most_extents_admitted();
  repairs_due_ = state_.last_tick + kLongestRepair;
}

}  // namespace farfence::host
