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
    known_since_.erase(host);
  }

  // It may never have called, as when its copies are rescues. Only the first note counts.
  void note_owner(const CallerId& host, Instant now) {
    const std::lock_guard lock(mutex_);
    known_since_.try_emplace(host, now);
  }

  // When it was last heard, or else when it became known. kNever if that has yet to be noted.
  [[nodiscard]] Instant last_sign_of(const CallerId& host) const {
    const std::lock_guard lock(mutex_);
    if (const auto heard = hosts_.find(host); heard != hosts_.end()) return heard->second.at;
    const auto known = known_since_.find(host);
    return known == known_since_.end() ? kNever : known->second;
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
  std::map<CallerId, Instant> known_since_;
};

}  // namespace farfence::donor
