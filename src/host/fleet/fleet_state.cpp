#include "host/fleet/fleet_state.h"

#include <spdlog/spdlog.h>

#include "base/result.h"

namespace farfence::host {

FleetState::FleetState(HostRecord& host_record, FleetOptions fleet_options)
    : record(host_record), options(std::move(fleet_options)) {}

bool FleetState::keeps_groups_together() const {
  return view.size() - std::ranges::count_if(view, &DonorView::gone) > options.scatters_up_to;
}

bool FleetState::some_host_repairs() const {
  for (size_t donor = 0; donor < view.size(); ++donor) {
    if (view[donor].up() && words[donor].others_repair) return true;
  }
  return single_extents != 0;
}

wire::Reserved FleetState::reserved() const {
  wire::Reserved total;
  for (const std::weak_ptr<RunRoom>& known : rooms) {
    if (const SharedRoom room = known.lock())
      total += wire::Reserved::of(room->unused_of(room->announced), room->copies);
  }
  return total;
}

void FleetState::mend_record() {
  const bool overwritten_by_backup_that_lacks_donors = record.donor_count < view.size();
  FARFENCE_CHECK(!overwritten_by_backup_that_lacks_donors);
  for (RecordedCount* count : {&versions, &copy_ids, &forks}) count->mend_record();
}

void FleetState::update(DonorIndex donor, const DonorView& changed) {
  if (changed == view[donor]) return;
  if (changed.health != view[donor].health && record.donors[donor].identity != 0) {
    constexpr std::array kWords{"up", "silent", "down", "gone"};
    spdlog::info("donor {} is {}", name_of(donor), kWords[static_cast<size_t>(changed.health)]);
  }
  if (changed.generation != view[donor].generation || changed.gone()) last_upheaval = last_request;
  // A donor that is out of reach may answer at an address that it had before.
  if (changed.health == Health::down) {
    for (LastWord& word : words) word.directory_digest = 0;
  }
  if (view[donor].up() && !changed.up()) last_departure = last_tick;
  if (view[donor].health == Health::down && changed.up()) uneven_until = last_tick + 10s;
  view[donor] = changed;
  ++revision;
}

}  // namespace farfence::host
