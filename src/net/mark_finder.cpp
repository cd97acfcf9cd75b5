#include "net/mark_finder.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace farfence::net {
namespace {

constexpr Duration kBetweenPairs = 1ms;
constexpr Duration kBetweenRounds = 3s;
constexpr Duration kAfterFalseHope = 60s;  // Each costs services a round's time behind long messages.

constexpr Duration kNoticeable = 2us;
// Where marks do nothing, either ping is as likely to be the quicker. This is over three standard deviations.
constexpr int kLeastLead = MarkFinder::kPairsPerRound / 3;
constexpr Duration kHarmlessQueue = 10us;

// What the upper quartile has over the least.
Duration usual_queue(std::vector<Duration>& transits, Duration least) {
  const auto quartile = transits.begin() + 3 * std::ssize(transits) / 4;
  std::ranges::nth_element(transits, quartile);
  return *quartile - least;
}

}  // namespace

std::optional<MarkFinder::Pair> MarkFinder::take_pair(Instant now) {
  if (now < due_.load(std::memory_order_relaxed) || !wanted_.load(std::memory_order_relaxed))
    return std::nullopt;
  const std::lock_guard lock(mutex_);
  if (pairs_sent_ - first_pair_ == kPairsPerRound) {
    due_ = now + judge_round();
    first_pair_ = pairs_sent_;
    round_ = {};
    return std::nullopt;
  }
  due_ = now + kBetweenPairs;
  const uint32_t pair = pairs_sent_++;
  return Pair{
      {{pair, pair % 2}, {pair, 1 - pair % 2}}};  // The first finds colder caches, so they take turns.
}

void MarkFinder::on_echo(Ping ping, Duration transit) {
  const std::lock_guard lock(mutex_);
  if (const uint32_t index = ping.pair - first_pair_; index < kPairsPerRound)
    (ping.marked != 0 ? round_[index].marked : round_[index].plain) = transit;
}

Duration MarkFinder::judge_round() {
  std::vector<Duration> plain;
  std::vector<Duration> marked;
  int lead = 0;
  for (const Transits& pair : round_) {
    if (!pair.plain || !pair.marked) continue;
    plain.push_back(*pair.plain);
    marked.push_back(*pair.marked);
    if (std::chrono::abs(*pair.plain - *pair.marked) > kNoticeable) lead += pair.marked < pair.plain ? 1 : -1;
  }
  if (plain.size() < kPairsPerRound / 2) {
    marks_work_ = confirmed_ = false;
    return kBetweenRounds;
  }
  if (!marks_work()) {
    marks_work_ = lead >= kLeastLead;
    return marks_work() ? kBetweenPairs : kBetweenRounds;
  }
  // Some queue obeys the marks. Only now that queues are long does it show whether another ignores them.
  const Duration least = std::min(std::ranges::min(plain), std::ranges::min(marked));
  marks_work_ = usual_queue(marked, least) < kHarmlessQueue + usual_queue(plain, least) / 4;
  const bool was_confirmed = std::exchange(confirmed_, marks_work());
  if (marks_work()) return kBetweenRounds;
  return was_confirmed ? kBetweenPairs : kAfterFalseHope;
}

}  // namespace farfence::net
