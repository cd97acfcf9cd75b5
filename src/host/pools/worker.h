#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "base/spinning_mutex.h"
#include "host/paging/lane.h"

namespace farfence::host {

class PoolMember;

// One thread of a pool, with a socket of its own. The daemon and the simulator each supply the socket and the
// thread, which calls Pool::step and Pool::rest.
class Worker : private Sender {
 public:
  explicit Worker(uint64_t incarnation) : lane_(*this, incarnation) {}

 protected:
  // No call blocks. The reply is valid until the next.
  virtual std::optional<Bytes> receive() = 0;
  virtual void transmit(Address to, Traffic traffic, Bytes head, Bytes payload) = 0;
  // Ends the thread's present or next sleep.
  virtual void ring() = 0;
  // Whether the thread waits for something other than a core.
  [[nodiscard]] virtual bool is_blocked() const { return true; }

  SpinningMutex socket_mutex_;  // Others read the socket while this thread is held up, or maps a run.

 private:
  friend class Pool;
  friend class Roster;

  void send(Address to, Traffic traffic, Bytes head, Bytes payload) final {
    const std::lock_guard lock(socket_mutex_);
    transmit(to, traffic, head, payload);
  }

  // For its own thread.
  Lane lane_;
  Instant worked_at_{};
  Instant listened_at_{};

  // By its own thread, at each step.
  alignas(64) std::atomic<Instant> seen_at_{};
  std::atomic<uint32_t> scans_ = 0;  // Odd while it looks at the watched members.

  // Changed under the pool's lock.
  alignas(64) std::atomic<bool> on_duty_ = false;  // It takes turns. Otherwise only its own replies.
  std::atomic<bool> asleep_ = false;
  std::atomic<bool> held_up_ = false;  // Blocked or preempted for longer than the pool's patience.
  std::atomic<bool> polling_ = false;
  bool retired_ = true;
  Instant duty_changed_at_{};
  std::atomic<PoolMember*> visiting_ = nullptr;
};

}  // namespace farfence::host
