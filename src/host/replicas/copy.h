#pragma once

#include <absl/container/inlined_vector.h>

#include <bitset>

#include "host/state/records.h"

namespace farfence::host {

using PageSet = std::bitset<kExtentPages>;

// A copy with any is not complete.
enum class Forgery : uint8_t {
  none,
  suspected,  // A page of it, or of its donor, does not open. The rest have yet to be read.
  lasting,    // A page could not be mended.
};

struct Copy {
  CopyRef ref;
  // Its donor's, to which the rest applies. Zero until the donor has been heard. Only `follow_generations`
  // changes it, and that doubts the copy if the change may have cost it pages.
  uint64_t generation;
  bool granted;
  bool complete;          // It holds the latest version of every page whose frame may be reused.
  uint16_t failed_pulls;  // Syncs since it was last complete in which a source did not answer its donor.
  bool dispensable;       // It is new, and every write that it took went to enough other domains too.
  bool unfilled;          // It is new, and has never been complete.
  bool doubted;           // A restart or a loss may have cost it pages, but it has missed no write.
  bool unchecked;         // It is complete by its labels. Its donor has yet to read its pages.
  bool all_unread;
  Forgery forgery;
  uint32_t setbacks;  // See ExtentMap::setbacks.

  [[nodiscard]] DonorIndex donor() const { return ref.donor; }
  [[nodiscard]] wire::CopyId id() const { return ref.id; }
  [[nodiscard]] bool checked() const { return complete && !unchecked; }
};

using Copies = absl::InlinedVector<Copy, kMaxCopies>;
[[nodiscard]] Copies all_but(Copies copies, wire::CopyId id);
using CopyOfExtent = std::pair<Extent, wire::CopyId>;

// Somebody waits for an extent, so the grace period does not apply. Lasts until the extent is whole.
enum class Waiter : uint8_t { write = 1, read = 2 };

// Some of an extent's donors, in order. Unused places hold kMaxDonors.
using DonorSet = std::array<DonorIndex, kMaxCopies>;

}  // namespace farfence::host
