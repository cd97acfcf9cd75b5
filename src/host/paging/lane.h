#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <optional>
#include <vector>

#include "crypto/page_seal.h"
#include "host/link/donor_window.h"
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

// The lane's reply. Its request last left at `sent`, if that is known.
inline DonorWindow::Reply bulk_reply(const Lane& lane, size_t pages, std::optional<Instant> sent,
                                     bool was_repeated, Instant now) {
  return {.pages = pages,
          .took = std::max(now - sent.value_or(now), std::chrono::round<Duration>(lane.reply_times.on_link)),
          .queued = std::chrono::round<Duration>(lane.reply_times.queued),
          .is_exact = sent && !was_repeated,
          .outside = std::chrono::round<Duration>(lane.reply_times.on_link + lane.reply_times.unread)};
}

}  // namespace farfence::host
