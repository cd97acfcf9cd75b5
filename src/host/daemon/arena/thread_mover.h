#pragma once

#include <memory>
#include <mutex>

#include "channel/channel.h"
#include "host/daemon/arena/core_watch.h"

namespace farfence::host {

// The daemon's side of channel::MovedThread, for one process. Safe for any thread.
class ThreadMover {
 public:
  struct Waiter {
    uint32_t slot;
    int tid;          // As the daemon knows it.
    uint32_t core;    // On which it faulted.
    uint32_t answer;  // Which it has yet to take.
    Instant faulted_at;
  };

  explicit ThreadMover(channel::Channel& channel) : channel_(channel) {}

  // Does nothing unless the process wants moves. It can block.
  void prepare();
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // Does nothing if the thread has a core, or none is idle. One that has left without its answer loses that.
  void move_to_idle_core(const Waiter& waiter);
  // An earlier daemon may have ended in the middle of a move.
  void finish_any_move(int pid);

 private:
  [[nodiscard]] bool has_left(const Waiter& waiter) const;
  void finish(uint32_t slot, int tid, const cpu_set_t& allowed);

  channel::Channel& channel_;
  std::atomic<bool> is_ready_ = false;
  std::mutex mutex_;  // No poller waits for it.
  std::shared_ptr<CoreWatch> cores_;
};

}  // namespace farfence::host
