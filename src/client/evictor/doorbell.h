// See "Waking" in channel/channel.h.
#pragma once

#include "channel/channel.h"
#include "client/os/kernel.h"

namespace farfence::client {

inline void ring_evictors(channel::Channel& channel) {
  ++channel.evictor_bell;
  wake(channel.evictor_bell);
}

inline void ring_returner(channel::Channel& channel) {
  ++channel.wanted.bell;
  wake(channel.wanted.bell);
}

inline void ring_doorbell(int doorbell) {
  const uint64_t one = 1;
  sys(SYS_write, doorbell, &one, sizeof one);
}

}  // namespace farfence::client
