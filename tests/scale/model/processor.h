// What the daemons' work costs, and the threads that it waits for. Each thread has a core of its own, unless
// its node is short of them.
// The costs were measured on AMD guests: journal/fleet-model.md.
#pragma once

#include <algorithm>
#include <deque>
#include <random>
#include <vector>

#include "base/dice.h"
#include "model/timeline.h"

namespace farfence::scale {

struct Cost {
  Duration message;
  Duration page;

  [[nodiscard]] constexpr Duration of(size_t pages) const {
    return message + page * static_cast<int64_t>(pages);
  }
};

inline constexpr Cost kDonorRead{8700ns, 830ns};
inline constexpr Cost kDonorCopy{8700ns, 1350ns};  // A write, or taking in a pull.
inline constexpr Cost kHostMiss{16us, 0us};
inline constexpr Cost kHostScan{0us, 5500ns};  // Either way.
// To send or receive any message on a crowded machine, where each wakes a thread: journal/light-hosts.md.
inline constexpr Cost kCrowdedMessage{25us, 1us};

inline constexpr size_t kDonorReaders = 12;
inline constexpr size_t kDonorBulkThreads = 8;
inline constexpr size_t kDonorPullers = 4;
inline constexpr size_t kHostUrgentWorkers = 8;
inline constexpr size_t kHostBulkWorkers = 3;  // As beside services.

class Threads {
 public:
  explicit Threads(size_t count) : free_at_(count) {}

  [[nodiscard]] Instant free_at() const { return std::ranges::min(free_at_); }
  // On the thread that is free first. Returns when it is done.
  Instant run(Duration work, Instant now) {
    return run_on(std::ranges::min_element(free_at_) - free_at_.begin(), work, now);
  }
  Instant run_on(size_t thread, Duration work, Instant now) {
    worked += work;
    return free_at_[thread] = std::max(free_at_[thread], now) + work;
  }

  Duration worked{};

 private:
  std::vector<Instant> free_at_;
};

// A node's part of the cores. If that is limited, the node stands still whenever it has used up its part of a
// period, as in a cgroup, and all that it receives waits its turn in one socket.
class Processor final : private Task {
 public:
  Processor(Timeline& timeline, uint64_t seed)
      : Task(timeline), phase_(scramble(seed) % kPeriod.count()), random_(seed) {}

  [[nodiscard]] bool is_limited() const { return cores != 0; }
  [[nodiscard]] bool has_backlog() const { return waiting_.size() > 1; }
  [[nodiscard]] bool is_full() const { return waiting_.size() >= kMostWaiting; }
  // When a thread that reads its socket first may next do anything else.
  [[nodiscard]] Instant free_at() const { return waiting_.empty() ? free_at_ : free_at_ + 1ms; }

  void spend(Duration work, Instant now) {
    if (!is_limited()) return;
    suffer_theft(now);
    spent_until_ = std::max(spent_until_, start_of_period(now)) + std::chrono::round<Duration>(work / cores);
    free_at_ = std::max(std::max(free_at_, now) + work, start_of_period(spent_until_));
  }
  void await_turn(scale::Event& message) {
    waiting_.push_back(&message);
    wake(free_at_);
  }

  double cores = 0;
  double stolen = 0;  // The part of the time for which a limited node stands still anyway, in pauses.

 private:
  static constexpr Duration kPeriod = 100ms;
  static constexpr size_t kMostWaiting = 30'000;

  [[nodiscard]] Instant start_of_period(Instant time) const {
    return time - (time.time_since_epoch() + phase_) % kPeriod;
  }

  // As by a hypervisor. Half of the pauses are under 4 ms, and one in a hundred is over 80.
  void suffer_theft(Instant now) {
    if (stolen == 0) next_pause_ = now;
    while (next_pause_ < now) {
      const double pause = std::min(std::lognormal_distribution(std::log(4e6), 1.3)(random_), 4e8);
      next_pause_ += Duration(std::llround(pause));
      free_at_ = std::max(free_at_, next_pause_);
      next_pause_ +=
          Duration(std::llround(std::exponential_distribution(stolen / (1 - stolen) / 9e6)(random_)));
    }
  }

  Instant step(Instant now) override {
    suffer_theft(now);
    for (; !waiting_.empty() && now >= free_at_; waiting_.pop_front()) waiting_.front()->happen(now);
    return waiting_.empty() ? kNever : free_at_;
  }

  Duration phase_;
  std::mt19937_64 random_;
  Instant next_pause_{};
  std::deque<scale::Event*> waiting_;
  Instant spent_until_{};  // The work so far is its part of the time until then.
  Instant free_at_{};
};

}  // namespace farfence::scale
