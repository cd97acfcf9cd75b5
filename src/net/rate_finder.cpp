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
// What passes in fewer is too uneven to go by: shapers let bursts through, and threads count late.
constexpr unsigned kSpellsOfALastingQueue = 6;
constexpr Duration kLongestHoldUp = 100ms;  // Of packets, by a busy machine.
constexpr double kWhileDraining = 0.8;

// A probe ends once enough spells have shown a queue, beyond the usual part and this much more.
constexpr double kTroubleByChance = 0.25;
constexpr double kLeastTrouble = 1.4;
constexpr double kMostTrouble = 40;
constexpr double kSpellsRemembered = 100;
constexpr Duration kLongestProbe = 1s;  // A queue after that says nothing of the last rate.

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
      unqueued_(ceiling != 0 ? ceiling : kFirstRate),
      loss_limit_(kLeastRate),
      carried_(ceiling) {}

RateFinder::Volume RateFinder::Counter::take() {
  const uint64_t packed = packed_.exchange(0, std::memory_order_relaxed);
  return {static_cast<double>(packed >> kMessageBits), static_cast<double>(packed % (1 << kMessageBits))};
}

void RateFinder::count(size_t received, size_t sent) {
  (received != 0 ? received_ : sent_).add(received + sent, 1);
  note_size(received + sent);
}

void RateFinder::count_reply(size_t sent) {
  sent_.add(sent, 0);
  replies_.fetch_add(1, std::memory_order_relaxed);
  note_size(sent);
}

void RateFinder::note_size(size_t bytes) {
  if (bytes > largest_.load(std::memory_order_relaxed)) largest_.store(bytes, std::memory_order_relaxed);
}

void RateFinder::count_lost(uint64_t peer, int messages) {
  constexpr unsigned kLossesOfOnePath = 8;
  if (messages == 0) return;
  losses_in_a_row_ = std::exchange(last_loser_, peer) == peer ? losses_in_a_row_ + 1 : 0;
  if (least_peers_ == 1 || losses_in_a_row_ < kLossesOfOnePath) spell_.lost += messages;
}

void RateFinder::observe(uint64_t peer, Duration queue, Instant now) {
  now = std::max(now, observed_at_);
  if (now - std::exchange(observed_at_, now) > kIdleAfter + queue + harmless_queue()) {
    full_spells_ = 0;
    recent_.clear();
    end_spell(now);
    return begin_spell(now);
  }
  auto known = std::ranges::find(queues_, peer, &PeerQueue::peer);
  if (known == queues_.end()) known = queues_.insert(known, {peer, queue});
  known->least = std::min(known->least, queue);
  // A spell outlasts the queue, so that it shows what the last one's verdict has done.
  const Duration shortest = std::max(kShortestSpell, recent_.empty() ? Duration{} : 2 * recent_.back().queue);
  if (++spell_.messages < kMessagesPerSpell || now - spell_.began < shortest) return;
  const auto quartile = queues_.begin() + std::ssize(queues_) / 4;
  std::ranges::nth_element(queues_, quartile, {}, &PeerQueue::least);
  spell_.queue = quartile->least;
  end_spell(now);
  recent_.push_back(spell_);
  if (recent_.size() > kSpellsOfALastingQueue) recent_.pop_front();
  judge(now);
  begin_spell(now);
}

void RateFinder::end_spell(Instant now) {
  const Volume in = spell_.received = received_.take();
  const Volume out = spell_.sent = sent_.take();
  const double lost = spell_.queue > harmless_queue() ? 0 : spell_.lost;  // A queue tells the rate better.
  // A stream has many replies, of which a listener hears only if they are lost.
  const double messages = std::max(in.messages, static_cast<double>(replies_.exchange(0)) - lost);
  const double through = lost > 0 ? messages / (messages + lost) : 1;
  loss_limit_.add({std::max(in.bytes, out.bytes * through), messages, lost}, unqueued_, now);
}

void RateFinder::begin_spell(Instant now) {
  rate_.store(std::min(unqueued_, loss_limit_.limit()), std::memory_order_relaxed);
  drops_.store(loss_limit_.limit() < unqueued_, std::memory_order_relaxed);
  spell_ = {.began = now};
  queues_.clear();
  largest_ = 0;
}

