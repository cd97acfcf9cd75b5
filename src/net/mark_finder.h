#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "base/time.h"

namespace farfence::net {

// Finds out whether the network lets marked packets pass the others. Safe for any thread.
//
// Amid bulk traffic, a caller now and then sends a *round* of pairs of pings, of which one is marked. Marks
// work if the plain ones meet queues and the marked ones do not. It makes no queue of its own, so asking
// costs nothing where the answer is no. journal/two-classes.md has the figures.
class MarkFinder {
 public:
  static constexpr size_t kPairsPerRound = 192;

  struct Ping {
    uint32_t pair = 0;
    uint32_t marked = 0;
  };
  using Pair = std::array<Ping, 2>;

  [[nodiscard]] bool marks_work() const { return marks_work_.load(std::memory_order_relaxed); }
  // `follower` is told each verdict. It must not block.
  void report_to(std::function<void(bool)> follower);
  // No ping is sent unless somebody has a use for the answer.
  void set_wanted(bool wanted) { wanted_.store(wanted, std::memory_order_relaxed); }

  // The pings to send now, if any, in this order.
  std::optional<Pair> take_pair(double link_bytes_per_second, Instant now);
  void on_echo(Ping ping, Duration transit);

 private:
  struct Transits {
    std::optional<Duration> plain;
    std::optional<Duration> marked;
  };

  // Returns how long to rest.
  Duration judge_round(Duration harmless_queue);

  std::atomic<bool> marks_work_ = false;
  std::atomic<bool> wanted_ = false;
  std::atomic<Instant> due_{};
  std::mutex mutex_;
  std::function<void(bool)> follower_;
  std::array<Transits, kPairsPerRound> round_{};
  uint32_t first_pair_ = 0;  // Of this round.
  uint32_t pairs_sent_ = 0;
  Duration queue_at_first_{};  // Of plain pings, before marks were trusted: what services bear without them.
  bool confirmed_ = false;     // By a round amid the heavier traffic that working marks allow.
};

}  // namespace farfence::net
