// The stand-in for one node's network link: a latency, and a queue each way. Unless it obeys marks, that
// knows nothing of classes. It only keeps time, and is safe for any thread. Senders send at once, and
// receivers do the waiting (see DelayLine), so the delay comes on top of whatever the sockets take.
#pragma once

#include <atomic>
#include <optional>

#include "net/caller.h"

namespace farfence::net {

class InjectedLink {
 public:
  // A message that finds a longer queue is dropped. A slow link still queues kLeastQueueBytes.
  static constexpr Duration kQueueLimit = 5ms;
  static constexpr size_t kLeastQueueBytes = 256 << 10;

  explicit InjectedLink(LinkInjection injection);

  // Joins the sending queue. Returns how long from now the last bit reaches the other node; empty if dropped.
  std::optional<Duration> depart(size_t message_bytes, Instant now, bool marked = false);
  // Joins the receiving queue. Returns when the message is through; empty if dropped. With no queue that is
  // `last_bit`, since the message came in while it was being sent. A port that looks late finds the
  // queue as it is `now`.
  std::optional<Instant> arrive(size_t message_bytes, Instant last_bit, Instant now, bool marked = false);
  [[nodiscard]] bool obeys_marks() const { return injection_.obeys_marks; }

 private:
  struct alignas(64) Queue {
    std::atomic<Instant> free_at{};
    std::atomic<Instant> free_of_marked_at{};
  };

  [[nodiscard]] Duration time_on_wire(size_t message_bytes) const;
  std::optional<Instant> book(Queue& queue, Instant earliest_start, Duration length, Instant now,
                              bool marked) const;
  std::optional<Instant> append(std::atomic<Instant>& free_at, Instant earliest_start, Duration length,
                                Instant now) const;

  const LinkInjection injection_;
  const Duration queue_limit_;
  Queue sending_;
  Queue receiving_;
};

}  // namespace farfence::net
