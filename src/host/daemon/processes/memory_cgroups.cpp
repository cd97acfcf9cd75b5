#include "host/daemon/processes/memory_cgroups.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "base/cgroups.h"
#include "base/proc_files.h"
#include "base/units.h"
#include "host/cache/ledger/books.h"

namespace farfence::host {
namespace {

constexpr Duration kSurveyEvery = 1s;
// A cgroup is looked at again before it could have grown to its limit, but no more often than this.
constexpr Duration kShortestLook = 50ms;
constexpr double kFastestBytesPerSecond = 2e9;
// For neighbours to make room for a reservation.
constexpr Duration kCgroupPatience = 2s;
constexpr uint64_t kRoomOutOfSight = frames_in(64 << 20);
constexpr const char* kJustStarting = "the host daemon is just starting; try again";

// One bound stands for all the cgroups that are out of sight.
bool is_hidden(const MemoryBound& bound) { return bound.path.empty(); }

// Only what its user has stated is known to fit there.
Room guess_room(const CacheRun::Holding& holding) {
  const uint64_t room =
      holding.limit != kUnlimited ? kUnlimited : holding.reserved + holding.headroom + kRoomOutOfSight;
  return {.now = room, .fair_share = room, .is_guess = true};
}

// A program may see cgroups that the daemon cannot. There may be more above those.
std::vector<MemoryBound> limited_cgroups(int pid, const std::string& membership) {
  const bool in_sight = !is_out_of_sight(membership, "memory");
  std::vector<MemoryBound> bounds =
      in_sight ? cgroup_memory_bounds(membership) : memory_bounds_seen_by(std::to_string(pid));
  std::erase_if(bounds, [](const MemoryBound& bound) { return bound.bytes() == UINT64_MAX; });
  if (!in_sight) bounds.emplace_back();
  return bounds;
}

bool is_living_thread(const std::filesystem::path& thread) {
  constexpr int kFieldsBeforeFlags = 6;  // After the name.
  constexpr uint64_t kExiting = 4;       // PF_EXITING
  const std::string stat = text_in(thread / "stat");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  for (int field = 0; field < kFieldsBeforeFlags; ++field) fields >> skipped;
  uint64_t flags = 0;
  return fields >> flags && (flags & kExiting) == 0;
}

// Empty if it is ending. That is asked only after a change, since the answer waits for an exec that is stuck.
std::string membership_of(int pid, std::string_view before) {
  const std::string membership = cgroup_membership(std::to_string(pid));
  return membership != before && is_ending(pid) ? "" : membership;
}

std::vector<MemoryBound> limited_cgroups(int pid) {
  return limited_cgroups(pid, cgroup_membership(std::to_string(pid)));
}

std::map<std::filesystem::path, uint64_t> frames_by_cgroup(std::span<const PlacedReservation> reservations) {
  std::map<std::filesystem::path, uint64_t> frames;
  for (const PlacedReservation& reservation : reservations) {
    for (const MemoryBound& bound : limited_cgroups(reservation.pid))
      frames[bound.path] += reservation.frames;
  }
  return frames;
}

uint64_t frames_left_under(const MemoryBound& bound) {
  return minus_or_zero(usable_frames(bound.bytes() / kPageBytes), frames_in(bound.unreclaimable_bytes()));
}

std::string does_not_fit(const MemoryBound& bound, uint64_t local_frames) {
  return fmt::format(
      "the reservation does not fit the program's cgroup {} beside its {} of local memory; lower it, or "
      "raise that cgroup's limit",
      bound.name(), format_size(local_frames * kPageBytes));
}

}  // namespace

bool is_ending(int pid) {
  std::error_code gone;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), gone), end;
       thread != end; thread.increment(gone)) {
    if (is_living_thread(*thread)) return false;
  }
  return true;
}

