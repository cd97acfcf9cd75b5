#include "host/daemon/door/attach_waits.h"

#include <poll.h>

#include "host/daemon/sampler/readings.h"

namespace farfence::host {

void AttachWaits::look_at_queue() {
  const std::lock_guard lock(mutex_);
  const uint64_t accepted = accepted_;
  pollfd queue{.fd = door_socket_, .events = POLLIN};
  door_queue_.observe(poll(&queue, 1, 0) == 1, accepted);
}

AttachWaits::Handshake AttachWaits::begin_handshake(const Attaching& attaching) {
  const std::lock_guard lock(mutex_);
  return handshakes_.insert(handshakes_.end(), attaching);
}

void AttachWaits::end_handshake(Handshake handshake) {
  const std::lock_guard lock(mutex_);
  handshakes_.erase(handshake);
}

AttachWaits::Attaching AttachWaits::longest() const {
  std::unique_lock lock(mutex_);
  const Attaching queued{.since = door_queue_.since_if_still(accepted_)};
  const std::list<Attaching> handshakes = handshakes_;
  lock.unlock();
  const auto oldest =
      std::ranges::find_if(handshakes, [](const Attaching& one) { return !is_stopped(one.pid); });
  return oldest != handshakes.end() && oldest->since < queued.since ? *oldest : queued;
}

}  // namespace farfence::host
