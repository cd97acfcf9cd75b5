// How copies are granted, listed and freed.
//
// A *copy* is one donor's replica of one extent. Its host names it, and never uses a name twice, so a late
// request cannot hit a newer copy. A donor keeps the copies of each host apart, by CallerId.
//
// All copies of one extent bear the same *ticket*. It lets donors find each other's, and read them.
// A *rescue* is a copy that a donor made, and named, because the host did not.
#pragma once

#include <array>

#include "base/geometry.h"
#include "base/time.h"
#include "wire/header.h"

namespace farfence::wire {

using CopyId = uint64_t;

inline constexpr CopyId kFirstRescue = CopyId{1} << 47;  // Rescues' ids are below twice this.
constexpr bool is_rescue(CopyId copy) { return copy >= kFirstRescue; }

// A process's first ticket is a multiple of kTicketsOfProcess, or one more if it keeps three copies.
inline constexpr uint64_t kTicketStep = 2;
inline constexpr uint64_t kTicketsOfProcess = kTicketStep * kArenaExtents;
constexpr uint64_t ticket_of(uint64_t first_ticket, Extent extent) {
  return first_ticket + kTicketStep * extent;
}
constexpr size_t copies_wanted(uint64_t ticket) { return kLeastCopies + ticket % kTicketStep; }
static_assert(copies_wanted(kTicketStep - 1) == kMostCopies);

// In a fleet so small, one process may need every donor's link, and no placement makes two deaths harmless.
inline constexpr size_t kMostDonorsToScatterOver = 8;

inline constexpr uint32_t kFullCeiling = 1'000'000;
inline constexpr size_t kMaxCopiesPerMessage = 1024;

struct Grant {
  uint64_t ticket = 0;              // The process's first. Never zero.
  uint32_t ceiling_millionths = 0;  // Refuse a copy that would commit more than this part of the capacity.
  // Nonzero if the host has heard that this donor drains. If it does, it puts off the grants of other hosts.
  uint32_t knows_of_drain = 0;
  // DonorInfo::drains, as the host last heard it. The ceiling must allow for every drain, so unless this
  // matches, only repairs are granted.
  uint64_t drains_heard = 0;
  // Reserved::for_each_of_two, of what the ceiling leaves to other hosts. If they have reserved more since,
  // the donor keeps the difference free.
  uint64_t reserved_heard = UINT64_MAX;
  uint64_t despite_drain = 0;  // Nonzero for second copies that no other donor can take.
};

// Clones that are *read-only* take the room of one copy between them. Stores may hold some that 0.6.0 asked
// for, which hosts of 0.6.1 still part and donors still rescue.
enum class Sharing : uint8_t {
  none,
  share,  // The clone and its original become read-only.
  part,   // The copy exists, and is to have room of its own. No clone up to `clone_of` may share it any more.
};

// Granting a copy that exists changes nothing, and is ok, unless it is to part.
struct GrantItem {
  CopyId copy = 0;
  CopyId clone_of = 0;  // If not zero, the new copy starts as a snapshot of this one.
  Extent tag = 0;       // Decides the copy's ticket, and is echoed.
  Status status = Status::ok;
  Sharing sharing = Sharing::none;
  uint16_t attempt = 0;  // Echoed.
};

// The host may be paused, or its machine suspended, between its decision and the sending.
struct FreeItem {
  CopyId copy = 0;
  Instant deadline = kNever;  // By the donor's clock. After it the copy stays.
};

struct List {
  CopyId after = 0;  // A reply that is not full is the last.
};

inline constexpr size_t kMaxTicketsPerMessage = 256;  // Also the holdings in a full reply to list.

struct Holding {
  CopyId copy = 0;
  uint64_t ticket = 0;
  uint64_t digest = 0;  // Of its pages' versions. Zero if it has no page.
};

}  // namespace farfence::wire
