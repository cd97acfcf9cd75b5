// What the way to the other end of a session carries, and how a caller finds that out.
//
// A network may drop large datagrams and tell nobody. So a caller that misses a reply *narrows* the path at
// once: both ends then send small datagrams, until a probe of full size has been there and back. After an
// ordinary loss that takes one round trip.
#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/time.h"

namespace farfence::net {

inline constexpr uint32_t kMaxDatagramBytes = 65507;
// Fits IPv6's least MTU, which tunnels leave room for.
inline constexpr uint32_t kNarrowDatagramBytes = 1232;

// Safe for any thread.
struct Path {
  // The largest datagram that the kernel takes for it. Sending lowers it.
  std::atomic<uint32_t> datagram_bytes = kMaxDatagramBytes;
  // Whether the kernel cuts one send into datagrams. On an IPsec route it refuses.
  std::atomic<bool> segments = true;
  std::atomic<bool> narrow = false;

  [[nodiscard]] uint32_t usable_bytes() const {
    return std::min(datagram_bytes.load(std::memory_order_relaxed),
                    narrow.load(std::memory_order_relaxed) ? kNarrowDatagramBytes : kMaxDatagramBytes);
  }
};

// A caller's probes of one path. Safe for any thread: a lost race costs one probe.
class PathProbes {
 public:
  // Whether to send one now. An echo is good until the next is due, so losses narrow no path before that.
  bool take_turn(Instant now) {
    if (now < due_.load()) return false;
    const bool was_crowded = crowded_.exchange(false);
    if (heard_.exchange(false) && !was_crowded) failures_ = std::min(failures_ + 1, kFailuresForProof);
    sent_at_ = now;
    due_ = now + kGap * (1 << failures_);
    return true;
  }
  void on_narrow_reply() { heard_.store(true, std::memory_order_relaxed); }
  // A full queue drops large datagrams first, so a probe that is lost beside a long one proves nothing.
  void on_queue(Duration queue) {
    if (queue >= kLongQueue) crowded_.store(true, std::memory_order_relaxed);
  }
  // A queue makes replies seem missed, and small datagrams would lengthen it. So the longer the echo took,
  // the longer it is good.
  void on_echo(Instant now) {
    due_ = now + std::clamp<Duration>(10 * (now - sent_at_.load()), kGap, kLongestTrust);
    failures_ = 0;
    heard_ = false;
  }
  // Small datagrams pass, and one probe after another does not.
  [[nodiscard]] bool keep_failing() const { return failures_ == kFailuresForProof; }

 private:
  static constexpr Duration kGap = 100ms;
  static constexpr Duration kLongestTrust = 500ms;
  static constexpr Duration kLongQueue = 5ms;
  static constexpr int kFailuresForProof = 4;

  std::atomic<Instant> sent_at_{};
  std::atomic<Instant> due_{};
  std::atomic<int> failures_ = 0;
  std::atomic<bool> heard_ = false;
  std::atomic<bool> crowded_ = false;  // Since the last probe.
};

// How much longer a caller waits before it takes a reply for missing, because replies have lately been so
// long on their way. What it sends then would add to a queue: journal/calm-on-separate-machines.md. Safe for
// any thread: a lost race costs one reply's news.
class PathDelay {
 public:
  void on_reply(Duration transit) {
    const Duration before = delay_.load(std::memory_order_relaxed);
    const Duration after = std::min(std::max(transit, before - (before - transit) / 16), kLongest);
    // The threads of a prompt path only read it.
    if (std::max(before, after) >= kShortest) delay_.store(after, std::memory_order_relaxed);
  }
  [[nodiscard]] Duration allowance() const { return 2 * delay_.load(std::memory_order_relaxed); }

 private:
  static constexpr Duration kShortest = 500us;
  static constexpr Duration kLongest = 100ms;  // A real fault must still be found well within a second.

  std::atomic<Duration> delay_{};
};

// Notices that one port's requests to one listener go unanswered. It relies on their being sent again, and
// reads no clock while each is answered before the next.
class MissedReplies {
 public:
  // Call it before each request.
  bool on_request(const PathDelay& delay) {
    bool missed = false;
    if (answered_ != asked_) {
      if (const Instant now = clock_now(); now >= review_at_) {
        missed = answered_ < expected_;
        answered_ = std::max(answered_, std::exchange(expected_, asked_));
        review_at_ = now + kPatience + delay.allowance();
      }
    }
    ++asked_;
    return missed;
  }
  void on_reply() { answered_ = std::min(answered_ + 1, asked_); }

 private:
  static constexpr Duration kPatience = 10ms;

  uint64_t asked_ = 0;
  uint64_t answered_ = 0;  // Or given up.
  uint64_t expected_ = 0;  // By the next review.
  Instant review_at_{};
};

}  // namespace farfence::net
