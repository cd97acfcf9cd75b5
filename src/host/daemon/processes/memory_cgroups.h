// A far page that is resident is charged to its program's memory cgroup, and the kernel cannot reclaim it. So
// the runs in a cgroup get no more frames than its limit leaves beside everything else that it holds.
//
// Each cgroup has one account, on which the ledger draws for every grant. This class finds the cgroups, looks
// at them, and settles their accounts. cgroup_plan.h has the sums.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>

#include "base/memory_limit.h"
#include "host/cache/cache.h"
#include "host/daemon/processes/cgroup_plan.h"

namespace farfence::host {

// Safe for any thread.
class MemoryCgroups {
 public:
  struct Tenant {
    int pid = 0;
    std::shared_ptr<CacheRun> run;
    uint64_t committed = 0;  // The pages of its run's far memory. Only `tick` needs it.
  };

  // `wake` asks for an early tick.
  explicit MemoryCgroups(std::function<void()> wake) : wake_(std::move(wake)) {}

  // Before a process touches far memory, or is served again after a restart.
  void take_in(const Tenant& tenant);
  // Blocks until its neighbours have left the memory for its run's new reservation. Fails if they do not.
  Result<> await_room(const Tenant& tenant);
  // The reservations that some runs are to have, with eviction's slack.
  using Proposal = std::map<std::shared_ptr<CacheRun>, uint64_t>;
  // Fails if one that is raised would not be kept, beside its cgroups' local memory as that is now.
  Result<> check(const Proposal& proposal);
  // A process that brings pages in must not go unseen in a cgroup that it has entered. Never waits.
  void note_growth(int pid);
  // Follows limits, memberships and local memory as they change, once every process has been taken over.
  // Returns when to call again.
  Instant tick(const std::function<std::vector<Tenant>()>& list_tenants, Instant now);
  // How often it has read all of those afresh. Never waits.
  [[nodiscard]] uint64_t surveys() const { return surveys_; }

 private:
  // A run that is wholly in a cgroup, or one process of a run that is not.
  struct Occupant {
    std::weak_ptr<CacheRun> run;
    CacheRun::Part part;

    bool operator<(const Occupant& other) const {
      return run.owner_before(other.run) || (!other.run.owner_before(run) && part < other.part);
    }
  };
  using Rooms = std::map<Occupant, Room>;

  // A cgroup that has a limit.
  struct Group {
    MemoryBound bound;
    Rooms rooms;
    Instant due;
    std::shared_ptr<CgroupAccount> account = std::make_shared<CgroupAccount>();
    // As in its last plan.
    std::map<std::weak_ptr<CacheRun>, uint64_t, std::owner_less<>> kept;
    uint64_t local = 0;
    uint64_t awaited = 0;
    Instant awaited_since = kNever;
  };

  // What keeps a reservation from being whole.
  struct Obstacle {
    uint64_t frames = 0;
    std::string reason;
  };

  std::optional<Obstacle> obstacle_to(const std::shared_ptr<CacheRun>& run);
  const std::vector<MemoryBound>& limits_of(int pid);
  Group& group_of(const MemoryBound& bound);
  void survey(const std::vector<Tenant>& tenants);
  bool has_any_growing_moved();
  [[nodiscard]] CgroupLook read_look(const Group& group) const;
  void look_at(Group& group, Instant now) const;
  void confine_runs(Instant now);

  const std::function<void()> wake_;
  std::atomic<uint64_t> surveys_ = 0;
  std::mutex growing_mutex_;  // Faults take this one.
  std::set<int> growing_;     // Since the last tick.

  std::mutex mutex_;
  std::map<int, std::string> memberships_;                  // By pid, as last read.
  std::map<std::string, std::vector<MemoryBound>> limits_;  // By membership, since the last survey.
  std::map<std::filesystem::path, Group> groups_;
  std::map<std::weak_ptr<CacheRun>, uint64_t, std::owner_less<>> committed_;  // At the last survey.
  Rooms confined_;
  std::set<int> arrivals_;  // Taken in since the last survey.
  Instant next_survey_;
  Instant next_look_;
  bool restoring_ = true;  // Until the first tick.
  bool has_warned_ = false;
};

// Or has ended. Version 1 shows such a process in the top cgroup, wherever it was.
bool is_ending(int pid);

// A reservation, with eviction's slack, and the process whose cgroups are charged for it.
struct PlacedReservation {
  int pid = 0;
  uint64_t frames = 0;
  bool has_limit = false;  // By which its user vouches for a cgroup that is out of sight.
};

// Fails if one of its cgroups could not hold it beside the others that are there.
Result<> check_fits_cgroups(PlacedReservation reservation, std::span<const PlacedReservation> others);

// How many more frames the machine could fill now. None if one of the reservation's cgroups could not take it
// and the others that are there. Here each has only the frames that it has yet to fill.
uint64_t spare_frames(PlacedReservation unfilled, std::span<const PlacedReservation> others);
// The same, whatever the cgroups.
uint64_t spare_host_frames();

}  // namespace farfence::host
