#pragma once

#include <chrono>

namespace farfence {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::steady_clock::time_point;

inline constexpr Instant kNever = Instant::max();

// For daemons' outer loops only. Logic is told the time, so that the simulator can drive it.
inline Instant clock_now() { return std::chrono::steady_clock::now(); }
// Since 1970. Unlike that clock it is alike on all machines, but it may be wrong, and it may go back.
inline Duration date_now() { return std::chrono::system_clock::now().time_since_epoch(); }

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace farfence
