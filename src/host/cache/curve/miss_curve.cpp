#include "host/cache/curve/miss_curve.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace farfence::host {
namespace {

// The distinct pages touched in this many seconds: resident ones, as the probes show, and the others, as the
// misses do.
double footprint(const Evidence& seen, double seconds) {
  const double resident = seen.pages * (1 - seen.probes.at(seconds / Evidence::kSeconds).away);
  const double fetched =
      Evidence::kMisses * seen.victims.at(seconds * seen.miss_rate / Evidence::kMisses).time_away;
  return resident + fetched;
}

// A least-recently-used cache of some size misses as fast as the footprint grows when it has that size.
Curve misses_under_lru(const Evidence& seen) {
  const auto seconds_at = [](size_t band) { return Survival::band_start(band) * Evidence::kSeconds; };
  // A true footprint grows ever more slowly, so taking the hull pools the bands that chance put out of order.
  Curve negated;
  for (size_t band = 0; band <= Survival::kBands; ++band)
    negated.add(seconds_at(band), -footprint(seen, seconds_at(band)));
  negated = negated.hull();

  Curve misses;
  for (size_t band = 0; band < Survival::kBands; ++band) {
    const double before = -negated.at(seconds_at(band));
    const double after = -negated.at(seconds_at(band + 1));
    misses.add(std::midpoint(before, after), (after - before) / (seconds_at(band + 1) - seconds_at(band)));
  }
  return misses;
}

}  // namespace

Curve estimate_misses(const Evidence& seen) {
  Curve misses;
  const Curve lru = misses_under_lru(seen);
  for (int step = 64; step > 0; --step) {
    const double pages = seen.pages * std::exp2(-step / 8.0);
    misses.add(pages, std::max(seen.miss_rate, lru.at(pages)));
  }
  misses.add(seen.pages, seen.miss_rate);
  // With room for the victims up to some age, only the older ones would still miss.
  for (size_t step = 0; step <= 4 * (Survival::kBands - 1); ++step) {
    const Survival::State victims = seen.victims.at(std::exp2(static_cast<double>(step) / 4));
    misses.add(seen.pages + Evidence::kMisses * victims.time_away, seen.miss_rate * victims.away);
  }
  return misses;
}

}  // namespace farfence::host