Result<> check_fits_cgroups(PlacedReservation reservation, std::span<const PlacedReservation> others) {
  const std::vector<MemoryBound> bounds = limited_cgroups(reservation.pid);
  if (bounds.empty()) return {};
  auto taken = frames_by_cgroup(others);
  for (const MemoryBound& bound : bounds) {
    if (is_hidden(bound) && !reservation.has_limit) {
      return fail(
          "the host daemon cannot see whether the reservation fits the program's cgroup; give the daemon the "
          "machine's cgroup namespace, or the run a --limit that fits");
    }
    const uint64_t beside = taken[bound.path];
    if (beside + reservation.frames <= usable_frames(bound.bytes() / kPageBytes)) continue;
    return fail(
        "the reservation does not fit the program's cgroup {}, which allows {}{}; lower it, or raise that "
        "limit",
        bound.name(), format_size(bound.bytes()),
        beside == 0 ? "" : fmt::format(" and has {} reserved", format_size(beside * kPageBytes)));
  }
  return {};
}

uint64_t spare_frames(PlacedReservation unfilled, std::span<const PlacedReservation> others) {
  auto taken = frames_by_cgroup(others);
  for (const MemoryBound& bound : limited_cgroups(unfilled.pid)) {
    if (is_hidden(bound) || taken[bound.path] + unfilled.frames > frames_left_under(bound)) return 0;
  }
  return spare_host_frames();
}

uint64_t spare_host_frames() { return frames_left_under({MemoryBound::Kind::machine, "/proc/meminfo"}); }

void MemoryCgroups::take_in(const Tenant& tenant) {
  const std::lock_guard lock(mutex_);
  const std::vector<MemoryBound>& bounds = limits_of(tenant.pid);
  if (bounds.empty()) return;
  for (const MemoryBound& bound : bounds) {
    Group& group = group_of(bound);
    group.due = {};
    if (group.rooms.contains({tenant.run, std::nullopt})) continue;
    const bool is_first = tenant.run->holding().processes == 0;
    if (is_first)
      std::erase_if(group.rooms, [&](const auto& entry) { return entry.first.run.lock() == tenant.run; });
    group.rooms.try_emplace({tenant.run, is_first ? CacheRun::Part() : tenant.pid});
    arrivals_.insert(tenant.pid);
  }
  confine_runs(clock_now());
  wake_();
}

// Local memory is awaited too, since it may be that of a process that is ending. The wait is counted in
// steps, so a pause of the daemon uses none of it up.
Result<> MemoryCgroups::await_room(const Tenant& tenant) {
  constexpr Duration kStep = 5ms;
  uint64_t least = kUnlimited;
  for (Duration left = kCgroupPatience;; left -= kStep, std::this_thread::sleep_for(kStep)) {
    take_in(tenant);
    const std::optional<Obstacle> obstacle = obstacle_to(tenant.run);
    if (!obstacle) return {};
    if (obstacle->frames < least) left = kCgroupPatience;
    least = std::min(least, obstacle->frames);
    if (left <= 0s) return tl::unexpected(obstacle->reason);
  }
}

std::optional<MemoryCgroups::Obstacle> MemoryCgroups::obstacle_to(const std::shared_ptr<CacheRun>& run) {
  const std::lock_guard lock(mutex_);
  const auto is_of_run = [&](const auto& entry) { return entry.first.run.lock() == run; };
  for (auto& [path, group] : groups_) {
    if (std::ranges::none_of(group.rooms, is_of_run)) continue;
    if (restoring_) return Obstacle{kUnlimited, kJustStarting};
    group.due = {};
    confine_runs(clock_now());
    if (group.kept.contains(run) && group.awaited != 0) {
      return Obstacle{group.awaited,
                      fmt::format("cannot reserve that much in the program's cgroup {}: {} of it is held by "
                                  "processes that are stopped or whose pages cannot leave",
                                  group.bound.name(), format_size(group.awaited * kPageBytes))};
    }
    if (std::ranges::any_of(group.rooms,
                            [&](const auto& one) { return one.second.is_short && is_of_run(one); })) {
      return Obstacle{group.local, does_not_fit(group.bound, group.local)};
    }
  }
  return std::nullopt;
}

