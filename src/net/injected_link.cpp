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

std::optional<Duration> InjectedLink::depart(size_t message_bytes, Instant now) {
  const auto sent = book(sending_, now, time_on_wire(message_bytes), now);
  if (!sent) return std::nullopt;
  return *sent - now + injection_.latency;
}

std::optional<Instant> InjectedLink::arrive(size_t message_bytes, Instant last_bit, Instant now) {
  const Duration length = time_on_wire(message_bytes);
  return book(receiving_, last_bit - length, length, now);
}

Duration InjectedLink::time_on_wire(size_t message_bytes) const {
  if (injection_.bits_per_second == 0) return {};
  const uint64_t bits = 8 * (message_bytes + sizeof(Envelope) + kIpAndUdpHeaderBytes);
  return Duration((bits * std::nano::den - 1) / injection_.bits_per_second + 1);
}

std::optional<Instant> InjectedLink::book(Queue& queue, Instant earliest_start, Duration length,
                                          Instant now) const {
  if (length == Duration::zero()) return earliest_start;
  Instant free_at = queue.free_at.load(std::memory_order_relaxed);
  Instant end;
  do {
    if (free_at - now > queue_limit_) return std::nullopt;
    end = std::max(free_at, earliest_start) + length;
  } while (!queue.free_at.compare_exchange_weak(free_at, end, std::memory_order_relaxed));
  return end;
}

}  // namespace farfence::net
