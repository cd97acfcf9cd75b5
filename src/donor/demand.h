#pragma once

#include <map>
#include <mutex>
#include <set>
#include <utility>

#include "wire/messages.h"

namespace farfence::donor {

// What each host last said of its extents in the whole fleet. When copies have been lost, this shows the room
// that hosts will need, even while they are paused. Safe for any thread.
class Demand {
 public:
  struct Extents {
    uint64_t committed = 0;
    uint64_t unsafe = 0;
    uint64_t thirds = 0;
    wire::Holder largest;
  };

  // Returns the other hosts' totals.
  Extents note(const CallerId& host, const wire::Heartbeat& beat) {
    const std::lock_guard lock(mutex_);
    Extents& known = hosts_[host];
    if (beat.extents != wire::kNotCounted)
      replace(host, known, {beat.extents, beat.unsafe_extents, beat.thirds, beat.largest});
    return {total_.committed - known.committed, total_.unsafe - known.unsafe, total_.thirds - known.thirds};
  }

  [[nodiscard]] wire::Holders largest_beside(const CallerId& host) {
    const std::lock_guard lock(mutex_);
    wire::Holders largest{};
    size_t count = 0;
    for (auto next = by_largest_.rbegin(); next != by_largest_.rend() && count < largest.size(); ++next) {
      if (next->second != host) largest[count++] = hosts_.at(next->second).largest;
    }
    return largest;
  }

  void forget(const CallerId& host) {
    const std::lock_guard lock(mutex_);
    if (const auto known = hosts_.extract(host)) replace(host, known.mapped(), {});
  }

 private:
  void replace(const CallerId& host, Extents& known, const Extents& told) {
    by_largest_.erase({known.largest.extents, host});
    if (told.largest.extents != 0) by_largest_.emplace(told.largest.extents, host);
    total_.committed += told.committed - known.committed;
    total_.unsafe += told.unsafe - known.unsafe;
    total_.thirds += told.thirds - known.thirds;
    known = told;
  }

  std::mutex mutex_;
  std::map<CallerId, Extents> hosts_;
  std::set<std::pair<uint64_t, CallerId>> by_largest_;
  Extents total_;
};

}  // namespace farfence::donor
