#pragma once

#include <absl/container/inlined_vector.h>

#include "channel/channel.h"
#include "crypto/page_seal.h"
#include "host/paging/lane.h"

namespace farfence::host {

// Pages that a worker has claimed from the outbox, and seals and sends outside the lock.
struct Shipment {
  struct Item {
    uint32_t slot = 0;
    Page page = 0;
    wire::Version version = 0;
  };
  struct Message {
    DonorIndex donor = 0;
    Address address;
    absl::InlinedVector<uint32_t, wire::kMaxPagesPerMessage> items;  // By their places in the shipment.
    absl::InlinedVector<wire::CopyId, wire::kMaxPagesPerMessage> copies;
  };

  // A page that may be unchanged. It is sent only if it proves not to be, by a later shipment.
  struct Comparison : Item {
    Seal seal{};  // That it would now have, under its old version.
  };

  [[nodiscard]] bool empty() const { return items.empty() && comparisons.empty(); }
  void send(const channel::Channel& channel, const PageSealer& sealer, Lane& lane);

  bool compress = false;
  size_t bytes_saved = 0;  // By that, in all messages.
  absl::InlinedVector<Item, 4 * wire::kMaxPagesPerMessage> items;
  absl::InlinedVector<Message, 8> messages;
  absl::InlinedVector<Comparison, 4 * wire::kMaxPagesPerMessage> comparisons;
};

}  // namespace farfence::host
