// How nodes join a donor, see that it lives, and learn of the others.
#pragma once

#include "base/dice.h"
#include "base/text.h"
#include "base/time.h"
#include "wire/losses.h"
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
  uint32_t leaving = 0;  // Hosts: not zero if the daemon is about to stop.
  uint64_t home = 0;     // Hosts: see host/state/boot.h.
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
  uint32_t capacity_extents = 0;  // The part of its size for which the donor has memory.
  uint32_t configured_extents = 0;
  uint32_t coming_extents = 0;  // What it is still taking memory for.
  uint32_t lists_more = 0;      // Not zero if its list of donors goes on after this reply.
  uint32_t committed_extents = 0;
  uint32_t callers_copies = 0;
  uint32_t draining = 0;
  uint32_t busy = 0;             // Bulk requests have arrived, and wait to be read.
  uint64_t callers_rescues = 0;  // Taken or found in the store since the donor started. It never falls.
  uint64_t others_extents = 0;   // The sum of what the other hosts' heartbeats last said.
  Instant clock;                 // The donor's own.
  Duration uptime{};             // Its list of donors goes back no further.
  Duration date{};
  uint64_t ended_extents = 0;  // The part of what is committed that hosts' ended boots have.
  Losses losses;               // Of the caller's copies.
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
