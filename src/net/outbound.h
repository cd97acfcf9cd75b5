// The way out for a session's messages: through the injected link, signed, and cut to fit the path.
#pragma once

#include "net/delay_line.h"
#include "net/session.h"
#include "net/udp_socket.h"

namespace farfence::net {

inline constexpr size_t kMaxScatteredParts = 32;

struct Outbound {
  Address to;
  Purpose purpose{};
  uint16_t lane = 0;
  uint64_t counter = 0;
  uint32_t callers_port = 0;
  Bytes head;
  Bytes payload;
  uint32_t stamp_ns = 0;
  QueueEcho echo;
  // Follows `payload`, from up to kMaxScatteredParts places. Only for a purpose whose tag leaves the payload
  // out.
  std::span<const Bytes> scattered;
  bool marked_alone = false;  // It bears the mark, though its class does not.
  Step step;

  [[nodiscard]] size_t size() const {
    size_t bytes = head.size() + payload.size();
    for (const Bytes part : scattered) bytes += part.size();
    return bytes;
  }
};

Outbound echo_of(const Delivery& ping, uint64_t counter);

// What an Ethernet carries for a message of this size.
size_t wire_bytes(size_t message_bytes, uint32_t datagram_bytes);

// Fills the largest datagram that this end would send on that path.
Bytes padding_for(const Path& path);

// One system call for nearly any message. `link` may be null.
void transmit(const UdpSocket& socket, InjectedLink* link, Session& session, const Outbound& message);

}  // namespace farfence::net
