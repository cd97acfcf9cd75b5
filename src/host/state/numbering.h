// A state from a backup would give numbers again that donors and programs still know. So every daemon first
// moves each count up to a clock, which no backup sets back. The clock's unit is shorter than that count
// takes to rise, and long enough for 17 years of uptime.
#pragma once

#include <algorithm>

#include "base/uptime.h"
#include "host/state/records.h"

namespace farfence::host {

inline uint64_t uptime_in(Duration unit) {
  return std::min<Duration>(machine_uptime(), std::chrono::years(17)) / unit;
}

inline constexpr Duration kTimeOfVersion = 2ns;

// By the date, so that versions also rise from one boot to the next. Within a boot the date has no say, since
// it can be set back. They stay far below kLostMark at any date.
inline uint64_t new_version_origin() {
  return std::max<Duration>(date_now() - machine_uptime(), {}) / kTimeOfVersion;
}

inline uint64_t next_incarnation(const Boot& boot) {
  return std::max(boot.incarnation + 1, uptime_in(250ms));
}

// Before any process is served.
inline void skip_numbers_in_doubt(HostRecord& host) {
  host.last_version =
      std::max<uint64_t>(host.last_version, host.boot.version_origin + uptime_in(kTimeOfVersion));
  host.last_copy = std::max<uint64_t>(host.last_copy, uptime_in(8us));
  host.last_fork = std::max<uint64_t>(host.last_fork, uptime_in(8us));
}

}  // namespace farfence::host
