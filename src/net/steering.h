// Several sockets share a listener's address, and a small program in the kernel picks one for each datagram.
// So each thread has a queue of its own, and callers and firewalls need know of only one port.
#pragma once

#include "net/udp_socket.h"

namespace farfence::net {

// Sockets are numbered in the order in which they were bound.
struct SocketRange {
  uint32_t first = 0;
  uint32_t count = 1;
};

// From now on, a lane's requests go to the sockets of its class in turn, and all pieces of one request to the
// same. Any other datagram goes to socket zero.
Result<> steer(const UdpSocket& any_of_them, const ByTraffic<SocketRange>& ranges);

}  // namespace farfence::net
