// What follows from where a world's copies are.
#pragma once

#include "model/world.h"

namespace farfence::scale {

struct Layout {
  // The share of processes that lose pages if two donors die together.
  double hit = 0;            // The mean over all pairs.
  double worst_hit = 0;      // The worst pair.
  double largest_hit = 0;    // The mean, of the processes within a tenth of the largest size.
  double busiest_donor = 0;  // Its misses over the mean, after skew_misses.
  double closest_pair = 0;   // The most that two donors share, over the mean.
  double triples = 0;        // Of donors, for the mean process with three copies.
};

// By Zipf's law, from 400,000 a second down. 14,400 processes then make 200,000 for each of 40 donors.
// It runs the world until the hosts have noticed.
void skew_misses(World& world, uint64_t seed);
Layout layout_of(World& world);

}  // namespace farfence::scale
