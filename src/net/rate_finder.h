#pragma once

#include <atomic>
#include <vector>

#include "base/time.h"

namespace farfence::net {

// Finds what a link carries, in bytes a second, from the time that messages spend in queues.
//
// A queue that does not empty for a while means that the link is full, so what passes meanwhile is its rate.
// That rate is held, and traffic that is paced below it meets no queue. Then it is raised until a queue forms
// again. Each time that finds the same rate, it is held for longer. journal/link-rate.md has the figures.
//
// Calls of `observe` must not overlap. The rest is safe for any thread.
class RateFinder {
 public:
  // It is full only if the messages of `least_peers` wait, and nobody's pass freely. Zero is no ceiling.
  explicit RateFinder(unsigned least_peers, double ceiling = 0);

  [[nodiscard]] double rate() const { return rate_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool full() const { return full_.load(std::memory_order_relaxed); }

  // Bytes that have just come off the link, and that are just going into it.
  void count(size_t received, size_t sent);
  void observe(uint64_t peer, Duration queue, Instant now);

 private:
  // A dozen messages or more, which are judged together.
  struct Spell {
    Instant began{};
    unsigned messages = 0;
    Duration queue{};   // That every message of three peers in four met.
    double passed = 0;  // In bytes a second, the busier way.
  };

  struct PeerQueue {
    uint64_t peer;
    Duration least;
  };

  void begin_spell(Instant now);
  void judge(Instant now);
  void lower(double found, Instant now);
  void raise(Instant now);
  [[nodiscard]] Duration harmless_queue() const;

  const unsigned least_peers_;
  const double ceiling_;
  std::atomic<double> rate_;
  std::atomic<bool> full_ = false;
  std::atomic<uint64_t> received_ = 0;
  std::atomic<uint64_t> sent_ = 0;
  std::atomic<size_t> largest_ = 0;  // Message, in this spell.

  std::vector<PeerQueue> queues_;  // In this spell.
  Spell spell_;
  Spell last_;
  Instant observed_at_{};
  unsigned full_spells_ = 0;  // In a row, since the rate was last lowered.
  double found_ = 0;
  bool probing_ = false;  // The last spell without a queue raised the rate.
  Duration hold_{};
  Instant held_until_{};
};

}  // namespace farfence::net
