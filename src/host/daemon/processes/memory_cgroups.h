// A far page that is resident is charged to its program's memory cgroup, and the kernel cannot reclaim it. So
// the runs in a cgroup get no more frames than its limit leaves beside everything else that it holds.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>

#include "base/memory_limit.h"
#include "host/cache/cache.h"

namespace farfence::host {

// Safe for any thread.
class MemoryCgroups {
 public:
  struct Tenant {
    int pid = 0;
    std::shared_ptr<CacheRun> run;
  };

  // `wake` asks for an early tick.
  explicit MemoryCgroups(std::function<void()> wake) : wake_(std::move(wake)) {}

  // Before a process touches far memory, or is served again after a restart.
  void take_in(const Tenant& tenant);
  // Follows limits, memberships and local memory as they change. Returns when to call again.
  Instant tick(const std::function<std::vector<Tenant>()>& list_tenants, Instant now);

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
    std::shared_ptr<std::atomic<uint64_t>> unused = std::make_shared<std::atomic<uint64_t>>();
  };

  const std::vector<MemoryBound>& limits_of(int pid);
  Group& group_of(const MemoryBound& bound);
  void survey(const std::vector<Tenant>& tenants);
  static void divide(Group& group, Instant now);
  Instant confine_runs(Instant now);

  const std::function<void()> wake_;
  std::mutex mutex_;
  std::map<std::string, std::vector<MemoryBound>> limits_;  // By membership, since the last survey.
  std::map<std::filesystem::path, Group> groups_;
  Rooms confined_;
  std::set<int> arrivals_;  // Taken in since the last survey.
  Instant next_survey_;
  bool has_warned_ = false;
};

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

// A reservation that was granted elsewhere, or under a higher limit, may not fit. Those whose runs hold most
// stand, and the others count for nothing here.
void drop_reservations_beyond(uint64_t usable, std::span<CacheRun::Holding> holdings);

// How runs divide `room`: by the same tiers as the cache. One that grows gets only frames that none of the
// others still holds.
std::vector<uint64_t> divide_room(uint64_t room, std::span<const CacheRun::Holding> holdings);

}  // namespace farfence::host
