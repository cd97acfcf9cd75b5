#pragma once

#include <absl/container/inlined_vector.h>

#include <array>

#include "host/pools/worker.h"

namespace farfence::host {

// A pool's workers, and which of them are on duty: the first few that are not held up.
// It changes under the pool's lock.
class Roster {
 public:
  // Waking another CPU takes as long as a miss, so these are rung once the lock is released.
  class Rings {
   public:
    Rings() = default;
    Rings(const Rings&) = delete;
    ~Rings() {
      for (Worker* worker : workers_) worker->ring();
    }

   private:
    friend Roster;
    absl::InlinedVector<Worker*, 4> workers_;
  };

  static constexpr size_t kMostWorkers = 256;  // With the retired, some of whom may be slow to leave.

  // Without the lock too. The retired stay listed, as sleepers, until they are added again.
  [[nodiscard]] std::span<Worker* const> workers() const { return std::span(workers_).first(count_); }
  [[nodiscard]] bool any_held_up() const { return held_up_ != 0; }
  [[nodiscard]] bool any_asleep_on_duty() const { return asleep_on_duty_ != 0; }
  [[nodiscard]] unsigned polling() const { return polling_; }

  [[nodiscard]] unsigned employed() const { return employed_; }
  [[nodiscard]] unsigned wanted() const { return wanted_; }
  [[nodiscard]] bool short_handed() const { return on_duty_ < wanted_; }
  [[nodiscard]] bool all_asleep() const { return asleep_on_duty_ == on_duty_; }
  // Of those that sleep on duty.
  [[nodiscard]] bool any_listens() const;
  [[nodiscard]] Instant next_waking() const;

  void add(Worker& worker, Instant now, Rings& rings);
  void retire(Worker& worker);
  void want(unsigned workers, Instant now, Rings& rings);
  void set_held_up(Worker& worker, bool held_up, Instant now, Rings& rings);
  void set_asleep(Worker& worker, bool asleep);
  void set_polling(Worker& worker, bool polling);
  // Wakes one that sleeps on duty, if any does.
  void wake_one(Instant now, Rings& rings);

 private:
  void assign_duty(Instant now, Rings& rings);
  void wake(Worker& worker, Instant now, Rings& rings);

  std::array<Worker*, kMostWorkers> workers_{};
  std::atomic<size_t> count_ = 0;
  unsigned employed_ = 0;
  unsigned wanted_ = 1;
  unsigned on_duty_ = 0;
  std::atomic<unsigned> asleep_on_duty_ = 0;
  std::atomic<unsigned> held_up_ = 0;
  std::atomic<unsigned> polling_ = 0;
};

}  // namespace farfence::host
