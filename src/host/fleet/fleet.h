#pragma once

#include <set>
#include <string>

#include "host/fleet/balancer.h"
#include "host/fleet/discovery.h"
#include "host/fleet/placer.h"
#include "host/fleet/process_groups.h"
#include "host/fleet/reservations.h"
#include "host/fleet/room_claim.h"
#include "host/fleet/wants.h"

namespace farfence::host {

struct DonorReport {
  std::string name;
  uint64_t identity = 0;
  DonorView view;
  size_t copies = 0;
  Duration round_trip{};
  Instant heard{};  // When the last heartbeat that it answered left.
};

// Of one process's extents, or of a host's.
struct ExtentSums {
  ExtentSums& operator+=(const ExtentSums& more);
  bool operator==(const ExtentSums&) const = default;

  int64_t committed = 0;
  int64_t single = 0;
  int64_t unchecked = 0;
  int64_t thirds = 0;  // For the rest, see ThirdCopies.
  int64_t missing_thirds = 0;
  int64_t out_of_reach = 0;
};

// The donors as this host knows them. Each part has one job, and this carries their messages to and from the
// donors. One thread calls tick and on_reply; the rest is safe for any thread.
class Fleet {
  FleetState state_;

 public:
  Fleet(HostRecord& record, FleetOptions options) : state_(record, std::move(options)) {}

  DonorWatch watch{state_};
  RepairThrottle repairs;
  HostCopies copies{state_, watch};
  HostRoom room{state_};
  Reservations reservations{state_, room};
  Placer placer{state_, watch, copies};
  Wants wants{state_, watch};
  Balancer balancer{state_, copies, repairs};
  Discovery discovery{state_, watch, copies, room};

  [[nodiscard]] ProcessGroups groups_for(const PartitionRecord& process) { return {state_, process}; }

  // Where operators can ask this host. Donors pass it on.
  void set_own_address(Address address);
  void finish_restoring();
  // Heartbeats say from now on that the daemon is about to stop.
  void begin_leaving() { leaving_ = true; }
  // Frees copies that no partition has claimed, once it is not restoring.
  Instant tick(Sender& sender, Instant now);
  // For the answer to a trial, `now` should be when it arrived, and not when it was read.
  void on_reply(Address from, Bytes message, Instant now);

  [[nodiscard]] FleetView view() const;
  [[nodiscard]] std::vector<DonorReport> report() const;
  // Whether every donor up to health `worst` has answered since, and after freeing what it was told to.
  // Asks those that have not, so call it again until it says yes. One that is down is waited for only
  // briefly.
  [[nodiscard]] bool hear_afresh(Instant since, Health worst, Instant now,
                                 const std::set<DonorIndex>& except = {});
  // How long a call that was refused then has waited for donors. Each that leaves has its own time to return,
  // or restarts that overlap would add up to an outage.
  [[nodiscard]] Duration waited_for_donors(Instant since, Instant now) const;

  // All that a fault or a write-back asks of the fleet follows. None of it takes a lock.

  // Rises whenever the view changes in anything but load. Partitions should then be woken.
  [[nodiscard]] uint64_t revision() const { return state_.revision; }
  [[nodiscard]] const CallerId& id() const { return state_.options.id; }
  [[nodiscard]] uint64_t incarnation() const { return state_.options.incarnation; }

  // A request went unanswered, or its answer was odd. Reads avoid the donor until it answers a heartbeat.
  void suspect(DonorIndex donor) { watch.suspect(donor); }
  // The same, of a request to its bulk port. That also brings its next trial forward.
  void note_overdue(DonorIndex donor) { watch.note_overdue(donor); }
  // The same, of a write, grant or sync. One that keeps being lost counts against the donor, whatever its
  // trials say.
  void note_unanswered(DonorIndex donor, Sendings& sendings) { watch.note_unanswered(donor, sendings); }
  // It has answered a bulk read or write, so it is not mute.
  void note_work(DonorIndex donor) { watch.note_work(donor); }
  // Of equally good copies, the one with the least is read. It is 0 for a prompt donor, rises with each
  // doubling of a long round trip, and by less with suspicion. It stays below 256.
  [[nodiscard]] int reluctance_to_read(DonorIndex donor) const { return watch.reluctance_to_read(donor); }
  [[nodiscard]] Duration round_trip(DonorIndex donor) const { return watch.round_trip(donor); }
  [[nodiscard]] Duration least_round_trip(DonorIndex donor) const { return watch.least_round_trip(donor); }

  void count_committed(int64_t change) {
    state_.committed_extents += change;
    if (change < 0) state_.wake();
  }
  void count_single(int64_t change) { state_.single_extents += change; }
  void count_unchecked(int64_t change) { state_.unchecked_extents += change; }
  ThirdCopies& thirds() { return state_.thirds; }
  [[nodiscard]] ExtentSums sums() const;

  wire::Version next_version() { return state_.versions.next(); }
  [[nodiscard]] uint64_t last_fork() const { return state_.forks.last(); }
  uint64_t next_fork() { return state_.forks.next(); }

 private:
  // What this host said in its last heartbeat to a donor.
  struct Told {
    uint64_t extents = 0;
    wire::Reserved reserved;
  };

  [[nodiscard]] bool has_heard_since(Instant since, Health worst, Instant now,
                                     const std::set<DonorIndex>& except = {});
  Instant tend(DonorIndex donor, const wire::Reserved& reserved, Instant now);
  void send_heartbeat(DonorIndex donor, const wire::Reserved& reserved, uint64_t request);
  void on_heartbeat(DonorIndex asked, const wire::Header& header, wire::Reader& reader, Instant now);
  [[nodiscard]] uint32_t unsafe_extents() const;

  std::atomic<bool> leaving_ = false;
  Address own_address_;
  bool restoring_ = state_.options.restoring;
  std::vector<Told> told_;
};

}  // namespace farfence::host
