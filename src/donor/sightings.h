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
  };

  // Silence counts from the first call.
  void listen_from(Instant now) {
    const std::lock_guard lock(mutex_);
    started_ = std::min(started_, now);
  }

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

  [[nodiscard]] bool heard_lately(const CallerId& host, Instant now) const {
    const auto last = find(host);
    return last && now - last->at < wire::kHostAwayAfter;
  }

  [[nodiscard]] bool away(const CallerId& host, Instant now) const {
    const std::lock_guard lock(mutex_);
    return started_ <= now - wire::kHostAwayAfter && !heard_since(host, now - wire::kHostAwayAfter);
  }

  // No heartbeat is answered meanwhile, so the host learns only of the state after `act`.
  template <typename Act>
  void unless_heard_since(const CallerId& host, Instant since, Act act) const {
    const std::lock_guard lock(mutex_);
    if (!heard_since(host, since)) act();
  }

 private:
  [[nodiscard]] bool heard_since(const CallerId& host, Instant since) const {
    const auto found = hosts_.find(host);
    return found != hosts_.end() && found->second.at >= since;
  }

  mutable std::mutex mutex_;
  Instant started_ = kNever;
  std::map<CallerId, Sighting> hosts_;
};

}  // namespace farfence::donor
