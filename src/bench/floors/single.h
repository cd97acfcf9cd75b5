// What a miss costs on this machine with nothing but the mechanism: no eviction, sealing, replicas or policy.
// A donor process polls a UDP socket on loopback, and holds each reply back for the injected round trip.
#pragma once

#include "base/time.h"

namespace farfence::bench {

// The median for a program that asks a polling server through shared memory, and spins until it has
// installed the page with UFFDIO_COPY.
Duration hinted_floor(Duration one_way_latency);

// The median for a pointer access whose fault is handled by a process on the same CPU.
Duration fault_floor(Duration one_way_latency);

}  // namespace farfence::bench
