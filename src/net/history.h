// Keeps two runs of one caller apart, as when its machine is cloned, or set back to a snapshot.
//
// Both have the same keys and counters, so only what each has lived through since tells them apart. The
// caller numbers its requests to a listener, and says in each how many answers it has had. The run that is
// behind repeats numbers, so it gets no answers, and by the time that its numbers are new its count gives it
// away.
#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "base/time.h"
#include "net/envelope.h"
#include "net/replay_window.h"

namespace farfence::net {

// The other classes are reads, which change nothing.
constexpr bool makes_history(Traffic traffic) {
  return traffic == Traffic::bulk || traffic == Traffic::control;
}

// A request may be overtaken by so many others.
inline constexpr uint64_t kRememberedSteps = 8192;

// The caller's half, for one listener. Safe for any thread.
class OwnHistory {
 public:
  explicit OwnHistory(uint64_t name) : id(name) {}

  Step next_step() {
    const std::scoped_lock lock(mutex_);
    const uint32_t mark = marks_[++last_ % kRememberedSteps] = stamp_of(clock_now());
    return {last_, answers_, mark};
  }

  void on_answer() { ++answers_; }

  // Whether a step that the listener has taken must have come from another run.
  [[nodiscard]] bool excludes(const Step& step) const {
    const std::scoped_lock lock(mutex_);
    return step.number > last_ ||
           (last_ - step.number < kRememberedSteps && marks_[step.number % kRememberedSteps] != step.mark);
  }

  const uint64_t id;

 private:
  mutable std::mutex mutex_;
  uint64_t last_ = 0;
  std::atomic<uint32_t> answers_ = 0;
  std::array<uint32_t, kRememberedSteps> marks_{};
};

// The listener's half. It outlasts sessions, since either run may open a new one. Safe for any thread.
class HeardHistory {
 public:
  // Whether an authenticated step goes on from those before it.
  bool admit(const Step& step) {
    const std::scoped_lock lock(mutex_);
    if (first_ == 0) first_ = (latest_ = step).number;
    const bool is_latest = step.number > latest_.number;
    const bool has_forgotten_answers = is_latest && static_cast<int32_t>(step.answers - latest_.answers) < 0;
    if (step.number < first_ || has_forgotten_answers || !numbers_.admit(step.number)) return false;
    if (is_latest) latest_ = step;
    return true;
  }

  [[nodiscard]] Step latest() const {
    const std::scoped_lock lock(mutex_);
    return latest_;
  }

 private:
  mutable std::mutex mutex_;
  uint64_t first_ = 0;  // Lower numbers may have gone to this listener's predecessor.
  Step latest_;
  SizedReplayWindow<kRememberedSteps> numbers_;
};

}  // namespace farfence::net
