#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "base/time.h"
#include "net/listener.h"
#include "wire/messages.h"

namespace farfence::donor {

// When and where this process last heard from each host. Safe for any thread.
class Sightings {
 public:
  struct Sighting {
    Address address;
    Instant at;
    net::ReturnPath path;
    bool leaving = false;  // See wire::Heartbeat.
  };

  void note(const CallerId& host, const Sighting& sighting) {
    const std::lock_guard lock(mutex_);
    hosts_[host] = sighting;
  }

  void forget(const CallerId& host) {
    const std::lock_guard lock(mutex_);
    hosts_.erase(host);
  }

  [[nodiscard]] std::optional<Sighting> find(const CallerId& host) const {
    const std::lock_guard lock(mutex_);
    const auto found = hosts_.find(host);
    return found == hosts_.end() ? std::nullopt : std::optional(found->second);
  }

  [[nodiscard]] std::map<CallerId, Sighting> all() const {
    const std::lock_guard lock(mutex_);
    return hosts_;
  }

 private:
  mutable std::mutex mutex_;
  std::map<CallerId, Sighting> hosts_;
};

}  // namespace farfence::donor
