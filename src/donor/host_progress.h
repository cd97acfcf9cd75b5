#pragma once

#include <map>
#include <mutex>

#include "base/time.h"
#include "wire/messages.h"

namespace farfence::donor {

// Which hosts do their own repairs. Being heard proves nothing: a host *copes* while its heartbeats count no
// unsafe extent, or fewer than ever since its trouble began. Safe for any thread.
class HostProgress {
 public:
  // The wait for progress counts from the first call.
  void listen_from(Instant now) {
    const std::lock_guard lock(mutex_);
    started_ = std::min(started_, now);
  }

  void note(const CallerId& id, uint64_t unsafe_extents, Instant now) {
    if (unsafe_extents == wire::kNotCounted) return;
    const std::lock_guard lock(mutex_);
    Host& host = hosts_[id];
    // The audits that follow this donor's own start are no progress, or one that kept restarting would
    // vouch for a host that is stuck.
    if (unsafe_extents == 0 || (unsafe_extents < host.least && has_waited(now)))
      host.copes_until = now + wire::kHostAwayAfter;
    if (host.least == 0) host.trouble_known_at = now + kTimeToCount;
    host.least = now < host.trouble_known_at ? unsafe_extents : std::min(host.least, unsafe_extents);
  }

  void forget(const CallerId& id) {
    const std::lock_guard lock(mutex_);
    hosts_.erase(id);
  }

  [[nodiscard]] wire::HostState state_of(const CallerId& id, Instant now) const {
    const std::lock_guard lock(mutex_);
    const auto host = hosts_.find(id);
    if (host != hosts_.end() && now < host->second.copes_until) return wire::HostState::coping;
    return has_waited(now) ? wire::HostState::stalled : wire::HostState::unknown;
  }

 private:
  // The count rises for a while, as one process after another notices a failure.
  static constexpr Duration kTimeToCount = wire::kDonorDownAfter;

  struct Host {
    uint64_t least = 0;
    Instant trouble_known_at;
    Instant copes_until;
  };

  [[nodiscard]] bool has_waited(Instant now) const { return started_ <= now - wire::kHostAwayAfter; }

  mutable std::mutex mutex_;
  Instant started_ = kNever;
  std::map<CallerId, Host> hosts_;
};

}  // namespace farfence::donor
