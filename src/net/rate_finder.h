#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "net/loss_limit.h"

namespace farfence::net {

// Finds what a link carries, in bytes a second, from the time that messages spend in queues.
//
// A queue that does not empty for a while means that the link is full, so what passes meanwhile is its rate.
// That rate is held, and traffic that is paced below it meets no queue. Then a *probe* raises it until queues
// are more frequent than they were. Each time that finds the same rate, it is held for longer.
// A link that drops instead is left to a LossLimit. journal/link-rate.md has the figures.
//
// Calls of `observe` must not overlap. The rest is safe for any thread.
class RateFinder {
 public:
  // It is full only if the messages of `least_peers` wait, and nobody's pass freely. Zero is no ceiling.
  explicit RateFinder(unsigned least_peers, double ceiling = 0);

  [[nodiscard]] double rate() const { return rate_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool full() const { return full_.load(std::memory_order_relaxed); }
  // Losses limit its rate.
  [[nodiscard]] bool drops() const { return drops_.load(std::memory_order_relaxed); }

  // Bytes that have just come off the link, and that are just going into it.
  void count(size_t received, size_t sent);
  void count_reply(size_t sent);  // Nothing answers it.
  // Messages that either end has found missing, less those that have turned up late. Like `observe`, which
  // must follow.
  void count_lost(uint64_t peer, int messages);
  void observe(uint64_t peer, Duration queue, Instant now);

 private:
  enum class Phase : uint8_t { probing, draining, holding };

  struct Volume {
    double bytes = 0;
    double messages = 0;

    void operator+=(const Volume& other) { *this = {bytes + other.bytes, messages + other.messages}; }
  };
  // Since the spell began.
  class Counter {
   public:
    void add(size_t bytes, size_t messages) {
      packed_.fetch_add(bytes << kMessageBits | messages, std::memory_order_relaxed);
    }
    Volume take();

   private:
    static constexpr int kMessageBits = 24;
    std::atomic<uint64_t> packed_ = 0;
  };

  // A dozen messages or more, which are judged together.
  struct Spell {
    Instant began{};
    unsigned messages = 0;
    Duration queue{};  // That every message of three peers in four met.
    Volume received;
    Volume sent;
    int lost = 0;
  };

  struct PeerQueue {
    uint64_t peer;
    Duration least;
  };

  void note_size(size_t bytes);
  void end_spell(Instant now);
  void begin_spell(Instant now);
  void judge(Instant now);
  void probe(bool troubled, Instant now);
  void hold(bool troubled, Instant now);
  void fall_back(double found, Instant now);
  // In bytes a second, the busier way, over the recent spells.
  [[nodiscard]] double passed(Instant now) const;
  [[nodiscard]] bool overflows() const;
  [[nodiscard]] Duration harmless_queue() const;

  const unsigned least_peers_;
  const double ceiling_;
  double unqueued_;  // The rate at which no queue forms.
  std::atomic<double> rate_ = unqueued_;
  LossLimit loss_limit_;
  uint64_t last_loser_ = 0;
  unsigned losses_in_a_row_ = 0;  // Of that peer.
  std::atomic<bool> full_ = false;
  std::atomic<bool> drops_ = false;
  Counter received_;
  Counter sent_;
  std::atomic<size_t> replies_ = 0;
  std::atomic<size_t> largest_ = 0;  // Message, in this spell.

  std::vector<PeerQueue> queues_;  // In this spell.
  Spell spell_;
  std::deque<Spell> recent_;  // The latest is last.
  Instant observed_at_{};
  unsigned full_spells_ = 0;  // In a row, since the rate was last lowered.
  Instant full_since_{};
  double carried_;  // The ceiling, or the highest rate borne since the link last got slower.

  Phase phase_ = Phase::probing;
  double found_ = 0;   // When the rate was last lowered.
  double proven_ = 0;  // That, or the most that has passed since. Zero if there is nothing to go back to.
  double usual_trouble_ = 0;  // The part of the spells that show some queue while the rate is held.
  double extra_trouble_ = 0;  // In spells, during this probe.
  Duration hold_{};
  Instant held_until_{};
};

}  // namespace farfence::net