void RateFinder::judge(Instant now) {
  const bool of_this_link = queues_.size() >= least_peers_;
  full_ = of_this_link && spell_.queue > harmless_queue();
  if (full_ && full_spells_++ == 0) full_since_ = spell_.began;
  if (spell_.queue <= harmless_queue()) full_spells_ = 0;
  if (full_spells_ == 0 && recent_.size() == kSpellsOfALastingQueue) {
    // Traffic follows a rising rate late, so a young probe has yet to try the rates that it has reached.
    const bool is_tried = phase_ != Phase::probing || now - held_until_ > kLongestHoldUp;
    carried_ = std::max(carried_, is_tried && passed(now) > kBusy * unqueued_ ? unqueued_ : passed(now));
  }

  // Delays that are none of this node's making come and go. If each lowered the rate to what happened to
  // pass, it would ratchet down. So a short queue only ends a probe, and it takes a lasting one to go lower.
  // To go below what the link has carried before, it must outlast any hold-up too, or overflow.
  if (full_ && full_spells_ >= kSpellsOfALastingQueue &&
      recent_.front().queue - spell_.queue < (now - recent_.front().began) / 16) {
    const double its_own = kMessagesOfItsOwn * static_cast<double>(largest_) / to_seconds(spell_.queue);
    const double found = std::min(std::max({passed(now), kLeastRate, its_own}), unqueued_);
    if (spell_.began - full_since_ >= kLongestHoldUp || overflows()) return fall_back(carried_ = found, now);
    if (const double least = std::max({found, carried_, kDeepestCut * unqueued_}); least < unqueued_)
      return fall_back(least, now);
  }
  // Word of a queue comes late, so the first sign of one is heeded.
  const bool troubled = spell_.queue > harmless_queue() / 2;
  if (phase_ == Phase::draining && !troubled) {
    unqueued_ = found_;
    phase_ = Phase::holding;
  } else if (phase_ == Phase::holding) {
    hold(troubled && of_this_link, now);
  } else if (phase_ == Phase::probing) {
    probe(troubled && of_this_link, now);
  }
}

void RateFinder::hold(bool troubled, Instant now) {
  usual_trouble_ += ((troubled ? 1 : 0) - usual_trouble_) / kSpellsRemembered;
  const bool spares_reads = hold_ > kLongestHold / 2 && passed(now) < kLeavesRoom * unqueued_;
  if (now < held_until_ + (spares_reads ? kFurtherHolds * hold_ : Duration{})) return;
  phase_ = Phase::probing;
  held_until_ = now;
  extra_trouble_ = 0;
}

void RateFinder::probe(bool troubled, Instant now) {
  if (unqueued_ == ceiling_) proven_ = 0;
  if (proven_ != 0 && recent_.size() == kSpellsOfALastingQueue)
    proven_ = std::clamp(passed(now), proven_, std::max(proven_, unqueued_));
  extra_trouble_ = std::max(extra_trouble_ + (troubled ? 1 : 0) - usual_trouble_ - kTroubleByChance, 0.0);
  if (proven_ != 0 && extra_trouble_ > kLeastTrouble + kMostTrouble * usual_trouble_) {
    fall_back(proven_, now);
  } else if (!troubled && passed(now) > kBusy * unqueued_) {
    if (proven_ == 0) proven_ = unqueued_;  // Or only a lasting queue would end the first probe.
    unqueued_ = std::min(unqueued_ * (unqueued_ < 2 * found_ ? kRiseNearKnownRate : kRise), ceiling_);
  }
}

void RateFinder::fall_back(double found, Instant now) {
  if (std::abs(found - found_) > kSameRate * found) {
    hold_ = kShortestHold;
  } else if (phase_ == Phase::probing) {
    hold_ = now - held_until_ > kLongestProbe ? kShortestHold : std::min(8 * hold_, kLongestHold);
  }
  found_ = proven_ = found;
  unqueued_ = std::max(kWhileDraining * found, std::min(kLeastRate, found));
  phase_ = Phase::draining;
  held_until_ = now + hold_;
  full_spells_ = 0;
}

double RateFinder::passed(Instant now) const {
  Volume received;
  Volume sent;
  for (const Spell& spell : recent_) {
    received += spell.received;
    sent += spell.sent;
  }
  // Of what was sent, some is still in a queue that has grown, and some was dropped and so never answered.
  const double seconds = to_seconds(now - recent_.front().began);
  const double growth = std::max(to_seconds(spell_.queue - recent_.front().queue), 0.0);
  const double through =
      std::min(seconds / (seconds + growth), received.messages / std::max(sent.messages, 1.0));
  return std::max(received.bytes, sent.bytes * through) / seconds;
}

bool RateFinder::overflows() const {
  constexpr int kMessagesPerLoss = 10;
  int excess = 0;
  for (const Spell& spell : recent_)
    excess += kMessagesPerLoss * spell.lost - static_cast<int>(spell.messages);
  return excess > 0;
}

Duration RateFinder::harmless_queue() const {
  return kHarmlessQueue + time_for(2 * static_cast<double>(largest_), rate());
}

}  // namespace farfence::net
