#pragma once

#include <map>
#include <mutex>

#include "wire/messages.h"

namespace farfence::donor {

// The room that some callers want on this donor. A want lapses unless it is repeated. Safe for any thread.
class Wants {
 public:
  void note(const CallerId& caller, const wire::Wanted& wanted, Instant now) {
    const std::lock_guard lock(mutex_);
    by_caller_.erase(caller);
    if (wanted != wire::Wanted()) by_caller_[caller] = {wanted, now + kLasts};
  }

  [[nodiscard]] wire::Wanted total(Instant now, std::optional<CallerId> except = {}) const {
    const std::lock_guard lock(mutex_);
    std::erase_if(by_caller_, [&](const auto& entry) { return entry.second.until < now; });
    wire::Wanted total;
    for (const auto& [caller, want] : by_caller_) {
      if (caller != except) total += want.wanted;
    }
    return total;
  }

 private:
  static constexpr Duration kLasts = 5s;

  struct Want {
    wire::Wanted wanted;
    Instant until;
  };

  mutable std::mutex mutex_;
  mutable std::map<CallerId, Want> by_caller_;
};

}  // namespace farfence::donor
