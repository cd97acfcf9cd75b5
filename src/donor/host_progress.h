#pragma once

#include <map>
#include <mutex>

#include "base/time.h"
#include "wire/messages.h"

namespace farfence::donor {

// Which hosts do their own repairs. Being heard proves nothing: a host *copes* while its heartbeats count no
// unsafe extent, or fewer than ever since its trouble began and more repairs, at a pace that will end it in
// time. Frees lower the count too. Third copies are judged apart, in the same way. Safe for any thread.
class HostProgress {
 public:
  // The wait for progress counts from the first call.
  void listen_from(Instant now) {
    const std::lock_guard lock(mutex_);
    started_ = std::min(started_, now);
  }

  [[nodiscard]] Duration listened_for(Instant now) const {
    const std::lock_guard lock(mutex_);
    return now - std::min(started_, now);
  }

  void note(const CallerId& id, uint64_t unsafe_extents, uint64_t repairs, Instant now,
            uint64_t missing_thirds = 0) {
    if (unsafe_extents == wire::kNotCounted) return;
    const std::lock_guard lock(mutex_);
    Host& host = hosts_[id];
    if (note_count(host.seconds, unsafe_extents, repairs, now))
      seconds_advance_until_ = now + wire::kHostAwayAfter;
    note_count(host.thirds, missing_thirds, repairs, now);
  }

  // It puts its repairs off for a donor that has said that it will be back. That excuses it only so long.
  void note_waiting(const CallerId& id, Instant now) {
    const std::lock_guard lock(mutex_);
    Host& host = hosts_[id];
    for (Backlog* backlog : {&host.seconds, &host.thirds}) {
      if (now < backlog->trouble_known_at + wire::kLongestRestart)
        backlog->copes_until = now + wire::kHostAwayAfter;
    }
  }

  // It passes for coping until the other donors have been told too, or their offers would bring it back.
  void forget(const CallerId& id, Instant now) {
    const std::lock_guard lock(mutex_);
    const Backlog none{.copes_until = now + wire::kHostAwayAfter};
    hosts_[id] = {none, none};
  }

  [[nodiscard]] wire::HostState state_of(const CallerId& id, Instant now) const {
    const std::lock_guard lock(mutex_);
    const auto host = hosts_.find(id);
    const bool keeps_two = host != hosts_.end() && now < host->second.seconds.copes_until;
    if (keeps_two && copes_with_thirds(host->second.thirds, now)) return wire::HostState::coping;
    if (!has_waited(now)) return wire::HostState::unknown;
    return keeps_two ? wire::HostState::keeps_two : wire::HostState::stalled;
  }

 private:
  // The count rises for a while, as one process after another notices a failure.
  static constexpr Duration kTimeToCount = wire::kDonorDownAfter;
  // A host may take the first to get going, and must then keep a pace that ends within the second.
  static constexpr Duration kTimeToStart = 30s;
  static constexpr Duration kTimeToRepair = 7min;
  static constexpr Duration kTimeToGiveWay = 5min;

  struct Backlog {
    uint64_t first = 0;  // The count when its trouble was known.
    uint64_t least = 0;
    uint64_t repairs = 0;  // Until that low. A daemon that restarts counts the same ones again.
    Instant trouble_known_at;
    Instant copes_until;
  };

  struct Host {
    Backlog seconds;
    Backlog thirds;
  };

  // Returns whether a lasting repair has advanced, and goes on.
  bool note_count(Backlog& backlog, uint64_t unsafe_extents, uint64_t repairs, Instant now) const {
    // The audits that follow this donor's own start are no progress, or one that kept restarting would
    // vouch for a host that is stuck.
    const bool advances = unsafe_extents < backlog.least && repairs > backlog.repairs && has_waited(now);
    if (unsafe_extents == 0 || (advances && is_on_time(backlog, unsafe_extents, now)))
      backlog.copes_until = now + wire::kHostAwayAfter;
    if (backlog.least == 0) backlog.trouble_known_at = now + kTimeToCount;
    if (now < backlog.trouble_known_at) {
      backlog.first = backlog.least = unsafe_extents;
      backlog.repairs = repairs;
    } else if (unsafe_extents < backlog.least) {
      backlog.least = unsafe_extents;
      backlog.repairs = std::max(backlog.repairs, repairs);
    }
    return advances && unsafe_extents != 0 && now >= backlog.trouble_known_at;
  }

  // They give way to every host's second copies, but not for ever.
  [[nodiscard]] bool copes_with_thirds(const Backlog& thirds, Instant now) const {
    return now < thirds.copes_until ||
           now < std::min(seconds_advance_until_, thirds.trouble_known_at + kTimeToGiveWay);
  }

  static bool is_on_time(const Backlog& backlog, uint64_t unsafe_extents, Instant now) {
    const double time_used =
        std::chrono::duration<double>(now - backlog.trouble_known_at - kTimeToStart) / kTimeToRepair;
    return static_cast<double>(unsafe_extents) <= static_cast<double>(backlog.first) * (1 - time_used);
  }

  [[nodiscard]] bool has_waited(Instant now) const { return started_ <= now - wire::kHostAwayAfter; }

  mutable std::mutex mutex_;
  Instant started_ = kNever;
  Instant seconds_advance_until_{};
  std::map<CallerId, Host> hosts_;
};

}  // namespace farfence::donor
