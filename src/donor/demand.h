#pragma once

#include <map>
#include <mutex>
#include <utility>

#include "wire/messages.h"

namespace farfence::donor {

// How many extents each host last said that it has in the whole fleet. When copies have been lost, this shows
// the room that hosts will need, even while they are paused. Safe for any thread.
class Demand {
 public:
  // Returns the other hosts' total.
  uint64_t note(const CallerId& host, uint64_t extents) {
    const std::lock_guard lock(mutex_);
    uint64_t& known = hosts_[host];
    if (extents != wire::kNotCounted) total_ += extents - std::exchange(known, extents);
    return total_ - known;
  }

  void forget(const CallerId& host) {
    const std::lock_guard lock(mutex_);
    if (const auto known = hosts_.extract(host)) total_ -= known.mapped();
  }

 private:
  std::mutex mutex_;
  std::map<CallerId, uint64_t> hosts_;
  uint64_t total_ = 0;
};

}  // namespace farfence::donor
