#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "base/text.h"
#include "host/daemon/sampler/stillness.h"

namespace farfence::host {

// The waits of processes that have no partition yet. A stopped or frozen one awaits nothing. Safe for any
// thread.
class AttachWaits {
 public:
  struct Attaching {
    Name run;  // Empty if the door has yet to take the caller from its queue.
    int pid = 0;
    Instant since = kNever;
  };
  using Handshake = std::list<Attaching>::const_iterator;

  explicit AttachWaits(int door_socket) : door_socket_(door_socket) {}

  void look_at_queue();  // Now and then.
  void on_accepted() { ++accepted_; }
  Handshake begin_handshake(const Attaching& attaching);
  void end_handshake(Handshake handshake);

  [[nodiscard]] Attaching longest() const;

 private:
  const int door_socket_;
  std::atomic<uint64_t> accepted_ = 0;

  mutable std::mutex mutex_;  // Not held over /proc, which can block.
  Stillness door_queue_;
  std::list<Attaching> handshakes_;  // The oldest first.
};

}  // namespace farfence::host
