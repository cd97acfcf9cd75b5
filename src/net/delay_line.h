// Holds one port's received messages for as long as the injected link would have taken to bring them.
// A message is first in flight, for the delay that its sender asked, and then in the node's receiving queue.
#pragma once

#include <list>

#include "net/buffer.h"
#include "net/envelope.h"
#include "net/injected_link.h"

namespace farfence::net {

// An authenticated message.
struct Delivery {
  Bytes message;
  Address from;
  uint64_t session = 0;
  uint16_t lane = 0;
  CallerId sender{};      // The public key of the session's other end,
  bool admitted = false;  // and whether that may act as a donor.
  Instant due{};          // While it is held: when it leaves its present stage.
  Purpose purpose{};
  // Bulk only.
  Instant arrived{};  // Off the link, however much later a thread took it.
  uint32_t stamp_ns = 0;
  QueueEcho echo;

  [[nodiscard]] bool is_marked() const {
    const bool is_ping = purpose == Purpose::ping || purpose == Purpose::ping_echo;
    return is_ping ? wire::resized<MarkFinder::Ping>(message).marked != 0 : goes_first(traffic_of(lane));
  }
};

class DelayLine {
 public:
  static constexpr size_t kMaxMessages = 4096;

  // Without a link there is no receiving queue.
  explicit DelayLine(InjectedLink* link) : link_(link) {}

  // Takes the buffer that the message lies in, and leaves another. Drops the message if the line is full.
  void hold(const Delivery& delivery, Buffer& buffer, Instant lands_at);
  // The message is valid until the next call of either.
  std::optional<Delivery> release(Instant now);

  [[nodiscard]] bool empty() const { return in_flight_.empty() && queued_.empty(); }
  [[nodiscard]] Instant next_due() const;

 private:
  struct Held {
    Delivery delivery;
    Buffer buffer = make_buffer();
  };
  using List = std::list<Held>;

  [[nodiscard]] bool may_pass(const Delivery& later, const Delivery& earlier) const;
  void recycle_front(List& list);

  InjectedLink* link_;
  List in_flight_;  // By due time, like queued_.
  List queued_;
  List spare_;  // The most recently used first, since it is in the processor's cache.
};

}  // namespace farfence::net
