// How nodes join a donor, see that it lives, and learn of the others.
#pragma once

#include "base/dice.h"
#include "base/text.h"
#include "base/time.h"
#include "wire/transport.h"

namespace farfence::wire {

// A donor that is silent for this long has its copies made again elsewhere. An upgrade takes less.
inline constexpr Duration kDonorDownAfter = 3s;
// Donors look after the copies of a host that has shown none of them progress for this long.
inline constexpr Duration kHostAwayAfter = 10s;

enum class Role : uint32_t { host, donor };

inline constexpr uint64_t kNotCounted = UINT32_MAX;

// Joins the caller to the donor, and proves the donor alive.
struct Heartbeat {
  Name name;
  Address listens_at;
  Role role{};
  uint32_t home = 0;  // This and the next five are for hosts. See host/state/boot.h.
  uint64_t boot = 0;
  // As the donor named it in a refusal. Its copies are shelved. No late heartbeat can name a later boot.
  uint64_t ended_boot = 0;
  uint64_t ended_before = 0;  // The first incarnation that it never reached, or zero if that is not known.
  // Not zero if the daemon has run for a while, or has been let in before. A boot that is still heard may
  // then be the later one.
  uint32_t settled = 0;
  // Not zero if it has no extent, and no fewer donors refuse it than let it in. It then keeps no other out.
  uint32_t yields = 0;
  // Hosts: the extents that lack two complete copies, or kNotCounted while the daemon is starting.
  uint64_t unsafe_extents = kNotCounted;
  uint64_t extents = kNotCounted;  // Likewise, all that are committed.
  uint64_t copies_repaired = 0;    // Since the daemon started.
  uint64_t directory_digest = 0;   // From the last reply. While it matches, the addresses are left out.
  Address other_donor;             // Hosts: one that is up, if any. It counts as hearsay.
};

struct DonorInfo {
  Name name;
  Name failure_domain;
  Address listens_at;
  uint64_t identity = 0;  // Of the store. Another identity at the same address means that the store is gone.
  uint64_t directory_digest = 0;
  uint32_t capacity_extents = 0;  // Below what was configured while the donor is short of memory.
  uint32_t configured_extents = 0;
  uint32_t crowded_out_extents = 0;  // What it would lend besides, if other programs did not have the memory.
  uint32_t lists_more = 0;           // Not zero if its list of donors goes on after this reply.
  uint32_t committed_extents = 0;
  uint32_t callers_copies = 0;
  uint32_t draining = 0;
  uint32_t busy = 0;             // Bulk requests have arrived, and wait to be read.
  uint64_t callers_rescues = 0;  // Taken or found in the store since the donor started. It never falls.
  uint64_t others_extents = 0;   // The sum of what the other hosts' heartbeats last said.
  Instant clock;                 // The donor's own.
  Duration uptime{};             // Its list of donors goes back no further.
  Duration date{};
};

constexpr uint32_t digest_of(std::string_view failure_domain) {
  uint64_t digest = 0;
  for (const char letter : failure_domain) digest = scramble(digest + static_cast<uint8_t>(letter));
  return static_cast<uint32_t>(digest);
}

// So that a host can keep room back for a donor that it has never heard.
struct DonorSize {
  uint32_t configured_extents = 0;  // Zero if the store has moved to another address.
  uint32_t domain_digest = 0;       // Both are zero if they are not known.

  bool operator==(const DonorSize&) const = default;
};

// A longer list of donors comes in pages. Each has its own digest, which asks for the next.
inline constexpr size_t kMaxDonorsPerMessage = 1024;

}  // namespace farfence::wire
