// One way of a link that charges for each packet as well as for each byte, behind a deep queue. It is the
// link of tests/faults/clients/tunnel.cpp, but drops whole messages.
#pragma once

#include <deque>
#include <optional>

#include "base/time.h"

namespace farfence::scale {

struct Toll {
  Duration packet{};  // Zero: everything passes at once.
  uint64_t bits_per_second = 400'000'000;
  size_t mtu = 9000;
  size_t queue_bytes = 4 << 20;
};

class Bottleneck {
 public:
  // Returns when the message is through. Empty if it is dropped.
  std::optional<Instant> pass(const Toll& toll, size_t message_bytes, Instant now) {
    if (toll.packet == Duration::zero()) return now;
    for (; !queue_.empty() && queue_.front().through <= now; queue_.pop_front())
      bytes_ -= queue_.front().bytes;
    const size_t packets = (message_bytes - 1) / (toll.mtu - kAroundAPiece) + 1;
    const size_t bytes = message_bytes + packets * kAroundAPiece;
    if (bytes_ + bytes > toll.queue_bytes) return std::nullopt;
    bytes_ += bytes;
    const Duration cost = toll.packet * static_cast<int64_t>(packets) +
                          Duration(8 * bytes * std::nano::den / toll.bits_per_second);
    return queue_.emplace_back((queue_.empty() ? now : queue_.back().through) + cost, bytes).through;
  }

 private:
  static constexpr size_t kAroundAPiece = 100;  // The envelope, and the headers of IP and UDP.

  struct Queued {
    Queued(Instant through_at, size_t size) : through(through_at), bytes(size) {}

    Instant through;
    size_t bytes;
  };

  std::deque<Queued> queue_;
  size_t bytes_ = 0;
};

}  // namespace farfence::scale
