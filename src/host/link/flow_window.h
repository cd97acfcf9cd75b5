#pragma once

#include <algorithm>
#include <utility>

#include "host/link/link_scheduler.h"

namespace farfence::host {

// How many pages one flow may have unanswered, so that the fleet's own traffic forms no long queue.
// Heartbeats wait in the same queues, and a donor whose answers come late is taken for a failed one.
//
// The pace cannot see to that, since a link's rate is found only after a queue has stood for a while. So a
// host's busy flows begin with one message among them. Each doubles its window in every round trip until a
// reply has met a long queue, and then halves it. journal/own-load.md has the figures.
class FlowWindow {
 public:
  FlowWindow(LinkScheduler& link, Direction direction) : busy_flows_(link.busy_flows(direction)) {}
  FlowWindow(const FlowWindow&) = delete;
  FlowWindow& operator=(const FlowWindow&) = delete;
  ~FlowWindow() { set_busy(false); }

  [[nodiscard]] size_t pages() const { return std::min(least() + earned_, most_); }

  void set_most(size_t pages) { most_ = pages; }
  // Whether the flow has pages to move.
  void set_busy(bool busy) {
    if (std::exchange(busy_, busy) != busy) busy ? ++busy_flows_ : --busy_flows_;
  }

  // Before more is sent. What a flow has earned and no longer uses says nothing of today's queues.
  void review(size_t in_flight, Instant now) {
    if (uses_it(in_flight) || now - used_at_ < kKeptFor) return;
    earned_ = std::min(earned_, 2 * in_flight);
    used_at_ = now;
  }

  struct Delay {
    Duration queued{};      // How long a reply and its request waited on the network.
    Duration round_trip{};  // Of its donor's heartbeats.
  };

  // With the pages in flight before and after it.
  void on_reply(size_t before, size_t after, Delay delay, Instant now) {
    if (delay.queued < kLongQueue) prompt_at_ = now;
    const size_t kept = kept_for_late_donor(delay, now);
    if (delay.queued >= kLongQueue) back_off(delay.queued, kept, now);
    if (!uses_it(before)) return;
    used_at_ = now;
    earned_ = std::min(earned_ + before - after, now >= grows_from_ ? most_ : std::max(earned_, kept));
  }

  // A bad cable loses pages too, so this alone leaves a flow enough to work with.
  void on_timeout() { halve(kEnoughToWork); }

 private:
  static constexpr Duration kLongQueue = 8ms;
  static constexpr Duration kKeptFor = 100ms;
  static constexpr size_t kEnoughToWork = 3 * wire::kMaxPagesPerMessage;

  [[nodiscard]] size_t least() const {
    return std::max<size_t>(wire::kMaxPagesPerMessage / std::max<size_t>(busy_flows_, 1), 1);
  }
  [[nodiscard]] bool uses_it(size_t in_flight) const { return 2 * in_flight >= pages(); }

  // Pages for one late donor soon fill the window, so closing it would hold up those for all the others.
  [[nodiscard]] size_t kept_for_late_donor(Delay delay, Instant now) const {
    const bool others_are_prompt = now - prompt_at_ < 2 * delay.queued;
    if (delay.queued < kLongQueue || !others_are_prompt) return 0;
    // Once heartbeats have met the delay, Pulse waits for eight of their round trips.
    if (delay.queued < 4 * delay.round_trip) return kEnoughToWork;
    // They may never, and behind a closed window an access waits for several times the delay. Our own queue
    // can reach 100 ms too, so this rises by degrees.
    constexpr Duration kBearable = 80ms;
    constexpr Duration kForEachPage = 4ms;
    return std::min<size_t>(std::max(delay.queued - kBearable, {}) / kForEachPage, kEnoughToWork);
  }

  void halve(size_t kept) { earned_ = std::max(earned_ / 2, std::min(earned_, kept)); }

  void back_off(Duration queued, size_t kept, Instant now) {
    grows_from_ = std::max(grows_from_, now + queued);
    if (now - queued < halved_at_) return;  // It left before the window was last halved.
    halve(kept);
    halved_at_ = now;
  }

  std::atomic<size_t>& busy_flows_;
  bool busy_ = false;
  size_t earned_ = 0;
  size_t most_ = SIZE_MAX;
  Instant used_at_{};
  Instant grows_from_{};
  Instant halved_at_{};
  Instant prompt_at_{};  // When a reply last came without a long queue.
};

}  // namespace farfence::host
