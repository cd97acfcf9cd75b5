// How nodes join a donor, see that it lives, and learn of the others.
#pragma once

#include "base/dice.h"
#include "base/names.h"
#include "base/text.h"
#include "base/time.h"
#include "wire/losses.h"
#include "wire/partners.h"
#include "wire/reserved.h"
#include "wire/transport.h"
#include "wire/wanted.h"

namespace farfence::wire {

// A donor that is silent for this long has its copies made again elsewhere.
inline constexpr Duration kDonorDownAfter = 3s;
inline constexpr Duration kLongestRestart = 15s;  // The same, at most, for one that said it would be back.
// Donors look after the copies of a host that has shown none of them progress for this long.
inline constexpr Duration kHostAwayAfter = 10s;

enum class Role : uint32_t { host, donor };

inline constexpr uint64_t kNotCounted = UINT32_MAX;
inline constexpr int kFullLoad = 1000;

// The run that has most of a host's room, committed or reserved. Only people read it.
struct Holder {
  using Text = FixedText<32>;

  uint64_t extents = 0;
  Text run;
  Text host;
};
inline constexpr size_t kHoldersNamed = 3;
using Holders = std::array<Holder, kHoldersNamed>;  // The largest first.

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
  uint64_t row_version = 0;        // Donors: if it has risen, the other calls back for the row.
  uint64_t wants_no_list = 0;      // Donors: not zero if the addresses are to be left out in any case.
  uint64_t awaits_donor = 0;    // Hosts: not zero while repairs are put off for a donor that is to be back.
  uint64_t thirds = 0;          // Hosts: how many of `extents` should have a third copy,
  uint64_t missing_thirds = 0;  // and how many of those lack three complete ones.
  Reserved reserved;            // Hosts: beyond `extents`. It counts only if they do.
  Holder largest;               // Hosts.
  Wanted wanted;                // Hosts: on this donor.
  uint64_t identity = 0;        // Donors: see DonorInfo.
  Partners partners{};          // Hosts: of their copies on this donor.
};

struct Farewell {
  Duration back_within{};  // Zero if it is not worth waiting for.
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
  Duration uptime{};             // Since its start, or its last break. Its list is whole no further back.
  Duration date{};
  uint64_t ended_extents = 0;          // The part of what is committed that hosts' ended boots have.
  Losses losses;                       // Of the caller's copies.
  uint64_t row_version = 0;            // See DonorRow.
  uint64_t keeps_room_for_domain = 0;  // Not zero if it asks the whole fleet to.
  uint64_t drains = 0;                 // A digest of the donors that drain, by its table. Zero if none does.
  uint64_t others_unsafe_extents = 0;  // As others_extents.
  uint64_t others_thirds = 0;          // Likewise.
  Reserved others_reserved;
  Reserved callers_reserved;
  Holders others_largest{};
  Wanted others_wanted;  // Here, by other hosts and for rescues.
  // Not zero if a store has been lost, and some other host has not said since that all its extents are safe.
  uint64_t repairs_due = 0;
  PartnerTags closest_partners{};  // By all hosts' heartbeats.
  uint64_t read_load = 0;          // Up to about kFullLoad. Zero if it does not say.
};

constexpr uint32_t digest_of(std::string_view text) {
  uint64_t digest = 0;
  for (const char letter : text) digest = scramble(digest + static_cast<uint8_t>(letter));
  return static_cast<uint32_t>(digest);
}

// Equal for donors that may fail together. It is never sent, so releases need not agree on it.
inline uint32_t domain_named(std::string_view failure_domain) {
  return digest_of(plain_name(failure_domain));
}

enum class Drain : uint32_t { none, under_way, done };

// What donors pass on of each other, so that a node knows it without hearing that donor. Only the donor
// itself changes its row, and raises the version. All zeros if nothing is known.
struct DonorRow {
  uint64_t identity = 0;
  uint64_t version = 0;
  uint32_t configured_extents = 0;  // Zero if the store has moved to another address.
  uint32_t domain_digest = 0;       // Of the name's bytes, since every release must make the same row.
  Drain drain = Drain::none;
  uint32_t keeps_room_for_domain = 0;

  bool operator==(const DonorRow&) const = default;
};

inline DonorRow row_of(const DonorInfo& info) {
  const Drain drain = info.committed_extents != 0 ? Drain::under_way : Drain::done;
  return {.identity = info.identity,
          .version = info.row_version,
          .configured_extents = info.configured_extents,
          .domain_digest = digest_of(info.failure_domain.view()),
          .drain = info.draining != 0 ? drain : Drain::none,
          .keeps_room_for_domain = info.keeps_room_for_domain != 0 ? 1U : 0U};
}

// A longer list of donors comes in pages. Each has its own digest, which asks for the next.
inline constexpr size_t kMaxDonorsPerMessage = 512;

}  // namespace farfence::wire
