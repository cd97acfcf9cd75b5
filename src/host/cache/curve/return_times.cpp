#include "host/cache/curve/return_times.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace farfence::host {
namespace {

constexpr size_t kMostWatches = 8192;
constexpr double kPresumptionWeight = 0.01;  // In returns.

}  // namespace

Survival::Survival(const Bands& hazards) : hazards_(hazards) {
  for (size_t band = 1; band < kBands; ++band) at_band_start_[band] = within(band - 1, band_start(band));
}

Survival::State Survival::at(double age) const {
  age = std::min(age, band_start(kBands));
  return within(std::min<size_t>(std::bit_width(static_cast<uint64_t>(age)), kBands - 1), age);
}

Survival::State Survival::within(size_t band, double age) const {
  const auto [away, time_away] = at_band_start_[band];
  const double width = age - band_start(band);
  const double returning = -std::expm1(-hazards_[band] * width);
  return {away * (1 - returning),
          time_away + away * (hazards_[band] > 0 ? returning / hazards_[band] : width)};
}

void ReturnTimes::watch(Page page, double clock, double patience, Dice& dice) {
  if (watches_.size() == kMostWatches) return;
  const double last_age = std::min(patience / (1 - dice.fraction()), Survival::band_start(Survival::kBands));
  watches_.insert_or_assign(page, Watch{.start = clock, .last_age = last_age});
}

bool ReturnTimes::end(Page page, double clock, bool returned) {
  const auto found = watches_.find(page);
  if (found == watches_.end()) return false;
  Watch& watch = found->second;
  count_time(watch, clock);
  if (returned && watch.counted_age < watch.last_age) returns_[watch.band] += 1;
  watches_.erase(found);
  return true;
}

void ReturnTimes::advance(double clock, double fade) {
  if (clock > clock_) {
    for (auto watch = watches_.begin(); watch != watches_.end();) {
      count_time(watch->second, clock);
      watch = watch->second.counted_age < watch->second.last_age ? std::next(watch) : watches_.erase(watch);
    }
  }
  clock_ = clock;
  for (size_t band = 0; band < Survival::kBands; ++band) {
    returns_[band] *= fade;
    exposure_[band] *= fade;
  }
}

Survival ReturnTimes::survival(double presumed) const {
  Survival::Bands hazards;
  for (size_t band = 0; band < Survival::kBands; ++band) {
    hazards[band] = (returns_[band] + kPresumptionWeight * presumed) /
                    (exposure_[band] + kPresumptionWeight * Survival::band_start(band + 1));
  }
  return Survival(hazards);
}

void ReturnTimes::count_time(Watch& watch, double clock) {
  const double age = std::min(clock - watch.start, watch.last_age);
  while (watch.counted_age < age) {
    if (watch.counted_age >= Survival::band_start(watch.band + 1)) ++watch.band;
    const double reached = std::min(age, Survival::band_start(watch.band + 1));
    exposure_[watch.band] += reached - watch.counted_age;
    watch.counted_age = reached;
  }
}

}  // namespace farfence::host
