#pragma once

#include <algorithm>
#include <deque>
#include <mutex>
#include <optional>

#include "admin/protocol.h"
#include "base/time.h"

namespace farfence::admin {

// Keeps a node from making a change twice, or after a later one. See protocol.h. Safe for any thread.
class ChangeOrder {
 public:
  // Nothing if the change is to be made now, and otherwise the reply.
  std::optional<Json> refuse(uint64_t id, const Json& request, Instant now) {
    const std::scoped_lock lock(mutex_);
    if (std::ranges::count(made_, id) != 0)
      return error("that command was carried out, and its reply is gone");
    now = std::max(now, last_change_ + 1ns);
    const Instant stamp{Duration(request.at("stamp").get<Duration::rep>())};
    if (stamp <= last_change_ || stamp < now - kLifeOfStamp || stamp > now)
      return Json{{"fresh_stamp", now.time_since_epoch().count()}};
    last_change_ = now;
    if (made_.size() == kRemembered) made_.pop_front();
    made_.push_back(id);
    return std::nullopt;
  }

 private:
  static constexpr Duration kLifeOfStamp = 5s;
  static constexpr size_t kRemembered = 4096;

  std::mutex mutex_;
  Instant last_change_{};
  std::deque<uint64_t> made_;  // Their ids, which are random.
};

}  // namespace farfence::admin
