// How long a process's threads have waited for farfence, by what they were doing.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/ticks.h"
#include "host/paging/page_table.h"

namespace farfence::host {

enum class StallKind : uint8_t {
  miss,
  first_touch,  // Of a page that holds nothing.
  first_write,  // To a page that was cached clean.
  recall,       // Of a page that was just leaving.
  call,         // A memory call or a fork, which the process times itself.
};
inline constexpr std::array kStallNames{"miss", "first_touch", "first_write", "recall", "call"};

struct StallTimes : std::array<Duration, kStallNames.size()> {
  Duration& of(StallKind kind) { return (*this)[static_cast<size_t>(kind)]; }
  [[nodiscard]] Duration of(StallKind kind) const { return (*this)[static_cast<size_t>(kind)]; }
};

// Counts all but misses, which MissTimes has. Safe for any thread.
class Stalls {
 public:
  explicit Stalls(const channel::OwnWaits& own) : own_(own), earlier_ticks_(own.call_ticks) {}

  // Before the fault is served.
  static StallKind kind_of(const Fault& fault, const PageTable& table) {
    const PageState state = table.state(fault.page);
    if (state == PageState::outbox) return StallKind::recall;
    if (is_mapped(state)) return fault.protection ? StallKind::first_write : StallKind::recall;
    return table.version(fault.page) == 0 ? StallKind::first_touch : StallKind::miss;
  }

  // The daemon sees how long a fault was unread and kept, but not the thread's way into the kernel and out.
  void count(StallKind kind, const Fault& served, Instant now) {
    constexpr Duration kSpinningTrip = 10us;
    constexpr Duration kSleepingTrip = 20us;
    if (kind == StallKind::miss || served.hinted) return;
    const Duration time =
        (served.nudged ? kSpinningTrip : kSleepingTrip) + served.unread + served.kept_until(now);
    by_kind_[static_cast<size_t>(kind)].fetch_add(time.count(), std::memory_order_relaxed);
  }

  [[nodiscard]] StallTimes read() const {
    constexpr uint64_t kMostTicks = uint64_t{1} << 58;  // The process may have written anything.
    StallTimes times{};
    for (size_t kind = 0; kind < times.size(); ++kind) times[kind] = Duration(by_kind_[kind]);
    times.of(StallKind::call) = kTickRate.time_of(std::min(own_.call_ticks - earlier_ticks_, kMostTicks));
    return times;
  }

 private:
  const channel::OwnWaits& own_;
  const uint64_t earlier_ticks_;
  alignas(64) std::array<std::atomic<Duration::rep>, kStallNames.size()> by_kind_{};
};

}  // namespace farfence::host
