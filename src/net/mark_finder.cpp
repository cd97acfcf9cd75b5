#include "net/mark_finder.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>
#include <vector>

namespace farfence::net {
namespace {

constexpr Duration kBetweenPairs = 1ms;
constexpr size_t kPairsToConfirm = 32;
constexpr Duration kBetweenRounds = 3s;
constexpr Duration kAfterFalseHope = 60s;  // Each costs services a round's time behind long messages.

constexpr Duration kHarmlessWait = 5us;
constexpr double kHarmlessBytes = 32 << 10;  // More. A queue finishes the send that it has begun.

// Among the pairs that differ by so much. Where marks do nothing, either ping is as likely to be the quicker.
bool marked_are_quicker(std::span<const Duration> plain, std::span<const Duration> marked, Duration by) {
  constexpr double kStandardDeviations = 3;
  int lead = 0;
  int pairs = 0;
  for (size_t pair = 0; pair < plain.size(); ++pair) {
    if (std::chrono::abs(plain[pair] - marked[pair]) <= by) continue;
    lead += marked[pair] < plain[pair] ? 1 : -1;
    ++pairs;
  }
  return lead > kStandardDeviations * std::sqrt(pairs);
}

// What the upper quartile has over the least.
Duration usual_queue(std::vector<Duration>& transits, Duration least) {
  const auto quartile = transits.begin() + 3 * std::ssize(transits) / 4;
  std::ranges::nth_element(transits, quartile);
  return *quartile - least;
}

}  // namespace

void MarkFinder::report_to(std::function<void(bool)> follower) {
  const std::lock_guard lock(mutex_);
  follower_ = std::move(follower);
}

std::optional<MarkFinder::Pair> MarkFinder::take_pair(double link_bytes_per_second, Instant now) {
  if (now < due_.load(std::memory_order_relaxed) || !wanted_.load(std::memory_order_relaxed))
    return std::nullopt;
  const std::lock_guard lock(mutex_);
  if (pairs_sent_ - first_pair_ == (marks_work() && !confirmed_ ? kPairsToConfirm : kPairsPerRound)) {
    due_ = now +
           judge_round(kHarmlessWait + Duration(std::llround(1e9 * kHarmlessBytes / link_bytes_per_second)));
    if (follower_) follower_(marks_work());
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

Duration MarkFinder::judge_round(Duration harmless_queue) {
  std::vector<Duration> plain;
  std::vector<Duration> marked;
  for (const Transits& pair : round_) {
    if (!pair.plain || !pair.marked) continue;
    plain.push_back(*pair.plain);
    marked.push_back(*pair.marked);
  }
  if (plain.size() < (pairs_sent_ - first_pair_) / 2) {
    marks_work_ = confirmed_ = false;
    return kBetweenRounds;
  }
  const Duration least = std::min(std::ranges::min(plain), std::ranges::min(marked));
  if (!marks_work()) {
    // A fast link nearly always has a short queue, and a shaper now and then a long one.
    marks_work_ = marked_are_quicker(plain, marked, 2us) || marked_are_quicker(plain, marked, 20us);
    queue_at_first_ = usual_queue(plain, least);
    return marks_work() ? kBetweenPairs : kBetweenRounds;
  }
  // Some queue obeys the marks. Only now that queues are long does it show whether another ignores them.
  marks_work_ = usual_queue(marked, least) < queue_at_first_ + harmless_queue;
  const bool was_confirmed = std::exchange(confirmed_, marks_work());
  if (marks_work()) return kBetweenRounds;
  return was_confirmed ? kBetweenPairs : kAfterFalseHope;
}

}  // namespace farfence::net
