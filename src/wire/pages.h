// How pages are read and written.
#pragma once

#include "wire/copies.h"
#include "wire/transport.h"

namespace farfence::wire {

using Version = uint64_t;  // Unique on its host, and rising. Zero means "no page".

using PageBits = std::array<uint64_t, kExtentPages / 64>;  // One for each offset.

inline constexpr size_t kMaxPagesPerMessage = 15;
inline constexpr size_t kMaxPagesPerStream = 240;

// A donor that pulls names the copy's owner and shows its ticket. A host leaves both zero.
struct Read {
  CallerId owner{};
  uint64_t ticket = 0;
  // Not zero if a scan waits for it. Its next read then comes soon, or is in no hurry.
  uint64_t holds_up_scan = 0;
  // Not zero if the donor is to check the pages, as it does for a pull. A host that cannot open a page asks
  // again in this way, so that the donor finds the damage.
  uint64_t checked = 0;
  uint64_t may_shorten = 0;  // Not zero if the reply may leave blank blocks out.
};

// read: asks for this version or a later one; the reply gives the version sent.
// write: a version older than the donor's is not stored, and is acknowledged all the same.
struct PageItem {
  CopyId copy = 0;
  Version version = 0;
  uint32_t tag = 0;  // Echoed.
  uint16_t offset = 0;
  Status status = Status::ok;
  uint8_t omitted_blocks = 0;  // Of its page in this message. See short_pages.h.
};

// Makes a bulk read a *stream*: it may name up to kMaxPagesPerStream, and gets several replies, in order.
struct Pace {
  uint32_t pages_per_reply = 0;
  uint32_t gap_ns = 0;  // From each reply until the next.
};

struct SealedPage {
  static constexpr bool kIsPayload = true;

  std::array<std::byte, kPageBytes> ciphertext;
  std::array<std::byte, 16> seal;
  uint64_t checksum;  // page_checksum, which anyone can verify without the key.
};

// Stands in for pages, when a host times a donor.
inline constexpr std::array<std::byte, kMaxPagesPerMessage * kPageBytes> kTrialLoad{};

}  // namespace farfence::wire
