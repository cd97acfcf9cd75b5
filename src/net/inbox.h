// One port's way in: reads datagrams, joins pieces, has the port check them, and applies the injected link.
#pragma once

#include "net/delay_line.h"
#include "net/reassembly.h"
#include "net/udp_socket.h"

namespace farfence::net {

// The decisions in which a caller's port and a listener's differ.
class Gate {
 public:
  virtual ~Gate() = default;
  // True for a piece of a message in a known session. Deals with any other datagram itself.
  virtual bool screen(const Piece& piece, Address from) = 0;
  // Directly follows the screening of the message's last piece. Empty unless it is authentic and new.
  virtual std::optional<Delivery> admit(const Piece& last, Bytes message, Address from) = 0;
};

class Inbox {
 public:
  // Ports that share a socket share its reassembly too. `link` may be null.
  Inbox(const UdpSocket& socket, Reassembly& reassembly, InjectedLink* link)
      : socket_(&socket), reassembly_(reassembly), has_link_(link != nullptr), delay_line_(link) {}

  // The message is valid until the next call.
  std::optional<Delivery> receive(Gate& gate);
  [[nodiscard]] Instant next_due() const { return unread_.empty() ? delay_line_.next_due() : Instant{}; }

  [[nodiscard]] const UdpSocket& socket() const { return *socket_; }
  // Only when receive has just given nothing.
  void turn_to(const UdpSocket& socket) { socket_ = &socket; }

 private:
  void read_socket();
  std::optional<Delivery> examine(const Piece& piece, Gate& gate);

  const UdpSocket* socket_;
  Reassembly& reassembly_;
  const bool has_link_;
  DelayLine delay_line_;
  Buffer received_ = make_buffer();
  std::span<std::byte> unread_;  // The part of received_ that is still to be examined.
  Address from_;
  Instant arrived_{};
  Instant found_empty_at_{};
  Buffer assembled_ = make_buffer();
};

}  // namespace farfence::net
