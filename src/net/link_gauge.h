// Finds the rate of one node's link, and of each path to it, from the delays of bulk messages.
//
// A message's *transit* is its round trip less the time that it spent at either end, in sockets or being
// served. What a transit has over twice the least of its path is its *queue*. A caller measures that, and
// echoes it in its later requests, so that a listener knows it too. A queue on all of a node's paths is at
// the node's own link, and one that neither end finds at its own is on the path.
#pragma once

#include <array>
#include <functional>
#include <mutex>
#include <optional>

#include "net/mark_finder.h"
#include "net/rate_finder.h"

namespace farfence::net {

// What a bulk message tells of its path. A reply has only `lost`.
struct QueueEcho {
  static constexpr uint16_t kUnknown = UINT16_MAX;
  static constexpr Duration kUnit = 8us;

  uint16_t queue = kUnknown;
  uint8_t callers_link_is_full : 4 = 0;
  uint8_t callers_link_drops : 4 = 0;
  int8_t lost = 0;  // On the way to this message's sender, since it last told.
};

// The bulk messages that have not come on one path, by the gaps in their counters. One that turns up late
// counts as minus one. Safe for any thread.
class Losses {
 public:
  void on_message(uint64_t counter, uint64_t highest_before);
  int take_for_own_gauge() { return uncounted_ == 0 ? 0 : uncounted_.exchange(0); }
  int8_t take_for_echo();

 private:
  std::atomic<int> uncounted_ = 0;
  std::atomic<int> unechoed_ = 0;
};

// A caller's record of one path's transits.
class Transits {
 public:
  // Returns the queue.
  Duration add(Duration transit, Instant now);
  // The latest queue, unless it is old or has been taken. Safe for any thread.
  std::optional<Duration> take_latest(Instant now);

  Losses losses;

 private:
  std::array<Duration, 2> least_{Duration::max(), Duration::max()};  // In this period, and in the last.
  Instant period_began_{};
  std::atomic<Duration> latest_{};
  std::atomic<Instant> fresh_until_{};
};

// A listener's record of one path.
struct PathRate : RateFinder {
  PathRate() : RateFinder(1) {}

  Losses losses;
};

// One for a node, shared by its caller and its listener. Sizes are of the wire. Safe for any thread.
class LinkGauge {
 public:
  // Zero is no ceiling.
  explicit LinkGauge(uint64_t ceiling_bits_per_second)
      : link_(2, static_cast<double>(ceiling_bits_per_second) / 8) {}

  // `follower` is told the link's rate in bytes a second: now, and at each change. It must not block.
  void report_to(std::function<void(double)> follower);
  [[nodiscard]] double rate() const { return link_.rate(); }
  MarkFinder& marks() { return marks_; }

  QueueEcho on_request_sent(Transits& path, size_t bytes, Instant now);
  // Returns the queue.
  Duration on_reply_received(Transits& path, uint64_t peer, Duration transit, size_t bytes, Instant now,
                             QueueEcho echo = {});

  void on_request_received(PathRate& path, uint64_t peer, QueueEcho echo, size_t bytes, Instant now);
  QueueEcho on_reply_sent(PathRate& path, size_t bytes);

 private:
  void observe(uint64_t peer, Duration queue, Instant now);

  std::mutex mutex_;
  RateFinder link_;
  MarkFinder marks_;
  std::function<void(double)> follower_;
};

}  // namespace farfence::net
