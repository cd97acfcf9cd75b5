#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <vector>

#include "crypto/page_seal.h"
#include "host/link/outgoing.h"
#include "host/paging/process.h"
#include "host/paging/run_waits.h"

namespace farfence::host {

// A reply to a read, with its pages opened. Whether they are still wanted is decided later, under the lock.
struct OpenedReply {
  struct Item : wire::PageItem {
    bool genuine = false;        // It opened under the version that the item gives.
    bool checksum_fits = false;  // It did not, though it is as its donor sent it.
    Seal seal{};
  };
  absl::InlinedVector<Item, wire::kMaxPagesPerMessage> items;
  std::vector<std::byte> plain = std::vector<std::byte>(wire::kMaxPagesPerMessage * kPageBytes);
};

// What one thread brings to a partition: a socket, and room to work in outside the partition's lock.
struct Lane {
  Lane(Sender& socket, uint64_t incarnation) : sender(socket), outgoing(incarnation) {}

  Sender& sender;
  Outgoing outgoing;
  std::vector<Fault> faults;
  std::vector<wire::SealedPage> sealed;
  // When it last asked for read-ahead that a thread waits for. For any thread.
  alignas(64) std::atomic<Instant> began_batch_at{};

  // The reply in hand.
  alignas(64) wire::Header header;
  ReplyTimes reply_times;
  OpenedReply read;              // If it answers a read.
  std::vector<std::byte> reply;  // Otherwise.
};

}  // namespace farfence::host
