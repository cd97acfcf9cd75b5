#pragma once

#include <ctime>

#include "base/time.h"

namespace farfence {

// Suspensions count.
inline Duration machine_uptime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace farfence
