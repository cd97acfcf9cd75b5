#pragma once

#include <atomic>
#include <mutex>
#include <random>

#include "host/fleet/donor_view.h"
#include "host/fleet/extent_sums.h"
#include "host/fleet/fleet_options.h"
#include "host/fleet/group.h"
#include "host/fleet/run_room.h"
#include "host/link/outgoing.h"
#include "host/state/recorded_count.h"
#include "host/state/records.h"
#include "wire/partners.h"

namespace farfence::host {

// What a donor said in its last answer to a heartbeat, beyond what is in the view.
struct LastWord {
  uint64_t heartbeat = 0;  // Its number.
  uint64_t directory_digest = 0;
  bool lists_more = false;  // Donors, in its next answer.
  Address listens_at;       // This host may know it by an alias.
  uint64_t others_extents = 0;
  uint64_t others_thirds = 0;
  wire::Reserved others_reserved;
  wire::Reserved own_reserved;
  wire::Holders others_largest{};
  wire::Wanted others_wanted;
  wire::PartnerTags closest_partners{};
  bool repairs_due = false;
  bool others_repair = false;  // Other hosts have extents that lack two complete copies.
  uint32_t own_copies = 0;     // With those that it may have granted since.
  uint32_t others_copies = 0;
  bool keeps_ended_boots = false;
  uint64_t drains = 0;
  // These two may be by another donor's word.
  uint64_t row_version = 0;
  bool has_copies_to_move = false;  // The load in the view also falls for copies that it never granted.
};

// What the parts of the fleet share.
struct FleetState {
  FleetState(HostRecord& host_record, FleetOptions fleet_options);

  void wake() const { options.wake(); }
  [[nodiscard]] std::string_view name_of(DonorIndex donor) const { return record.donors[donor].name.view(); }
  [[nodiscard]] bool keeps_groups_together() const;
  // Whether any host has extents that lack two complete copies. Under the lock.
  [[nodiscard]] bool some_host_repairs() const;
  // By this host's runs. Under the lock.
  [[nodiscard]] wire::Reserved reserved() const;
  void update(DonorIndex donor, const DonorView& changed);
  // In case a backup was written over it. Under the lock.
  void mend_record();

  HostRecord& record;
  RecordedCount versions{record.last_version};
  RecordedCount copy_ids{record.last_copy};
  RecordedCount forks{record.last_fork};
  const FleetOptions options;
  std::atomic<uint64_t> revision = 1;
  std::atomic<int64_t> committed_extents = 0;
  std::atomic<int64_t> single_extents = 0;
  std::atomic<int64_t> unchecked_extents = 0;
  ThirdCopies thirds;
  Outgoing outgoing{options.incarnation};  // For the fleet's own thread.

  mutable std::mutex mutex;  // For the rest, and for the parts' own state.
  FleetView view = FleetView(record.donor_count);
  std::vector<LastWord> words = std::vector<LastWord>(record.donor_count);
  std::vector<std::weak_ptr<Group>> groups;   // Oldest first. Their processes own them.
  std::vector<std::weak_ptr<RunRoom>> rooms;  // Those that want a reservation.
  std::mt19937_64 random{options.random_seed};
  uint64_t last_request = options.incarnation << 32;  // Its id.
  uint64_t last_upheaval = 0;  // The last request before a donor was found to have lost something.
  Instant last_tick{};
  Instant last_departure{};  // When a donor last ceased to be up.
  Instant uneven_until{};    // Copies may still be moving back to a donor that was down.
  bool watching = false;     // Until then, partitions may still restore copies, even of a gone donor.
};

}  // namespace farfence::host
