#pragma once

#include <vector>

#include "host/link/outgoing.h"

namespace farfence::host {

// One thread's way through a partition: a socket, and room to work in outside the partition's lock.
// A partition has one demand lane, which alone serves faults, and one or more bulk lanes.
struct Lane {
  Lane(Sender& socket, Traffic kind, uint64_t incarnation)
      : sender(socket), traffic(kind), outgoing(incarnation) {}

  Sender& sender;
  const Traffic traffic;
  Outgoing outgoing;
  size_t pages_awaited = 0;  // Read-ahead whose replies will come here. Under the partition's lock.
  std::vector<std::byte> plain;
  std::vector<wire::SealedPage> sealed;
};

}  // namespace farfence::host
