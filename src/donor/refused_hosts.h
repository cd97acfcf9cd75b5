#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "wire/messages.h"

namespace farfence::donor {

// The daemons that keep calling, and are not let in. Nothing else would tell an operator of them. Safe
// for any thread.
class RefusedHosts {
 public:
  struct Entry {
    Name name;
    Address address;
    wire::Status status{};
  };

  void note(const CallerId& host, const Entry& entry, Instant now) {
    const std::lock_guard lock(mutex_);
    std::erase_if(calls_, [&](const auto& old) { return now - old.second.last > kRemembered; });
    Calls& calls = calls_.try_emplace(entry.address, Calls{.first = now}).first->second;
    calls.entry = entry;
    calls.last = now;
    std::erase_if(waiting_, [&](const auto& old) { return now - old.second >= wire::kHostAwayAfter; });
    if (entry.status == wire::Status::other_home) waiting_[host] = now;
  }

  // Whether a daemon of this host calls from another home. It is let in once the earlier one is silent.
  [[nodiscard]] bool waits(const CallerId& host, Instant now) const {
    const std::lock_guard lock(mutex_);
    const auto found = waiting_.find(host);
    return found != waiting_.end() && now - found->second < wire::kHostAwayAfter;
  }

  [[nodiscard]] std::vector<Entry> list(Instant now) const {
    const std::lock_guard lock(mutex_);
    std::vector<Entry> entries;
    for (const auto& [address, calls] : calls_) {
      if (calls.last - calls.first >= kLasting && now - calls.last <= kRemembered)
        entries.push_back(calls.entry);
    }
    return entries;
  }

 private:
  static constexpr Duration kLasting = 1s;  // A late heartbeat of a dead daemon is refused too.
  static constexpr Duration kRemembered = 2s;

  struct Calls {
    Entry entry;
    Instant first;
    Instant last;
  };

  mutable std::mutex mutex_;
  std::map<Address, Calls> calls_;
  std::map<CallerId, Instant> waiting_;
};

}  // namespace farfence::donor
