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
  miss_trip,    // What the daemon cannot time of a miss. The next three include that part.
  first_touch,  // Of a page that holds nothing.
  first_write,  // To a page that was cached clean.
  recall,       // Of a page that was just leaving.
  call,         // A memory call or a fork, which the process times itself.
};
inline constexpr std::array kStallNames{"miss", "miss_trip", "first_touch", "first_write", "recall", "call"};

struct StallTimes : std::array<Duration, kStallNames.size()> {
  Duration& of(StallKind kind) { return (*this)[static_cast<size_t>(kind)]; }
  [[nodiscard]] Duration of(StallKind kind) const { return (*this)[static_cast<size_t>(kind)]; }
};

// The process may have written anything.
inline Duration time_of_own_wait(uint64_t ticks) {
  return kTickRate.time_of(std::min(ticks, uint64_t{1} << 58));
}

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
    if (served.hinted) return;
    Duration time = trip_.load(std::memory_order_relaxed);
    if (kind == StallKind::miss) {
      kind = StallKind::miss_trip;
    } else {
      time += served.unread + served.kept_until(now);
    }
    by_kind_[static_cast<size_t>(kind)].fetch_add(time.count(), std::memory_order_relaxed);
  }

  void set_trip(Duration trip) {
    if (trip_.load(std::memory_order_relaxed) != trip) trip_ = trip;
  }

  [[nodiscard]] StallTimes read() const {
    StallTimes times{};
    for (size_t kind = 0; kind < times.size(); ++kind) times[kind] = Duration(by_kind_[kind]);
    times.of(StallKind::call) = time_of_own_wait(own_.call_ticks - earlier_ticks_);
    return times;
  }

 private:
  const channel::OwnWaits& own_;
  const uint64_t earlier_ticks_;
  std::atomic<Duration> trip_ = kUsualTrip;
  alignas(64) std::array<std::atomic<Duration::rep>, kStallNames.size()> by_kind_{};
};

}  // namespace farfence::host
