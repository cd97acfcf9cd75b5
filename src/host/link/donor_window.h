#pragma once

#include <algorithm>
#include <atomic>

#include "base/time.h"
#include "wire/pages.h"

namespace farfence::host {

// What a host knows of its bulk traffic with one donor, in one direction: how long answers take, and how many
// pages may be on their way. Every process's replies feed it, so what one has learnt, all know.
//
// A link's rate is found only after a queue has stood for a while, and heartbeats wait in that queue too. So
// the window begins at one message, doubles in every round trip, and halves when a reply has met a long
// queue. journal/donor-windows.md has the figures.
//
// Safe for any thread: a lost race costs one reply's news.
class DonorWindow {
 public:
  struct Reply {
    size_t pages = 0;
    Duration took{};       // From its request's leaving until it was read.
    Duration queued{};     // The part of that which the network's queues took.
    bool is_exact = true;  // It took longer if it answers an earlier sending than the last.
    Duration outside{};    // The part that was not spent at the donor. At least `queued`.
  };

  [[nodiscard]] size_t pages(Instant now) const {
    return std::max(wire::kMaxPagesPerMessage + earned(now), least(now));
  }
  // Timeouts follow it, since a repeat would only join the queue that its request is in.
  [[nodiscard]] Duration delay(Instant now) const { return is_fresh(now) ? get(delay_) : Duration{}; }

  // `is_needed` if a flow has used much of its share, and could use more.
  void on_reply(const Reply& reply, bool is_needed, Instant now) {
    set(delay_, follow(delay(now), reply.is_exact ? reply.took : std::max(reply.took, delay(now))));
    set(queued_, follow(queued(now), reply.queued));
    set(outside_, follow(outside(now), std::max(reply.outside, reply.queued)));
    if (!is_fresh(now) || (reply.is_exact && reply.took < kLongWait)) set(prompt_at_, now);
    set(answered_at_, now);
    const bool is_behind = reply.took >= kLongWait && now - get(prompt_at_) > reply.took + kLongestHoldUp;
    if (reply.queued >= kLongQueue || is_behind) {
      set(grows_from_, now + reply.took);
      halve(0, now - reply.took, now);
    } else if (is_needed) {
      set_earned(earned(now) + (now >= get(grows_from_) ? reply.pages : 0), now);
    }
  }

  // A bad cable loses pages too, so this leaves `kept` of them.
  void on_timeout(size_t kept, Instant sent, Instant now) { halve(kept, sent, now); }

 private:
  static constexpr Duration kLongQueue = 8ms;
  // A donor that loses its core for a while soon catches up. One that gives no prompt answer has too much
  // work.
  static constexpr Duration kLongWait = 50ms;
  static constexpr Duration kLongestHoldUp = 100ms;
  static constexpr Duration kHalfLife = 100ms;  // Of what has been earned, and is not used.
  static constexpr Duration kFreshFor = 2s;

  template <typename T>
  static T get(const std::atomic<T>& value) {
    return value.load(std::memory_order_relaxed);
  }
  template <typename T>
  static void set(std::atomic<T>& value, T to) {
    value.store(to, std::memory_order_relaxed);
  }
  // It stays near the longer samples, but is soon rid of a queue that has gone.
  static Duration follow(Duration estimate, Duration sample) {
    if (sample < estimate / 8) return estimate / 2;
    return estimate + (sample - estimate) / (sample > estimate ? 2 : 16);
  }

  // A delay may be other people's doing, so the window always carries the least credit that a donor can give.
  // One that is longer than windows can cause is either theirs, or has lasted until the donor's credit fell.
  // A wait at the donor earns nothing: one that is behind would get more work the further behind it fell.
  [[nodiscard]] size_t least(Instant now) const {
    constexpr Duration kPageAtLeastCredit = 4ms;
    constexpr Duration kLongestOwnQueue = 100ms;
    constexpr Duration kPageBeyondThat = 500us;
    return outside(now) / kPageAtLeastCredit + std::max(queued(now) - kLongestOwnQueue, {}) / kPageBeyondThat;
  }

  [[nodiscard]] Duration queued(Instant now) const { return is_fresh(now) ? get(queued_) : Duration{}; }
  [[nodiscard]] Duration outside(Instant now) const { return is_fresh(now) ? get(outside_) : Duration{}; }
  [[nodiscard]] bool is_fresh(Instant now) const { return now - get(answered_at_) < kFreshFor; }
  [[nodiscard]] size_t earned(Instant now) const {
    const Duration unused = std::max(now - get(used_at_) - get(delay_), Duration{});
    return get(earned_) >> std::min<Duration::rep>(unused / kHalfLife, 32);
  }
  void set_earned(size_t pages, Instant now) {
    set(earned_, pages);
    set(used_at_, now);
  }
  void halve(size_t kept, Instant sent, Instant now) {
    if (sent < get(halved_at_)) return;
    set_earned(std::max(earned(now) / 2, std::min(earned(now), kept)), now);
    set(halved_at_, now);
  }

  std::atomic<Duration> delay_{};
  std::atomic<Duration> queued_{};
  std::atomic<Duration> outside_{};
  std::atomic<Instant> answered_at_{};
  std::atomic<Instant> prompt_at_{};
  std::atomic<size_t> earned_ = 0;
  std::atomic<Instant> used_at_{};
  std::atomic<Instant> grows_from_{};
  std::atomic<Instant> halved_at_{};
};

}  // namespace farfence::host
