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

// What a bulk request tells of its path.
struct QueueEcho {
  static constexpr uint16_t kUnknown = UINT16_MAX;
  static constexpr Duration kUnit = 8us;

  uint16_t queue = kUnknown;
  uint16_t callers_link_is_full = 0;
};

// A caller's record of one path's transits.
class Transits {
 public:
  // Returns the queue.
  Duration add(Duration transit, Instant now);
  // The latest queue, unless it is old or has been taken. Safe for any thread.
  std::optional<Duration> take_latest(Instant now);

 private:
  std::array<Duration, 2> least_{Duration::max(), Duration::max()};  // In this period, and in the last.
  Instant period_began_{};
  std::atomic<Duration> latest_{};
  std::atomic<Instant> fresh_until_{};
};

// A listener's record of one path.
struct PathRate : RateFinder {
  PathRate() : RateFinder(1) {}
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
  void on_reply_received(Transits& path, uint64_t peer, Duration transit, size_t bytes, Instant now);

  void on_request_received(PathRate& path, uint64_t peer, QueueEcho echo, size_t bytes, Instant now);
  void on_reply_sent(PathRate& path, size_t bytes);

 private:
  void observe(uint64_t peer, Duration queue, Instant now);

  std::mutex mutex_;
  RateFinder link_;
  MarkFinder marks_;
  std::function<void(double)> follower_;
};

}  // namespace farfence::net
