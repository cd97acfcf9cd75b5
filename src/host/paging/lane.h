#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <vector>

#include "host/link/outgoing.h"

namespace farfence::host {

inline constexpr int kMostBulkLanes = 8;

// A reply to a read, with its pages opened. Whether they are still wanted is decided later, under the lock.
struct OpenedReply {
  struct Item : wire::PageItem {
    bool genuine = false;  // It opened under the version that the item gives.
  };
  wire::Header header;
  absl::InlinedVector<Item, wire::kMaxPagesPerMessage> items;
};

// One thread's way through a partition: a socket, and room to work in outside the partition's lock.
// Only demand lanes serve faults. A partition has one or more of each kind.
struct Lane {
  Lane(Sender& socket, Traffic kind, uint64_t incarnation)
      : sender(socket), traffic(kind), outgoing(incarnation) {}

  Sender& sender;
  const Traffic traffic;
  unsigned rank = 0;  // Among bulk lanes: the lowest is offered work first.
  Outgoing outgoing;
  std::atomic<size_t> pages_awaited = 0;  // Read-ahead whose replies will come here. Changed under the lock.
  size_t reads_unanswered = 0;            // Requests, counting any that were lost. For its own thread.
  std::vector<OpenedReply> replies;       // Not yet claimed.
  std::vector<std::byte> plain;           // A page for each of their items.
  std::vector<wire::SealedPage> sealed;
};

}  // namespace farfence::host
