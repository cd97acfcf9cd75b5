#pragma once

#include <absl/container/inlined_vector.h>

#include <list>

#include "base/time.h"
#include "wire/codec.h"
#include "wire/pages.h"

namespace farfence::host {

// Joins the short replies of a stream into full ones. Short messages let services' reads through, but a visit
// to a partition and a call to map pages cost as much as four pages do. For one socket.
class ReplyJoiner {
 public:
  // Each returns a reply to act on, which is valid until the next call.
  std::optional<Bytes> add(Bytes reply, Instant now);
  // What was kept for a reply that has not come.
  std::optional<Bytes> take_overdue(Instant now);
  [[nodiscard]] Instant next_due() const;

 private:
  static constexpr size_t kLongestHead =
      2 * sizeof(wire::Run) + sizeof(wire::Header) + wire::kMaxPagesPerMessage * sizeof(wire::PageItem);

  struct Partial {
    wire::Header header;
    absl::InlinedVector<wire::PageItem, wire::kMaxPagesPerMessage> items;
    std::vector<std::byte> bytes;  // Room for the head, and then the payload.
    Instant due;
  };
  using Partials = std::list<Partial>;

  Partials::iterator start();
  Bytes finish(Partials::iterator partial);

  Partials partials_;
  Partials spare_;
  wire::Writer head_;
};

}  // namespace farfence::host
