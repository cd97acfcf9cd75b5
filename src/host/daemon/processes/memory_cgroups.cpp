#include "host/daemon/processes/memory_cgroups.h"

#include <spdlog/spdlog.h>

#include "base/cgroups.h"
#include "base/units.h"
#include "host/cache/ledger/plan.h"

namespace farfence::host {
namespace {

constexpr Duration kSurveyEvery = 1s;
// A cgroup is looked at again before it could have grown to its limit, but no more often than this.
constexpr Duration kShortestLook = 50ms;
constexpr double kFastestBytesPerSecond = 2e9;
constexpr uint64_t kRoomOutOfSight = frames_in(64 << 20);

// For files, and for local memory that grows between two looks.
uint64_t margin_of(uint64_t limit_bytes) { return std::clamp<uint64_t>(limit_bytes / 8, 4 << 20, 1 << 30); }

uint64_t usable_frames(uint64_t limit_bytes) {
  return minus_or_zero(limit_bytes, margin_of(limit_bytes)) / kPageBytes;
}

uint64_t kept_for(const CacheRun::Holding& holding) { return holding.reserved + holding.headroom; }

uint64_t in_hand(const CacheRun::Holding& holding) {
  return std::max({holding.held, holding.allowance, kept_for(holding)});
}

// One bound stands for all the cgroups that are out of sight.
bool is_hidden(const MemoryBound& bound) { return bound.path.empty(); }

// Only what its user has stated is known to fit there.
Room guess_room(const CacheRun::Holding& holding) {
  return {.now = holding.limit != kUnlimited ? kUnlimited : kept_for(holding) + kRoomOutOfSight,
          .is_guess = true};
}

std::vector<MemoryBound> limited_cgroups(const std::string& membership) {
  if (is_out_of_sight(membership, "memory")) return {MemoryBound()};
  std::vector<MemoryBound> bounds = cgroup_memory_bounds(membership);
  std::erase_if(bounds, [](const MemoryBound& bound) { return bound.bytes() == UINT64_MAX; });
  return bounds;
}

std::string membership_of(int pid) { return cgroup_membership(std::to_string(pid)); }

std::map<std::filesystem::path, uint64_t> frames_by_cgroup(std::span<const PlacedReservation> reservations) {
  std::map<std::filesystem::path, uint64_t> frames;
  for (const PlacedReservation& reservation : reservations) {
    for (const MemoryBound& bound : limited_cgroups(membership_of(reservation.pid)))
      frames[bound.path] += reservation.frames;
  }
  return frames;
}

uint64_t frames_left_under(const MemoryBound& bound) {
  return minus_or_zero(usable_frames(bound.bytes()), frames_in(bound.unreclaimable_bytes()));
}

}  // namespace

void drop_reservations_beyond(uint64_t usable, std::span<CacheRun::Holding> holdings) {
  std::vector<std::reference_wrapper<CacheRun::Holding>> in_turn(holdings.begin(), holdings.end());
  std::ranges::stable_sort(in_turn, std::greater(), &CacheRun::Holding::held);
  for (CacheRun::Holding& holding : in_turn) {
    if (holding.reserved > usable) holding.reserved = 0;
    usable -= holding.reserved;
  }
  for (CacheRun::Holding& holding : in_turn) usable -= holding.headroom = std::min(holding.headroom, usable);
}

std::vector<uint64_t> divide_room(uint64_t room, std::span<const CacheRun::Holding> holdings) {
  uint64_t taken = 0;
  for (const auto& holding : holdings) taken += in_hand(holding);
  const uint64_t spare = minus_or_zero(room, taken) / holdings.size();
  // Each claims a little more than it holds, so a run that keeps growing comes to an even share.
  const uint64_t step = std::max(room / 16 / holdings.size(), kWorkingMinimum);
  const uint64_t window = window_frames(room, holdings.size());
  std::vector<uint64_t> parts = split_by_tier(room, holdings, [&](const auto& holding, Tier tier) {
    // What a job looks up beside its scan would otherwise grow, look by look, to an even share.
    const bool waits = tier == Tier::quota && holding.scanning && !holding.latency;
    // Pinned pages stay whatever their part is, so the others must make room for them.
    const uint64_t pages = holding.pins + (waits ? 0 : holding.valued);
    const uint64_t worth = worth_in(tier, pages, holding.scanning, window);
    return FrameClaim{kept_for(holding), std::min(in_hand(holding) + step, worth)};
  });
  for (size_t i = 0; i < parts.size(); ++i) {
    const uint64_t within_reach = in_hand(holdings[i]) + spare;
    parts[i] = parts[i] < in_hand(holdings[i]) + step ? std::min(parts[i], within_reach) : within_reach;
  }
  return parts;
}

Result<> check_fits_cgroups(PlacedReservation reservation, std::span<const PlacedReservation> others) {
  const std::vector<MemoryBound> bounds = limited_cgroups(membership_of(reservation.pid));
  if (bounds.empty()) return {};
  auto taken = frames_by_cgroup(others);
  for (const MemoryBound& bound : bounds) {
    if (is_hidden(bound) && !reservation.has_limit) {
      return fail(
          "the host daemon cannot see whether the reservation fits the program's cgroup; give the daemon the "
          "machine's cgroup namespace, or the run a --limit that fits");
    }
    const uint64_t beside = taken[bound.path];
    if (beside + reservation.frames <= usable_frames(bound.bytes())) continue;
    return fail(
        "the reservation does not fit the program's cgroup {}, which allows {}{}; lower it, or raise that "
        "limit",
        bound.path.string(), format_size(bound.bytes()),
        beside == 0 ? "" : fmt::format(" and has {} reserved", format_size(beside * kPageBytes)));
  }
  return {};
}

uint64_t spare_frames(PlacedReservation unfilled, std::span<const PlacedReservation> others) {
  auto taken = frames_by_cgroup(others);
  for (const MemoryBound& bound : limited_cgroups(membership_of(unfilled.pid))) {
    if (is_hidden(bound) || taken[bound.path] + unfilled.frames > frames_left_under(bound)) return 0;
  }
  return spare_host_frames();
}

uint64_t spare_host_frames() { return frames_left_under({MemoryBound::Kind::machine, "/proc/meminfo"}); }

void MemoryCgroups::take_in(const Tenant& tenant) {
  const std::lock_guard lock(mutex_);
  bool entered = false;
  for (const MemoryBound& bound : limits_of(tenant.pid)) {
    Group& group = group_of(bound);
    if (group.rooms.contains({tenant.run, std::nullopt})) continue;
    const bool is_first = tenant.run->holding().processes == 0;
    if (is_first)
      std::erase_if(group.rooms, [&](const auto& entry) { return entry.first.run.lock() == tenant.run; });
    group.rooms.try_emplace({tenant.run, is_first ? CacheRun::Part() : tenant.pid});
    group.due = {};
    entered = true;
  }
  if (!entered) return;
  arrivals_.insert(tenant.pid);
  confine_runs(clock_now());
  wake_();
}

Instant MemoryCgroups::tick(const std::function<std::vector<Tenant>()>& list_tenants, Instant now) {
  if (now >= next_survey_) {
    next_survey_ = now + kSurveyEvery;
    survey(list_tenants());
  }
  const std::lock_guard lock(mutex_);
  return std::min(confine_runs(now), next_survey_);
}

const std::vector<MemoryBound>& MemoryCgroups::limits_of(int pid) {
  const auto [entry, is_new] = limits_.try_emplace(membership_of(pid));
  if (is_new) entry->second = limited_cgroups(entry->first);
  return entry->second;
}

MemoryCgroups::Group& MemoryCgroups::group_of(const MemoryBound& bound) {
  if (is_hidden(bound) && !std::exchange(has_warned_, true)) {
    spdlog::warn(
        "a program's memory cgroup is out of sight, so its run gets at most {} of cache unless it has a "
        "--limit; give this daemon the machine's cgroup namespace and /sys/fs/cgroup",
        format_size(kRoomOutOfSight * kPageBytes));
  }
  return groups_.try_emplace(bound.path, Group{.bound = bound}).first->second;
}

// A run or a newcomer that is not listed may still be attaching, so it stays where it was admitted.
void MemoryCgroups::survey(const std::vector<Tenant>& tenants) {
  const std::lock_guard lock(mutex_);
  limits_.clear();
  std::map<std::shared_ptr<CacheRun>, std::vector<int>> runs;
  std::set<int> attaching = std::exchange(arrivals_, {});
  for (const Tenant& tenant : tenants) {
    runs[tenant.run].push_back(tenant.pid);
    attaching.erase(tenant.pid);
  }
  for (auto& [path, group] : groups_) {
    group.due = {};
    std::erase_if(group.rooms, [&](const auto& entry) {
      const auto run = entry.first.run.lock();
      return !run || (runs.contains(run) && !attaching.contains(entry.first.part.value_or(0)));
    });
  }
  for (const auto& [run, pids] : runs) {
    std::map<Group*, std::vector<int>> places;
    for (const int pid : pids) {
      for (const MemoryBound& bound : limits_of(pid)) places[&group_of(bound)].push_back(pid);
    }
    for (const auto& [group, inside] : places) {
      const bool whole = inside.size() == pids.size();
      for (const int pid : inside) group->rooms.try_emplace({run, whole ? CacheRun::Part() : pid});
    }
  }
  std::erase_if(groups_, [](const auto& entry) { return entry.second.rooms.empty(); });
}

void MemoryCgroups::divide(Group& group, Instant now) {
  std::vector<CacheRun::Holding> holdings;
  uint64_t far = 0;
  uint64_t processes = 0;
  for (const auto& [occupant, room] : group.rooms) {
    const auto run = occupant.run.lock();
    const auto& holding = holdings.emplace_back(run ? run->holding_of(occupant.part) : CacheRun::Holding());
    far += minus_or_zero(holding.held, holding.inherited);
    processes += holding.processes;
  }
  if (is_hidden(group.bound)) {
    auto holding = holdings.begin();
    for (auto& [occupant, own] : group.rooms) own = guess_room(*holding++);
    group.due = now + kSurveyEvery;
    return;
  }
  const uint64_t limit = group.bound.bytes();
  const uint64_t unused_before = *group.unused;
  const uint64_t used = group.bound.unreclaimable_bytes();
  const uint64_t local = minus_or_zero(used / kPageBytes, far);
  const uint64_t room = minus_or_zero(usable_frames(limit), local);
  // A process's outbox can fill with copies of its pages at any moment.
  processes = std::max(processes, uint64_t{1});
  const uint64_t outboxes = std::min(processes * channel::kOutboxSlots, room / 2);
  drop_reservations_beyond(usable_frames(limit), holdings);
  const std::vector<uint64_t> parts = divide_room(room - outboxes, holdings);
  // Pages that have no frame may take half of the margin too, since the only other way is to wait or be
  // killed.
  const uint64_t unfilled = sum_of(holdings, [](const auto& holding) {
    return minus_or_zero(holding.reserved + holding.inherited, holding.held);
  });
  const uint64_t unused =
      minus_or_zero(minus_or_zero(limit, used + margin_of(limit) / 2) / kPageBytes, unfilled);
  // What was taken since `used` was read must not be handed out again.
  uint64_t left = *group.unused;
  while (!group.unused->compare_exchange_weak(left, minus_or_zero(unused, unused_before - left))) continue;
  auto part = parts.begin();
  for (auto& [occupant, own] : group.rooms)
    own = {.now = *part++,
           .at_most = usable_frames(limit),
           .loose = outboxes / processes,
           .unused = group.unused};

  const double seconds =
      std::min(static_cast<double>(minus_or_zero(limit, used)) / kFastestBytesPerSecond, 1.0);
  group.due = now + std::max(kShortestLook, std::chrono::duration_cast<Duration>(seconds * 1s));
}

// Returns when the next group is due.
Instant MemoryCgroups::confine_runs(Instant now) {
  Instant due = kNever;
  Rooms before = std::exchange(confined_, {});
  for (auto& [path, group] : groups_) {
    if (now >= group.due) divide(group, now);
    due = std::min(due, group.due);
    for (const auto& [occupant, room] : group.rooms) {
      Room& least = confined_[occupant];
      least = least.within(room);
      before.try_emplace(occupant);
    }
  }
  for (const auto& [occupant, old] : before) {
    const Room room = confined_.contains(occupant) ? confined_[occupant] : Room();
    if (const auto run = occupant.run.lock(); run && room != old) run->confine(occupant.part, room);
  }
  return due;
}

}  // namespace farfence::host
