#pragma once

#include "channel/channel.h"
#include "client/os/kernel.h"

namespace farfence::client {

// Counts its own life as time for which this thread has waited in a call.
class TimedWait {
 public:
  explicit TimedWait(channel::Channel& channel) : ticks_(channel.own_waits.call_ticks) {}
  TimedWait(const TimedWait&) = delete;
  ~TimedWait() { ticks_ += std::max<int64_t>(static_cast<int64_t>(__rdtsc() - began_), 0); }

 private:
  std::atomic<uint64_t>& ticks_;
  uint64_t began_ = __rdtsc();
};

}  // namespace farfence::client
