// A state from a backup would give numbers again that donors and programs still know. So every daemon first
// moves each count up to a clock, which no backup sets back. The clock's unit is shorter than that count
// takes to rise, and long enough for 17 years of uptime.
#pragma once

#include <algorithm>

#include "host/state/records.h"

namespace farfence::host {

// Suspensions count.
inline Duration machine_uptime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

inline uint64_t uptime_in(Duration unit) {
  return std::min<Duration>(machine_uptime(), std::chrono::years(17)) / unit;
}

inline uint32_t next_incarnation(const Boot& boot) {
  const uint64_t random_start = boot.id >> 34;
  return std::max<uint32_t>(boot.incarnation + 1, random_start + uptime_in(250ms));
}

// Before any process is served. Donors may still have the copies of an earlier boot, so this one's have other
// names, and later versions.
inline void skip_numbers_in_doubt(HostRecord& host) {
  const auto date = std::max<Duration>(date_now(), {});
  const uint64_t random_start = host.boot.id % (wire::kFirstRescue / 4);
  host.last_version = std::max<uint64_t>(host.last_version, date / 2ns);  // Far below kLostMark at any date.
  host.last_copy = std::max<uint64_t>(host.last_copy, random_start + uptime_in(8us));
  host.last_fork = std::max<uint64_t>(host.last_fork, uptime_in(8us));
}

}  // namespace farfence::host
