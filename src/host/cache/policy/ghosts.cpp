#include "host/cache/policy/ghosts.h"

#include <algorithm>
#include <cmath>

namespace farfence::host {
namespace {

// A ghost's note holds the era of its eviction, and this flag.
constexpr unsigned kFromMain = 128;
constexpr unsigned kEras = 128;
constexpr unsigned kErasPerSpan = 96;
constexpr double kShortestSpan = 1.0 / 256;
constexpr double kSpanGain = 4;  // The span can change e-fold in a quarter of a pass of the main queue.
constexpr uint8_t kMostLives = 7;

}  // namespace

uint8_t lives_for(double times_sooner) {
  return static_cast<uint8_t>(std::clamp<double>(2 * std::log2(times_sooner), 0, kMostLives));
}

void Ghosts::add(Page victim, bool from_main, uint64_t resident) {
  queues_.move(victim, Place::ghost, static_cast<unsigned>(era_) | (from_main ? kFromMain : 0));
  era_ += std::min(1.0, kErasPerSpan / (span_ * static_cast<double>(resident)));
  if (era_ >= kEras) era_ -= kEras;

  for (int expired = 0; expired < 16; ++expired) {
    const Page oldest = queues_.oldest(Place::ghost);
    if (age_of(oldest) < kErasPerSpan) break;
    learn(oldest, false, resident);
    queues_.move(oldest, Place::away);
  }
}

uint8_t Ghosts::on_return(Page page, uint64_t resident) {
  learn(page, true, resident);
  if ((queues_.note_on(page) & kFromMain) == 0) return 0;
  return lives_for(kErasPerSpan / (age_of(page) + 1.0));
}

bool Ghosts::probation_is_futile() const { return probation_returns_ > 0.4; }

unsigned Ghosts::age_of(Page page) const {
  return (static_cast<unsigned>(era_) - queues_.note_on(page)) % kEras;
}

void Ghosts::learn(Page page, bool returned, uint64_t resident) {
  if ((queues_.note_on(page) & kFromMain) == 0) {
    probation_returns_ += ((returned ? 1 : 0) - probation_returns_) / 128;
    return;
  }
  const double step = 1 + kSpanGain / static_cast<double>(resident + 256);
  span_ = std::clamp(returned ? span_ / step : span_ * step, kShortestSpan, 1.0);
}

}  // namespace farfence::host
