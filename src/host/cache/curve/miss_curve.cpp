#include "host/cache/curve/miss_curve.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace farfence::host {
namespace {

constexpr double kLargestLead = 2;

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

// With room for the victims up to some age, only the older ones would still miss.
Curve misses_with_more_room(const Evidence& seen) {
  Curve misses;
  misses.add(seen.pages, seen.miss_rate);
  for (size_t step = 0; step <= 4 * (Survival::kBands - 1); ++step) {
    const Survival::State victims = seen.victims.at(std::exp2(static_cast<double>(step) / 4));
    misses.add(seen.pages + Evidence::kMisses * victims.time_away, seen.miss_rate * victims.away);
  }
  return misses;
}

}  // namespace

Curve estimate_misses(const Evidence& seen) {
  const Curve lru = misses_under_lru(seen);
  const Curve above = misses_with_more_room(seen);
  // The policy's lead over LRU is known at the present size, both in misses and as a multiple of the pages.
  // Smaller sizes get the lesser: the first would flatter a loop, and the second a hot set that just fits.
  const double saved = std::max(0.0, lru.at(seen.pages) - seen.miss_rate);
  double multiple = 1;
  while (multiple < kLargestLead && lru.at(multiple * seen.pages) > seen.miss_rate) multiple *= 1.02;
  // A resident page is worth no less than a victim, and victims are sampled far better than probes.
  const double saved_by_a_page = (seen.miss_rate - above.at(1.5 * seen.pages)) / (0.5 * seen.pages);

  Curve misses;
  for (int step = 64; step > 0; --step) {
    const double pages = seen.pages * std::exp2(-step / 8.0);
    misses.add(pages, std::max({lru.at(pages) - saved, lru.at(multiple * pages),
                                seen.miss_rate + saved_by_a_page * (seen.pages - pages)}));
  }
  for (const auto [pages, value] : above.points()) misses.add(pages, value);
  return misses;
}

}  // namespace farfence::host
