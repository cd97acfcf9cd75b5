#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <utility>

#include "base/geometry.h"
#include "base/spinning_mutex.h"
#include "base/time.h"
#include "channel/pause.h"

namespace farfence::host {

// The pages whose threads are to be woken once a pause is over: see channel/pause.h. Safe for any thread.
class PausedThreads {
 public:
  // The evictor may have lost its core, or be waiting for one of those threads, or for a fault of its own.
  static constexpr Duration kLongestWait = 1500us;

  // `on_due` is called whenever `due` has come nearer.
  PausedThreads(const channel::Pause& pause, std::function<void()> on_due)
      : pause_(pause), on_due_(std::move(on_due)) {}

  // The pause for which threads should now sleep on, if any.
  [[nodiscard]] std::optional<uint32_t> current_pause() const {
    const uint32_t edges = pause_.edges;
    return edges % 2 != 0 && edges != overdue_ ? std::optional(edges) : std::nullopt;
  }

  void add(PageRange pages, uint32_t pause) {
    std::unique_lock lock(mutex_);
    waiting_.push_back({pages, pause});
    if (waiting_.size() > 1 && current_pause() == pause) return;
    due_ = Instant{};
    lock.unlock();
    on_due_();
  }

  // The next to wake. Several workers can share the waking, which takes an interrupt for each thread.
  std::optional<PageRange> take(Instant now) {
    if (due() == kNever) return std::nullopt;
    const std::lock_guard lock(mutex_);
    if (waiting_.empty()) return std::nullopt;
    const auto [pages, pause] = waiting_.front();
    if (current_pause() == pause) {
      if (std::exchange(timed_, pause) != pause) deadline_ = now + kLongestWait;
      due_ = deadline_;
      if (now < deadline_) return std::nullopt;
      overdue_ = pause;
    }
    waiting_.pop_front();
    if (waiting_.empty()) due_ = kNever;
    return pages;
  }

  // When to call `take` at the latest.
  [[nodiscard]] Instant due() const { return due_; }

 private:
  struct Waiting {
    PageRange pages;
    uint32_t pause;
  };

  const channel::Pause& pause_;
  const std::function<void()> on_due_;
  std::atomic<uint32_t> overdue_ = 0;  // The last pause that has outlasted its deadline.
  std::atomic<Instant> due_ = kNever;
  SpinningMutex mutex_;
  std::deque<Waiting> waiting_;
  uint32_t timed_ = 0;  // The pause whose deadline this is.
  Instant deadline_{};
};

}  // namespace farfence::host
