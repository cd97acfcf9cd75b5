// What a miss costs on a full host with nothing but the mechanism. Services sleep between queries of one or
// two misses, beside processes that keep CPUs busy. Shared pollers fetch the pages from polling donors.
#pragma once

#include <optional>

#include "base/histogram.h"
#include "bench/harness/cpus.h"

namespace farfence::bench {

// How a thread waits for its page.
enum class Wait : uint8_t {
  asleep,  // In its fault.
  nudged,  // A signal takes it out of its fault. It then asks through shared memory, and spins.
  hinted,  // It asks through shared memory before the access, and spins.
};

struct Crowd {
  Machines machines;
  unsigned services = 0;
  unsigned busy_processes = 0;
  double rate = 0;  // Each service's queries a second.
  Duration round_trip{};
  Duration duration{};
  uint64_t seed = 0;
};

// The times of all the services' misses. Nothing if this machine does not let a thread wait that way.
std::optional<Histogram> bare_misses(const Crowd& crowd, Wait wait);

}  // namespace farfence::bench
