#pragma once

#include <atomic>
#include <mutex>

#include "net/udp_socket.h"

namespace farfence::net {

// The address from which all of a caller's ports send to one listener, where none was configured. The kernel
// may pick another for each port, but a session holds for only one. Safe for any thread.
class SourceChoice {
 public:
  Ip for_request(Address to, Instant now) {
    constexpr Duration kChooseAgainAfter = 250ms;  // The address, or its link, may be gone.
    const std::scoped_lock lock(mutex_);
    if (source_.is_any() || unanswered_since_.load() <= now - kChooseAgainAfter) {
      source_ = UdpSocket::source_for(to);
      unanswered_since_ = kNever;
    }
    Instant answered = kNever;
    unanswered_since_.compare_exchange_strong(answered, now);
    return source_;
  }

  void on_answer() { unanswered_since_ = kNever; }

 private:
  std::mutex mutex_;
  Ip source_;
  std::atomic<Instant> unanswered_since_ = kNever;
};

}  // namespace farfence::net
