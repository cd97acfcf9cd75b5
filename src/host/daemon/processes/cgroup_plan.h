// How the memory of one cgroup is given out, from one look at it. Sizes are in frames.
//
// Quotas and outboxes stay a margin below the limit. Pages that have no frame may take half of that margin,
// since the only other way is to wait or be killed. Reservations and outboxes may take three quarters.
// In a small cgroup, a run that does not fit anyway leaves more free, unless it has stated a limit.
#pragma once

#include <span>

#include "host/cache/cache.h"

namespace farfence::host {

// The limit less its margin.
uint64_t usable_frames(uint64_t limit);

struct CgroupLook {
  uint64_t limit = 0;
  uint64_t used = 0;  // By all that the kernel cannot reclaim.
  std::vector<CacheRun::Holding> holdings;
  // For each: as in the last plan, 0 for a newcomer, or kUnlimited after a restart.
  std::vector<uint64_t> kept_before;
  std::vector<uint64_t> committed;  // For each, if it is known: its run's far memory.
};

struct CgroupPlan {
  std::vector<Room> rooms;
  CgroupAccount::Frames left;
  uint64_t local = 0;    // What is no far page and no outbox.
  uint64_t awaited = 0;  // Kept for reservations, and still held by others.
};

CgroupPlan plan_cgroup(CgroupLook look);

// How runs divide `room`: by the same tiers as the cache. One that grows gets only frames that none of the
// others still holds.
std::vector<uint64_t> divide_room(uint64_t room, std::span<const CacheRun::Holding> holdings);

}  // namespace farfence::host
