#pragma once

#include "bench/workloads/worker.h"

namespace farfence::bench {

// What the item holds after its `version`th write. It differs for every other item and version.
constexpr uint64_t stamp(uint64_t seed, uint32_t item, uint32_t version) {
  return scramble(scramble(~seed) + ((uint64_t{item} << 32) | version));
}

// The time to the next of `rate` random arrivals a second, which take no notice of how far behind a service
// is.
inline Duration poisson_gap(Dice& dice, double rate) {
  const std::chrono::duration<double> gap(-std::log1p(-dice.fraction()) / rate);
  return std::chrono::duration_cast<Duration>(std::min<decltype(gap)>(gap, 24h));
}

// A position from 0 to 1, drawn in proportion to 1 / (position + head)^2: a power law with a flat top.
inline double draw_position(Dice& dice, double head) {
  const double above = dice.fraction();
  return head * above / (1 + head - above);  // The inverse distribution.
}

// Filled with known contents when constructed. It keeps the version of each item in local memory, so a stale
// copy fails its check like any other wrong value.
class Workload {
 public:
  virtual ~Workload() = default;

  // A few accesses that belong together. Each thread calls it with its own worker.
  virtual void query(Worker& worker) = 0;
  // Checks everything, untimed, while no query runs.
  virtual void reread(Worker& worker) const = 0;
};

}  // namespace farfence::bench
