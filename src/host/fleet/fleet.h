#pragma once

#include <memory>
#include <set>
#include <string>

#include "host/fleet/donor_view.h"
#include "host/fleet/extent_sums.h"
#include "host/fleet/fleet_options.h"
#include "host/state/records.h"

namespace farfence::host {

class Balancer;
class Discovery;
class DonorWatch;
class HostCopies;
class HostRoom;
class Placer;
class ProcessGroups;
class RepairThrottle;
class Reservations;
class Wants;
enum class Repeat : uint8_t;
struct Sendings;

struct DonorReport {
  std::string name;
  uint64_t identity = 0;
  DonorView view;
  size_t copies = 0;
  Duration round_trip{};
  Instant heard{};  // When the last heartbeat that it answered left.
};

// The donors as this host knows them. Each part has one job, and this carries their messages to and from the
// donors. One thread calls tick and on_reply; the rest is safe for any thread.
class Fleet {
  struct Parts;
  const std::unique_ptr<Parts> parts_;

 public:
  Fleet(HostRecord& record, FleetOptions options);
  ~Fleet();

  DonorWatch& watch;
  RepairThrottle& repairs;
  HostCopies& copies;
  HostRoom& room;
  Reservations& reservations;
  Placer& placer;
  Wants& wants;
  Balancer& balancer;
  Discovery& discovery;

  [[nodiscard]] ProcessGroups groups_for(const PartitionRecord& process);

  // Where operators can ask this host. Donors pass it on.
  void set_own_address(Address address);
  void finish_restoring();
  // Until then, some of the host's extents are in no count.
  [[nodiscard]] bool is_restoring() const;
  // Heartbeats say from now on that the daemon is about to stop.
  void begin_leaving();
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
  [[nodiscard]] uint64_t revision() const;
  [[nodiscard]] const CallerId& id() const;
  [[nodiscard]] uint64_t incarnation() const;

  // An answer was odd. Reads avoid the donor until it answers a heartbeat.
  void suspect(DonorIndex donor);
  // A request went unanswered. Reads avoid the donor until it has shown that it lives.
  void note_late(DonorIndex donor);
  // The same, of a request to its bulk port. That also brings its next trial forward.
  void note_overdue(DonorIndex donor);
  // The same, of a write, grant or sync. One that keeps being lost counts against the donor, whatever its
  // trials say.
  void note_unanswered(DonorIndex donor, Sendings& sendings);
  // It has answered a bulk read or write, so it is not mute.
  void note_work(DonorIndex donor);
  // It has answered a read that a thread waited for, unless the page had come already.
  void note_page(DonorIndex donor, bool was_needed);
  // The page of a service's read, which was first asked of this donor, has come.
  void time_read(DonorIndex donor, Instant asked, Instant arrived, bool asked_once);
  // When a service's read of this donor is worth a second, of another copy.
  [[nodiscard]] Duration second_read_after(DonorIndex donor) const;
  // One has taken that long. It is late only if it goes on answering none.
  void note_slow(DonorIndex donor, Instant now);
  // It has answered a service's read that was asked after then.
  [[nodiscard]] bool has_overtaken(DonorIndex donor, Instant asked) const;
  // Whether it may be asked for a page that is on its way, perhaps from another donor. A yes is counted.
  [[nodiscard]] bool may_read_again(DonorIndex donor, Repeat repeat, Instant now);
  // Of equally good copies, the one with the least is read. It is 0 for a prompt donor, rises with each
  // doubling of a long round trip, and by less with suspicion. It stays below 256.
  [[nodiscard]] int reluctance_to_read(DonorIndex donor) const;
  // Of the reads that are this donor's by lot, the part that should go to the other, since that is less busy.
  [[nodiscard]] double part_to_shed(DonorIndex donor, DonorIndex other) const;
  [[nodiscard]] Duration round_trip(DonorIndex donor) const;
  [[nodiscard]] Duration least_round_trip(DonorIndex donor) const;

  void count_committed(int64_t change);
  void count_single(int64_t change);
  void count_unchecked(int64_t change);
  ThirdCopies& thirds();
  [[nodiscard]] ExtentSums sums() const;

  wire::Version next_version();
  [[nodiscard]] uint64_t last_fork() const;
  uint64_t next_fork();
};

}  // namespace farfence::host
