#include "net/injected_link.h"

#include <algorithm>

#include "net/envelope.h"
#include "net/udp_socket.h"

namespace farfence::net {

std::shared_ptr<InjectedLink> make_link(LinkInjection injection) {
  if (injection.latency == Duration::zero() && injection.bits_per_second == 0) return nullptr;
  return std::make_shared<InjectedLink>(injection);
}

InjectedLink::InjectedLink(LinkInjection injection)
    : injection_(injection), queue_limit_(std::max(kQueueLimit, time_on_wire(kLeastQueueBytes))) {}

std::optional<Duration> InjectedLink::depart(size_t message_bytes, Instant now, bool marked) {
  const auto sent = book(sending_, now, time_on_wire(message_bytes), now, marked);
  if (!sent) return std::nullopt;
  return *sent - now + injection_.latency;
}

std::optional<Instant> InjectedLink::arrive(size_t message_bytes, Instant last_bit, Instant now,
                                            bool marked) {
  const Duration length = time_on_wire(message_bytes);
  return book(receiving_, last_bit - length, length, now, marked);
}

Duration InjectedLink::time_on_wire(size_t message_bytes) const {
  if (injection_.bits_per_second == 0) return {};
  const uint64_t bits = 8 * (message_bytes + sizeof(Envelope) + kIpAndUdpHeaderBytes);
  return Duration((bits * std::nano::den - 1) / injection_.bits_per_second + 1);
}

// A marked message waits for a whole frame of whatever is passing, and for the marked ones before it. It
// takes its time from the unmarked ones that come later.
std::optional<Instant> InjectedLink::book(Queue& queue, Instant earliest_start, Duration length, Instant now,
                                          bool marked) const {
  constexpr size_t kFrameBytes = 1500;
  if (length == Duration::zero()) return earliest_start;
  if (!marked || !obeys_marks()) return append(queue.free_at, earliest_start, length, now);
  const Instant after_frame = std::clamp(queue.free_at.load(std::memory_order_relaxed), earliest_start,
                                         earliest_start + time_on_wire(kFrameBytes));
  append(queue.free_at, earliest_start, length, now);
  return append(queue.free_of_marked_at, after_frame, length, now);
}

std::optional<Instant> InjectedLink::append(std::atomic<Instant>& free_at, Instant earliest_start,
                                            Duration length, Instant now) const {
  Instant before = free_at.load(std::memory_order_relaxed);
  Instant end;
  do {
    if (before - now > queue_limit_) return std::nullopt;
    end = std::max(before, earliest_start) + length;
  } while (!free_at.compare_exchange_weak(before, end, std::memory_order_relaxed));
  return end;
}

}  // namespace farfence::net
