// What follows from where a world's copies are.
#pragma once

#include "model/world.h"

namespace farfence::scale {

struct Layout {
  // The share of processes that lose pages if two donors die together.
  double hit = 0;          // The mean over all pairs.
  double worst_hit = 0;    // The worst pair.
  double largest_hit = 0;  // The mean, of the processes within a tenth of the largest size.
  // Its misses over the mean, if those of processes follow Zipf's law, and none has over a twentieth of all.
  double busiest_donor = 0;
};

Layout layout_of(World& world, uint64_t seed);

}  // namespace farfence::scale
