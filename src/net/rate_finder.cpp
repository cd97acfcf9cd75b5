#include "net/rate_finder.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace farfence::net {
namespace {

constexpr double kFirstRate = 25e9 / 8;
constexpr double kLeastRate = 100e6 / 8;

// Threads lose their processors at any time, so only the least delay of a spell says anything of the link.
constexpr unsigned kMessagesPerSpell = 12;
constexpr Duration kShortestSpell = 2ms;
constexpr Duration kHarmlessQueue = 250us;  // Beyond the time of two messages.
constexpr Duration kIdleAfter = 20ms;       // Likewise.

constexpr double kMessagesOfItsOwn = 3;  // A queue that holds fewer is not this node's doing.
constexpr double kDeepestCut = 1.0 / 8;
constexpr unsigned kSpellsOfALastingQueue = 6;
constexpr double kDrainingCut = 0.9;

constexpr Duration kShortestHold = 50ms;
constexpr Duration kLongestHold = 4s;
// Traffic that leaves this much room does so for demand reads, whose p99 a probe is to stay out of.
constexpr double kLeavesRoom = 0.85;
constexpr int kFurtherHolds = 3;
constexpr double kSameRate = 0.25;
constexpr double kRise = 1.1;
constexpr double kRiseNearKnownRate = 1.02;
constexpr double kBusy = 0.4;  // Of the rate. Less traffic proves nothing of a higher one.

Duration time_for(double bytes, double rate) { return Duration(std::llround(1e9 * bytes / rate)); }

}  // namespace

RateFinder::RateFinder(unsigned least_peers, double ceiling)
    : least_peers_(least_peers),
      ceiling_(ceiling != 0 ? ceiling : INFINITY),
      rate_(ceiling != 0 ? ceiling : kFirstRate) {}

void RateFinder::count(size_t received, size_t sent) {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  (received != 0 ? received_ : sent_).fetch_add(received + sent, kRelaxed);
  if (received + sent > largest_.load(kRelaxed)) largest_.store(received + sent, kRelaxed);
}

void RateFinder::observe(uint64_t peer, Duration queue, Instant now) {
  now = std::max(now, observed_at_);
  if (now - std::exchange(observed_at_, now) > kIdleAfter + queue + harmless_queue()) {
    full_spells_ = 0;
    return begin_spell(now);
  }
  auto known = std::ranges::find(queues_, peer, &PeerQueue::peer);
  if (known == queues_.end()) known = queues_.insert(known, {peer, queue});
  known->least = std::min(known->least, queue);
  // A spell outlasts the queue, so that it shows what the last one's verdict has done.
  if (++spell_.messages < kMessagesPerSpell || now - spell_.began < std::max(kShortestSpell, 2 * last_.queue))
    return;
  const auto quartile = queues_.begin() + std::ssize(queues_) / 4;
  std::ranges::nth_element(queues_, quartile, {}, &PeerQueue::least);
  spell_.queue = quartile->least;
  judge(now);
  last_ = spell_;
  begin_spell(now);
}

void RateFinder::begin_spell(Instant now) {
  spell_ = {.began = now};
  queues_.clear();
  received_ = sent_ = largest_ = 0;
}

void RateFinder::judge(Instant now) {
  const Duration length = now - spell_.began;
  const Duration growth = full_spells_ == 0 ? Duration{} : spell_.queue - last_.queue;
  const auto largest = static_cast<double>(largest_);
  // Of what was sent, the part by which the queue has grown has yet to pass.
  spell_.passed = std::max(static_cast<double>(received_) / to_seconds(length),
                           static_cast<double>(sent_) / to_seconds(length + std::max(growth, Duration{})));

  const bool queued = spell_.queue > harmless_queue();
  full_ = queued && queues_.size() >= least_peers_;
  if (!queued) {
    full_spells_ = 0;
    raise(now);
  } else if (full_ && ++full_spells_ >= 2 && growth > -length / 16) {
    // A thread that is late with its messages makes one spell look poor.
    lower(std::max({spell_.passed, full_spells_ > 2 ? last_.passed : 0,
                    kMessagesOfItsOwn * largest / to_seconds(spell_.queue)}),
          now);
  }
}

// Delays that are none of this node's making come and go. If each lowered the rate to what happened to pass,
// it would ratchet down. So a short queue only ends a probe, and it takes a lasting one to go lower.
void RateFinder::lower(double found, Instant now) {
  const bool ends_probe = probing_ && found_ != 0 && rate() > found_;
  if (!ends_probe && full_spells_ < kSpellsOfALastingQueue) return;
  found = std::min(found, kDrainingCut * rate());
  const bool same = std::abs(found - found_) < kSameRate * found;
  if (ends_probe) {
    hold_ = same ? std::min(8 * hold_, kLongestHold) : kShortestHold;
    found = std::max(found, found_);
  } else if (!same) {
    hold_ = kShortestHold;
  }
  rate_ = found_ = std::min(std::max({found, kDeepestCut * rate(), kLeastRate}), rate());
  held_until_ = now + hold_;
  probing_ = false;
  full_spells_ = 0;
}

void RateFinder::raise(Instant now) {
  const bool spares_reads = hold_ > kLongestHold / 2 && spell_.passed < kLeavesRoom * rate();
  probing_ = now >= held_until_ + (spares_reads ? kFurtherHolds * hold_ : Duration{}) &&
             spell_.passed > kBusy * rate() && rate() < ceiling_;
  // Word of a queue comes late, so the first sign of one is heeded.
  if (probing_ && spell_.queue <= harmless_queue() / 2)
    rate_ = std::min(rate() * (rate() < 2 * found_ ? kRiseNearKnownRate : kRise), ceiling_);
}

Duration RateFinder::harmless_queue() const {
  return kHarmlessQueue + time_for(2 * static_cast<double>(largest_), rate());
}

}  // namespace farfence::net