Result<> MemoryCgroups::check(const Proposal& proposal) {
  const std::lock_guard lock(mutex_);
  for (const auto& [path, group] : groups_) {
    if (is_hidden(group.bound)) continue;
    CgroupLook look = read_look(group);
    std::vector<size_t> raised;
    for (size_t i = 0; const auto& [occupant, room] : group.rooms) {
      const auto run = occupant.run.lock();
      if (proposal.contains(run) && (!occupant.part || occupant.part == run->ownership().owner)) {
        CacheRun::Holding& holding = look.holdings[i];
        holding.reserved = proposal.at(run);
        if (holding.reserved > with_slack(holding.promised)) raised.push_back(i);
      }
      ++i;
    }
    if (!raised.empty() && restoring_) return fail("{}", kJustStarting);
    const CgroupPlan plan = plan_cgroup(std::move(look));
    if (std::ranges::any_of(raised, [&](size_t i) { return plan.rooms[i].is_short; }))
      return fail("{}", does_not_fit(group.bound, plan.local));
  }
  return {};
}

void MemoryCgroups::note_growth(int pid) {
  std::unique_lock lock(growing_mutex_);
  const bool is_first = growing_.empty();
  growing_.insert(pid);
  lock.unlock();
  if (is_first) wake_();
}

Instant MemoryCgroups::tick(const std::function<std::vector<Tenant>()>& list_tenants, Instant now) {
  if (has_any_growing_moved() || now >= next_survey_) {
    next_survey_ = now + kSurveyEvery;
    survey(list_tenants());
    ++surveys_;
  }
  const std::lock_guard lock(mutex_);
  if (now >= next_look_) confine_runs(now);
  return std::min(next_look_, next_survey_);
}

bool MemoryCgroups::has_any_growing_moved() {
  std::unique_lock growing_lock(growing_mutex_);
  const std::set<int> growing = std::exchange(growing_, {});
  growing_lock.unlock();
  return std::ranges::any_of(growing, [&](int pid) {
    const std::string membership = cgroup_membership(std::to_string(pid));
    const std::lock_guard lock(mutex_);
    const auto known = memberships_.find(pid);
    return known != memberships_.end() && known->second != membership;
  });
}

