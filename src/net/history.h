// Keeps two runs of one caller apart, as when its machine is cloned, or set back to a snapshot.
//
// Both have the same keys and counters, so only what each has lived through since tells them apart. The
// caller numbers its requests to a listener, and says in each how many answers it has had. The run that is
// behind repeats numbers, so it gets no answers, and by the time that its numbers are new its count gives it
// away.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <mutex>

#include "base/time.h"
#include "net/envelope.h"
#include "net/history_book.h"
#include "net/replay_window.h"

namespace farfence::net {

// The other classes are reads, which change nothing.
constexpr bool makes_history(Traffic traffic) {
  return traffic == Traffic::bulk || traffic == Traffic::control;
}

// A request may be overtaken by so many others.
inline constexpr uint64_t kRememberedSteps = 8192;

// No one run can have taken both steps. The count wraps round, so it says nothing of two that are far apart.
constexpr bool forgets_answers(const Step& earlier, const Step& later) {
  return later.number - earlier.number <= INT32_MAX &&
         static_cast<int32_t>(later.answers - earlier.answers) < 0;
}

// The caller's half, for one listener. Safe for any thread.
class OwnHistory {
 public:
  // It goes on from `saved`, and keeps that up to date.
  explicit OwnHistory(uint64_t name, HistoryCounts* saved = nullptr)
      : id(name),
        saved_(saved),
        inherited_(saved != nullptr ? saved->steps.load() : 0),
        answers_(saved != nullptr ? saved->answers.load() : 0) {}

  Step next_step() {
    const std::scoped_lock lock(mutex_);
    const uint32_t mark = marks_[++last_ % kRememberedSteps] = stamp_of(clock_now());
    if (answered_.exchange(false)) ++answers_;
    if (saved_ != nullptr) {
      saved_->steps = last_;
      saved_->answers = answers_;
    }
    return {last_, static_cast<uint32_t>(answers_), mark};
  }

  // All between two steps count as one.
  void on_answer() { answered_ = true; }

  // Whether a step that the listener has taken must have come from another run.
  [[nodiscard]] bool excludes(const Step& step) const {
    const std::scoped_lock lock(mutex_);
    if (step.number > last_ || forgets_answers(step, {last_, static_cast<uint32_t>(answers_)})) return true;
    return step.number > inherited_ && last_ - step.number < kRememberedSteps &&
           marks_[step.number % kRememberedSteps] != step.mark;
  }

  const uint64_t id;

 private:
  mutable std::mutex mutex_;
  HistoryCounts* const saved_;
  const uint64_t inherited_;  // The marks of so many steps ended with earlier processes.
  uint64_t last_ = inherited_;
  uint64_t answers_;
  std::atomic<bool> answered_ = false;
  std::array<uint32_t, kRememberedSteps> marks_{};
};

// Keeps the latest step of each history for a listener's successor. Safe for any thread.
class HistoryKeeper {
 public:
  virtual ~HistoryKeeper() = default;
  // Its number is zero if there is none.
  [[nodiscard]] virtual Step recall(const CallerId& caller, uint64_t history) const = 0;
  virtual void keep(const CallerId& caller, uint64_t history, const Step& step) = 0;
};

// The listener's half. It outlasts sessions, since either run may open a new one. Safe for any thread.
class HeardHistory {
 public:
  HeardHistory() = default;
  // Goes on from a predecessor's `latest`. Each later one is given to `keep` before it is served.
  HeardHistory(const Step& latest, std::function<void(const Step&)> keep)
      : keep_(std::move(keep)), first_(latest.number != 0 ? latest.number + 1 : 0), latest_(latest) {}

  // Whether an authenticated step goes on from those before it.
  bool admit(const Step& step) {
    const std::scoped_lock lock(mutex_);
    if (first_ == 0) first_ = step.number;
    const bool is_latest = step.number > latest_.number;
    const bool has_forgotten_answers = is_latest && forgets_answers(latest_, step);
    if (step.number < first_ || has_forgotten_answers || !numbers_.admit(step.number)) return false;
    if (is_latest) latest_ = step;
    if (is_latest && keep_) keep_(step);
    return true;
  }

  [[nodiscard]] Step latest() const {
    const std::scoped_lock lock(mutex_);
    return latest_;
  }

 private:
  const std::function<void(const Step&)> keep_;
  mutable std::mutex mutex_;
  uint64_t first_ = 0;  // Lower numbers may have gone to this listener's predecessor.
  Step latest_;
  SizedReplayWindow<kRememberedSteps> numbers_;
};

}  // namespace farfence::net
