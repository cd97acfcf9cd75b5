#pragma once

#include <map>
#include <mutex>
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
  };

  // Returns the other hosts' totals.
  Extents note(const CallerId& host, const wire::Heartbeat& beat) {
    const std::lock_guard lock(mutex_);
    Extents& known = hosts_[host];
    if (beat.extents != wire::kNotCounted) replace(known, {beat.extents, beat.unsafe_extents, beat.thirds});
    return {total_.committed - known.committed, total_.unsafe - known.unsafe, total_.thirds - known.thirds};
  }

  void forget(const CallerId& host) {
    const std::lock_guard lock(mutex_);
    if (const auto known = hosts_.extract(host)) replace(known.mapped(), {});
  }

 private:
  void replace(Extents& known, const Extents& told) {
    total_.committed += told.committed - known.committed;
    total_.unsafe += told.unsafe - known.unsafe;
    total_.thirds += told.thirds - known.thirds;
    known = told;
  }

  std::mutex mutex_;
  std::map<CallerId, Extents> hosts_;
  Extents total_;
};

}  // namespace farfence::donor
