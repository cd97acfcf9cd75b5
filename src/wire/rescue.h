// How donors look after the copies of a host that does not.
#pragma once

#include "base/text.h"
#include "wire/copies.h"
#include "wire/pages.h"

namespace farfence::wire {

struct Absentee {
  CallerId id{};
  Name name;
  uint64_t home = 0;
};

// As one donor sees it. Where donors differ, the later of these counts.
enum class HostState : uint32_t {
  unknown,
  stalled,
  keeps_two,  // It copes, except with third copies.
  coping,
};

constexpr bool looks_after(HostState host, uint64_t ticket) {
  return host >= (copies_wanted(ticket) == kLeastCopies ? HostState::keeps_two : HostState::coping);
}

struct Surveyed {
  Name failure_domain;
  uint32_t room_extents = 0;  // For rescues.
  HostState host{};
  uint64_t pages_pulled = 0;        // From anyone, since the donor started.
  uint64_t room_despite_drain = 0;  // For second copies that no other donor can take.
};

// A donor shows another the pages of one of its copies.
struct Offer {
  Address listens_at;
  CopyId copy = 0;
  uint64_t ticket = 0;
  uint64_t wants_rescue = 0;  // Otherwise they are only for the copies that the other has.
  std::array<Version, kExtentPages> versions{};
  uint64_t shared_digest = 0;  // The copy's, if it is read-only.
  uint64_t is_third = 0;       // Nonzero if another failure domain has the same pages already.
};

struct OfferAnswer {
  CallerId owner{};
  CopyId copy = 0;       // That was offered.
  PageBits lacking{};    // No copy here has that version, or a later one.
  uint64_t pulling = 0;  // One if it has a place for some of those, and no reason to expect failure.
};

}  // namespace farfence::wire
