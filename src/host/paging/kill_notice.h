#pragma once

#include <string>

#include "base/time.h"
#include "channel/channel.h"
#include "host/paging/process.h"

namespace farfence::host {

// Kills a process once its evictor has told the program's user why, or has had the time to.
class KillNotice {
 public:
  KillNotice(channel::KillNotice& shared, Surroundings& surroundings)
      : shared_(shared), surroundings_(surroundings) {}

  void give(std::string_view reason, Instant now) {
    constexpr Duration kPatience = 1s;
    if (!reason_.empty()) return;
    reason_ = reason;
    due_ = now + kPatience;
    shared_.reason = decltype(shared_.reason)::from(reason);
    shared_.untold = true;
    surroundings_.ring_evictor();
    surroundings_.wake_for_upkeep();
  }

  // Returns when to call again.
  Instant step(Instant now) {
    if (due_ == kNever || (shared_.untold && now < due_)) return due_;
    surroundings_.stop_process(reason_);
    return due_ = kNever;
  }

 private:
  channel::KillNotice& shared_;
  Surroundings& surroundings_;
  std::string reason_;
  Instant due_ = kNever;
};

}  // namespace farfence::host
