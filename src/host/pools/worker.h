#pragma once

#include <absl/container/flat_hash_map.h>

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
  [[nodiscard]] bool is_visiting() const { return visiting_ != 0; }

  ReplyTimes reply_times_;      // Of what receive last returned.
  SpinningMutex socket_mutex_;  // Others read the socket while this thread is busy or held up.

 private:
  friend class Pool;
  friend class Roster;

  void send(Address to, Traffic traffic, Bytes head, Bytes payload) final {
    const std::lock_guard lock(socket_mutex_);
    transmit(to, traffic, head, payload);
    ++unanswered_;
    pages_asked_ += wire::header_of(head).count;
    asked_at_ = seen_at_.load(std::memory_order_relaxed);
  }

  // For its own thread.
  Lane lane_;
  Instant worked_at_{};
  Instant listened_at_{};
  Instant asked_at_{};
  size_t pages_asked_ = 0;  // In this turn.
  size_t scan_from_ = 0;
  absl::flat_hash_map<uint32_t, PoolMember*> known_;  // Valid until the pool closes another member.
  uint64_t known_closings_ = 0;

  // By its own thread, at each step.
  alignas(64) std::atomic<Instant> seen_at_{};
  std::atomic<uint32_t> scans_ = 0;  // Odd while it looks at the watched members.

  // At each visit.
  alignas(64) std::atomic<unsigned> unanswered_ =
      0;                                // Recent requests on its socket, under whose lock it changes.
  std::atomic<uint32_t> visiting_ = 0;  // The number of the member that it is in, or about to enter.
  std::atomic<Duration> busy_{};
  std::atomic<uint64_t> visits_ = 0;

  // Changed under the pool's lock.
  alignas(64) std::atomic<bool> on_duty_ = false;  // It takes turns. Otherwise only its own replies.
  std::atomic<bool> asleep_ = false;
  std::atomic<bool> held_up_ = false;  // Blocked or preempted for longer than the pool's patience.
  std::atomic<bool> polling_ = false;
  std::atomic<Instant> look_again_at_{};  // While it is held up, for whether it is blocked.
  bool retired_ = true;
  Instant duty_changed_at_{};
  uint32_t blocked_in_ = 0;  // A member's number.
  bool listens_ = false;     // These two are of its last sleep on duty.
  Instant wakes_at_ = kNever;
};

}  // namespace farfence::host
