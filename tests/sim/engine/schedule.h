// Virtual time, and the threads of the simulated system.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/dice.h"
#include "base/time.h"

namespace farfence::sim {

using Task = std::function<void()>;

class Schedule {
 public:
  static constexpr Instant kStart = Instant() + 1h;

  [[nodiscard]] Instant now() const { return now_; }
  [[nodiscard]] uint64_t steps() const { return steps_; }

  void at(Instant when, Task task);
  void after(Duration delay, Task task) { at(now_ + delay, std::move(task)); }
  // For what destroys or inspects a node: it waits until no thread is in the middle of a step.
  void between_steps(Duration delay, Task task);

  void run_for(Duration duration);
  // From inside a step: the rest of the world runs on while this thread is off its core.
  void preempt_for(Duration duration);
  [[nodiscard]] bool any_preempted() const { return preempted_ != 0; }

 private:
  struct Event {
    Instant when;
    uint64_t order;
    Task task;

    bool operator<(const Event& other) const {
      return std::tie(when, order) > std::tie(other.when, other.order);
    }
  };

  bool run_next(Instant until);

  Instant now_ = kStart;
  uint64_t last_order_ = 0;
  uint64_t steps_ = 0;
  int preempted_ = 0;
  std::vector<Event> events_;  // A heap.
  std::vector<Task> held_back_;
};

// One thread. Its step returns when it wants to run again; each wake-up takes a random few microseconds.
class Actor {
 public:
  Actor(Schedule& schedule, Dice& dice, std::function<Instant()> step)
      : schedule_(schedule), dice_(dice), step_(std::move(step)) {}
  Actor(const Actor&) = delete;
  Actor& operator=(const Actor&) = delete;

  void wake() { wake_at(schedule_.now()); }
  void wake_at(Instant when);

 private:
  void run();

  Schedule& schedule_;
  Dice& dice_;
  std::function<Instant()> step_;
  std::shared_ptr<Actor*> self_ = std::make_shared<Actor*>(this);  // Its events outlive it.
  Instant due_ = kNever;
  uint64_t ticket_ = 0;
  bool running_ = false;
};

// Every order of magnitude between the two is equally likely.
Duration draw_duration(Dice& dice, Duration least, Duration most);

}  // namespace farfence::sim
