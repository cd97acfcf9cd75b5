// What the channel's bits let a thread settle without a trip to the daemon, which costs ten times as much
// as the system call. Used under the host link's mutex, after any change to the `writable` bits.
#pragma once

#include "channel/channel.h"

namespace farfence::client {

// Does the work of Call::discard. False if that call is still needed.
bool discard_alone(channel::Channel& channel, uintptr_t arena_address, PageRange pages);

// False if Call::flush would find nothing to do.
bool may_be_dirty(const channel::Channel& channel, PageRange pages);

}  // namespace farfence::client