const std::vector<MemoryBound>& MemoryCgroups::limits_of(int pid) {
  std::string& membership = memberships_[pid];
  const auto [entry, is_new] = limits_.try_emplace(membership = membership_of(pid, membership));
  const bool is_blind = !entry->second.empty() && is_hidden(entry->second.front());  // This one may see more.
  if (is_new || is_blind) entry->second = limited_cgroups(pid, entry->first);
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

// A run or a newcomer that is not listed may still be attaching, so it stays where it was admitted. A
// process that is ending has not left its run's cgroups.
void MemoryCgroups::survey(const std::vector<Tenant>& tenants) {
  const std::lock_guard lock(mutex_);
  restoring_ = false;
  next_look_ = {};
  limits_.clear();
  committed_.clear();
  std::erase_if(memberships_, [](const auto& entry) { return kill(entry.first, 0) != 0 && errno == ESRCH; });
  struct Whereabouts {
    size_t processes = 0;
    std::map<Group*, std::vector<int>> pids;
  };
  std::map<std::shared_ptr<CacheRun>, Whereabouts> runs;
  std::set<int> attaching = std::exchange(arrivals_, {});
  for (const Tenant& tenant : tenants) {
    attaching.erase(tenant.pid);
    committed_[tenant.run] = tenant.committed;
    const std::vector<MemoryBound>& bounds = limits_of(tenant.pid);
    if (memberships_[tenant.pid].empty()) continue;
    Whereabouts& found = runs[tenant.run];
    ++found.processes;
    for (const MemoryBound& bound : bounds) found.pids[&group_of(bound)].push_back(tenant.pid);
  }
  for (auto& [path, group] : groups_) {
    group.due = {};
    std::erase_if(group.rooms, [&](const auto& entry) {
      const auto run = entry.first.run.lock();
      return !run || (runs.contains(run) && !attaching.contains(entry.first.part.value_or(0)));
    });
  }
  for (const auto& [run, found] : runs) {
    for (const auto& [group, inside] : found.pids) {
      const bool whole = inside.size() == found.processes;
      for (const int pid : inside) group->rooms.try_emplace({run, whole ? CacheRun::Part() : pid});
    }
  }
  std::erase_if(groups_, [](const auto& entry) { return entry.second.rooms.empty(); });
}

CgroupLook MemoryCgroups::read_look(const Group& group) const {
  CgroupLook look;
  for (const auto& [occupant, room] : group.rooms) {
    const auto run = occupant.run.lock();
    look.holdings.push_back(run ? run->holding_of(occupant.part) : CacheRun::Holding());
    look.kept_before.push_back(group.kept.contains(occupant.run) ? group.kept.at(occupant.run) : 0);
    look.committed.push_back(committed_.contains(occupant.run) ? committed_.at(occupant.run) : 0);
  }
  if (is_hidden(group.bound)) return look;
  look.used = group.bound.unreclaimable_bytes() / kPageBytes;
  look.limit = group.bound.bytes() / kPageBytes;
  return look;
}

void MemoryCgroups::look_at(Group& group, Instant now) const {
  const CgroupAccount::Frames drawn_before = group.account->drawn();
  const CgroupLook look = read_look(group);
  group.kept.clear();
  if (is_hidden(group.bound)) {
    auto holding = look.holdings.begin();
    for (auto& [occupant, room] : group.rooms) room = guess_room(*holding++);
    group.due = now + kSurveyEvery;
    return;
  }
  CgroupLook planned = look;
  for (CacheRun::Holding& holding : planned.holdings) {
    // Until it is taken over, its pages pass for local memory, and must not count twice.
    if (restoring_ && holding.processes == 0) holding.reserved = 0;
  }
  const CgroupPlan plan = plan_cgroup(std::move(planned));
  group.account->settle(drawn_before, plan.left);
  group.local = plan.local;
  group.awaited = plan.awaited;
  group.awaited_since = plan.awaited == 0 ? kNever : std::min(group.awaited_since, now);

  for (size_t i = 0; auto& [occupant, room] : group.rooms) {
    const CacheRun::Holding& holding = look.holdings[i];
    room = plan.rooms[i++];
    // It evicts nothing below its reservation, so it must not wait for ever for frames that do not come.
    if (const uint64_t reach = holding.allowance + plan.left.all;
        reach < room.reserved && group.awaited_since < now - kCgroupPatience) {
      room.now = reach;
      room.is_short = true;
    }
    // The pages of processes that have yet to be taken over pass for local memory. So only the account holds.
    if (restoring_) {
      room = {.loose = room.loose};
      if (holding.reserved != 0) group.kept[occupant.run] = kUnlimited;  // The last daemon may have kept it.
    } else if (room.reserved != 0) {
      group.kept[occupant.run] += room.reserved;
    }
    room.accounts = {group.account};
  }

  const auto free_bytes = static_cast<double>(minus_or_zero(look.limit, look.used) * kPageBytes);
  const double seconds = std::min(free_bytes / kFastestBytesPerSecond, 1.0);
  group.due = now + std::max(kShortestLook, std::chrono::duration_cast<Duration>(seconds * 1s));
}

void MemoryCgroups::confine_runs(Instant now) {
  next_look_ = kNever;
  Rooms before = std::exchange(confined_, {});
  for (auto& [path, group] : groups_) {
    if (now >= group.due) look_at(group, now);
    next_look_ = std::min(next_look_, group.due);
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
}

}  // namespace farfence::host
