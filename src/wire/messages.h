// The messages that hosts and donors exchange: a Header, one fixed part, then arrays. Little-endian.
//
// A *copy* is one donor's replica of one extent. Its host names it, and never uses a name twice, so a late
// request cannot hit a newer copy. A donor keeps the copies of each host apart, by CallerId.
//
// All copies of one extent bear the same *ticket*. It lets donors find each other's, and read them.
// A *rescue* is a copy that a donor made, and named, because the host did not.
#pragma once

#include <array>
#include <cstdint>

#include "base/dice.h"
#include "base/geometry.h"
#include "base/text.h"
#include "base/time.h"
#include "wire/transport.h"

namespace farfence::wire {

using CopyId = uint64_t;
using Version = uint64_t;  // Unique on its host, and rising. Zero means "no page".

// A donor that is silent for this long has its copies made again elsewhere. An upgrade takes less.
inline constexpr Duration kDonorDownAfter = 3s;
// Donors look after the copies of a host that has shown none of them progress for this long.
inline constexpr Duration kHostAwayAfter = 10s;

inline constexpr CopyId kFirstRescue = CopyId{1} << 47;  // Rescues' ids are below twice this.
constexpr bool is_rescue(CopyId copy) { return copy >= kFirstRescue; }

// A process's first ticket is a multiple of kTicketsOfProcess. A store may also hold odd tickets, which
// releases before 0.4.0 gave to many extents at once.
inline constexpr uint64_t kTicketStep = 2;
inline constexpr uint64_t kTicketsOfProcess = kTicketStep * kArenaExtents;
constexpr uint64_t ticket_of(uint64_t first_ticket, Extent extent) {
  return first_ticket + kTicketStep * extent;
}
constexpr bool names_one_extent(uint64_t ticket) { return ticket % kTicketStep == 0; }

enum class Kind : uint8_t {
  heartbeat = 1,  // Heartbeat                  -> DonorInfo, Address[count], DonorSize[count or 0]
  grant,          // Grant, GrantItem[count]    -> GrantItem[count]
  free,           // FreeItem[count]            -> nothing
  list,           // List                       -> Holding[count], ascending. Voids any free with a lower id.
  read,           // Read, PageItem[count]      -> PageItem[count], a SealedPage for each that is ok
  write,          // PageItem[count], SealedPage[count] -> PageItem[count]
  sync,           // Sync                       -> SyncResult
  admin,          // An operator's query or command; see src/admin.
  survey,         // Absentee, ticket[count]    -> Surveyed, Holding[count]
  offer,          // Absentee, Offer            -> OfferAnswer
  trial,          // Any part of kTrialLoad     -> the same
  farewell,       // Unasked, from a donor that is stopping, the way of its last reply to a heartbeat.
};

enum class Status : uint8_t {
  ok = 0,
  malformed,
  not_joined,     // The donor has seen no heartbeat from this incarnation of the host, or a newer one.
  no_room,        // grant: over the ceiling, or draining. write, trial: the store's tmpfs is full.
  no_such_copy,   // Also for another host's copy.
  no_such_page,   // read: the copy has no intact page of that version or later.
  bad_checksum,   // write
  working,        // sync, grant: under way or put off. Ask again, with the same id.
  other_boot,     // heartbeat: the donor knows the host by another boot, whose id follows the header.
  other_home,     // heartbeat: a host on another machine, or at another address, is using this identity.
  drain_unheard,  // grant: put off until the host has heard that the donor drains.
};

constexpr std::string_view why_host_is_refused(Status status) {
  if (status == Status::other_home)
    return "a host at another address, or on another machine, has its identity";
  if (status == Status::no_room) return "the donor has too many hosts; forget those that are gone";
  return "a later daemon has started from the same state";
}

struct Header {
  Kind kind{};
  Status status = Status::ok;  // Replies only. As a rule, nothing follows unless it is ok.
  uint16_t count = 0;
  // Replies only: the rate, in KiB/s, at which this caller may move bulk pages in the request's direction.
  uint32_t credit_kib_per_s = 0;
  uint64_t id = 0;  // Chosen by the caller, and echoed.
  // Requests: the host daemon's incarnation, which rises with every start of one boot.
  // Replies: the donor's generation, which changes whenever it may have lost a page that it acknowledged
  // (every start, and every damaged page found). It is read before the request is carried out.
  uint64_t stamp = 0;
};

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
  uint32_t unused = 0;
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
// A longer list of donors has no sizes. They might not fit, and one donor hardly moves such a fleet's
// ceiling.
inline constexpr size_t kMaxSizesListed = 2048;

inline constexpr uint32_t kFullCeiling = 1'000'000;
inline constexpr size_t kMaxCopiesPerMessage = 1024;

struct Grant {
  uint64_t ticket = 0;              // The process's first. Never zero.
  uint32_t ceiling_millionths = 0;  // Refuse a copy that would commit more than this part of the capacity.
  // Nonzero if the host has heard that this donor drains. If it does, it puts off the grants of other hosts.
  uint32_t knows_of_drain = 0;
};

// Granting a copy that exists changes nothing, and is ok.
struct GrantItem {
  CopyId copy = 0;
  CopyId clone_of = 0;  // If not zero, the new copy starts as a snapshot of this one.
  Extent tag = 0;       // Decides the copy's ticket, and is echoed.
  Status status = Status::ok;
  std::array<uint8_t, 3> unused{};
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

struct Absentee {
  CallerId id{};
  Name name;
  uint64_t boot = 0;
  uint32_t home = 0;
  uint32_t needs_format_1 = 0;  // Not zero if its release can read no other store.
};

// As one donor sees it. Where donors differ, the later of these counts.
enum class HostState : uint32_t { unknown, stalled, coping };

struct Surveyed {
  Name failure_domain;
  uint32_t room_extents = 0;  // For rescues.
  HostState host{};
  uint64_t pages_pulled = 0;  // From anyone, since the donor started.
};

struct Holding {
  CopyId copy = 0;
  uint64_t ticket = 0;
  uint64_t digest = 0;  // Of its pages' versions. Zero if it has no page.
};

using PageBits = std::array<uint64_t, kExtentPages / 64>;  // One for each offset.

// A donor shows another the pages of one of its copies.
struct Offer {
  Address listens_at;
  CopyId copy = 0;
  uint64_t ticket = 0;
  uint64_t wants_rescue = 0;  // Otherwise they are only for the copies that the other has.
  std::array<Version, kExtentPages> versions{};
};

struct OfferAnswer {
  CallerId owner{};
  CopyId copy = 0;       // That was offered.
  PageBits lacking{};    // No copy here has that version, or a later one.
  uint64_t pulling = 0;  // One if it has a place for some of those, and no reason to expect failure.
};

inline constexpr size_t kMaxPagesPerMessage = 15;

// A donor that pulls names the copy's owner and shows its ticket. A host leaves both zero.
struct Read {
  CallerId owner{};
  uint64_t ticket = 0;
  // Not zero if a scan waits for it. Its next read then comes soon, or is in no hurry.
  uint64_t holds_up_scan = 0;
};

// read: asks for this version or a later one; the reply gives the version sent.
// write: a version no newer than the donor's is not stored, and is acknowledged all the same.
struct PageItem {
  CopyId copy = 0;
  Version version = 0;
  uint32_t tag = 0;  // Echoed.
  uint16_t offset = 0;
  Status status = Status::ok;
  uint8_t unused = 0;
};

struct SealedPage {
  std::array<std::byte, kPageBytes> ciphertext;
  std::array<std::byte, 16> seal;
  uint64_t checksum;  // page_checksum, which anyone can verify without the key.
};

// Stands in for pages, when a host times a donor.
inline constexpr std::array<std::byte, kMaxPagesPerMessage * kPageBytes> kTrialLoad{};

inline constexpr size_t kMaxSources = 3;

struct SyncSource {
  Address address;
  CopyId copy = 0;          // Zero: no source.
  uint64_t generation = 0;  // Of its donor. Another may answer at that address, and cannot deny a page.
};

// A donor serves syncs in this order.
enum class SyncRank : uint32_t {
  awaited,  // By a read.
  repair,
  rescue,  // A donor's own.
  move,    // The extent has two complete copies meanwhile.
};
inline constexpr size_t kSyncRanks = 4;

// Makes `copy` hold an intact page of at least the wanted version at every offset, by pulling what it lacks
// from the sources in turn. With nothing lacking it is only an audit. The donor answers `working` at once,
// and sends the result by itself when it is done.
struct Sync {
  CopyId copy = 0;
  uint64_t ticket = 0;
  SyncRank rank = SyncRank::repair;  // A repeat may change it.
  uint32_t unused = 0;
  std::array<SyncSource, kMaxSources> sources{};
  Version last_version = 0;  // The host's, when it noted `wanted`. Zero in a donor's own sync.
  std::array<Version, kExtentPages> wanted{};

  // Such a page is later than the one wanted, but was not written here since. It is another copy's, as a
  // backup of a store in use can have it.
  [[nodiscard]] bool is_foreign(uint32_t offset, Version held) const {
    return wanted[offset] != 0 && held > wanted[offset] && held <= last_version;
  }
};

struct SyncResult {
  PageBits lacking{};
  // One if every source said of every lacking page that it does not have it. Silence is no such answer.
  uint64_t conclusive = 0;
};

}  // namespace farfence::wire
