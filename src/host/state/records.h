// What a host daemon leaves to its successor, in shared-memory files. All zeros is a valid, empty record.
//
// The daemon may be killed at any instruction, so each fact is one word, stored before anything that relies
// on it. What can be asked again is not kept: the kernel knows which pages are mapped and which are clean,
// the channel holds the outbox, and donors can be audited. docs/architecture.md, "Restart", has the protocol.
//
// The successor may be of another release, so no field ever moves. See channel/growth.h.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/time.h"
#include "channel/attach.h"
#include "crypto/page_seal.h"
#include "host/cache/member_record.h"
#include "host/state/boot.h"
#include "host/state/losses.h"
#include "host/state/recorded_address.h"
#include "net/history_book.h"
#include "wire/messages.h"

namespace farfence::host {

inline constexpr uint64_t kStateFormat = 7;  // Additions leave it as it is.

using DonorIndex = uint16_t;
inline constexpr size_t kMaxDonors = 4096;

struct alignas(256) DonorRecord {
  std::atomic<uint64_t> identity;  // Zero until the donor first answers.
  RecordedAddress address;         // Zero once another donor answers there.
  std::atomic<bool> gone;          // Its store no longer exists, or an operator said so.
  Name name;
  // As last heard. A daemon that starts while the donor is dead must still keep room back for its repair.
  Name failure_domain;
  std::atomic<uint32_t> capacity_extents;  // As configured.
  std::atomic<uint64_t> forged_in;         // The last generation in which it served a forged page, or zero.
  std::atomic<uint64_t> witness;           // Which start of it is one, or zero. See BlindSpell.
};

// Tells the file that a daemon was using from a copy of it.
struct Custody {
  uint64_t device = 0;
  uint64_t inode = 0;  // Zero once the daemon has stopped in order, when a copy is as good.

  bool operator==(const Custody&) const = default;
};

struct HostRecord {
  std::atomic<uint64_t> format;
  // A daemon that lacks one of these does not start. Each is set before its first use.
  std::atomic<channel::Features> needs;
  // Features whose fields, in any record, are up to date. Each daemon clears those that it lacks.
  std::atomic<channel::Features> kept_up;
  channel::Release release;  // Of the last daemon.
  SocketPath socket;         // At which the records' programs call.
  alignas(1024) Boot boot;
  alignas(1024) Custody custody;
  Name kernel_boot;  // In which the records' pids and pidfd inodes were given. Another gives them again.
  LossRecord losses;
  std::atomic<wire::Version> last_version;
  std::atomic<wire::CopyId> last_copy;
  std::atomic<uint64_t> last_fork;
  std::atomic<Instant> informed_at;  // It knew every holder then. Zero until the first copy.
  std::atomic<Duration> date_lead;   // Retired.
  std::atomic<uint32_t> donor_count;
  std::atomic<uint64_t> configured_copies;  // The room on donors that configured reservations hold.
  // What `changed_at` was when a daemon last found that the records fit this one, and had no holes.
  std::atomic<Duration> examined_at;
  alignas(kPageBytes) std::array<DonorRecord, kMaxDonors> donors;
  // The file's ctime when a daemon last took up the book. A daemon's own stores leave that as it is.
  std::atomic<Duration> changed_at;
  net::HistoryBook histories;
};

struct CopyRef {
  uint64_t id : 48;  // Zero: no copy.
  uint64_t donor : 16;

  bool operator==(const CopyRef&) const = default;
};

inline constexpr size_t kMaxCopies = wire::kMaxSources + 1;  // At one time, complete or not.

struct alignas(64) ExtentRecord {
  std::atomic<bool> committed;
  std::atomic<bool> written;            // Until then its versions are all zero.
  std::atomic<uint8_t> suspect_copies;  // A bit for each of `copies` that counts only once it is read back.
  channel::Spare<1> spare;
  std::atomic<uint32_t> checked_under;                  // Retired.
  std::array<std::atomic<CopyRef>, kMaxCopies> copies;  // Each is recorded before its grant is asked for.
  std::atomic<uint64_t> shared_since;                   // Retired.
  // A hash of the copies and of the generations in which they were last all complete and checked. It is
  // cleared before any of them misses a write. So while it matches, they need no audit.
  std::atomic<uint64_t> proved_under;
};

// The version of a page that no donor has any more.
inline constexpr wire::Version kLostVersion = UINT64_MAX;
// Until an access has failed, the record keeps a lost page's version under this mark. A donor that nobody
// knew of, or that was forgotten, may yet turn up with it.
inline constexpr wire::Version kLostMark = wire::Version{1} << 63;

// How a successor finds the process again. Complete before the file has a name.
struct ClientRecord {
  uint64_t evictor_inode;  // Of its pidfd, so never reused.
  int32_t evictor_tid;
  int32_t pid;
  uint32_t run_owner;
  channel::RunToken run;
  channel::Ready ready;
};

inline constexpr size_t kGroupExtents = 64;

// Its file is sparse, and may lie on a full tmpfs. So an extent's entry and versions are touched, even to
// read them, only once they are backed. The versions of an extent that is `written` always are.
struct PartitionRecord {
  ClientRecord client;
  // As the host's, but only while the process lives.
  alignas(1024) std::atomic<channel::Features> needs;
  Key key;                       // Children of fork inherit these three.
  uint64_t ticket;               // A secret from which its extents' tickets derive.
  uint64_t extra_copies;         // Of each extent, beyond the least.
  uint64_t fork;                 // Tells it from its relatives. Zero unless it is a child.
  std::atomic<Instant> calm_at;  // No wait that is still going on began before this. Zero until it is known.
  // These two show up a file that was overwritten by a backup: this one, or the host's.
  std::atomic<uint64_t> version_changes;  // Never below the channel's count.
  std::atomic<wire::Version> latest_version;
  std::atomic<bool> may_have_lost_pages;  // Until then no version says so.
  std::atomic<int64_t> stored_pages;      // With a version. For status: a kill may leave it one off.
  alignas(64) std::array<std::byte, 256> unjudged_reports;  // See RemovalWatch.
  std::atomic<Instant> patrolled_at;                        // See ReadBack. Zero until the patrol begins.
  std::atomic<Extent> next_to_patrol;
  // A grant has succeeded, and is being entered in steps. So every extent here that has a copy is committed.
  std::atomic<PageRange> committing;
  // Part of each `proved_under`. It rises if those may not have been kept up, as by an earlier release.
  std::atomic<uint64_t> checks_voided;
  alignas(1024) MemberRecord member;
  // Of `extents`. Never cleared.
  alignas(1024) std::array<std::atomic<bool>, kArenaExtents / kGroupExtents> groups_used;
  alignas(kPageBytes) std::array<ExtentRecord, kArenaExtents> extents;
  // The latest version that was sent. Zero: the page reads as zeros unless it is mapped or in the outbox.
  alignas(kPageBytes) std::array<std::atomic<wire::Version>, kArenaPages> versions;

  [[nodiscard]] size_t copies() const { return kLeastCopies + extra_copies; }
  [[nodiscard]] uint64_t first_ticket() const {
    return (ticket / wire::kTicketsOfProcess + fork + 1) * wire::kTicketsOfProcess + extra_copies;
  }
};

bool names_unknown_donor(const PartitionRecord& record, const HostRecord& host);
inline constexpr size_t kRecordBytesOfExtent = sizeof(ExtentRecord) + (kExtentPages * sizeof(wire::Version));
// A process with no more has all its versions backed from the start. See TableRoom for the others.
inline constexpr size_t kManyExtents = 256;
// These two are false if the file system is full.
[[nodiscard]] bool back_entries(PartitionRecord& record, std::span<const Extent> ascending);
[[nodiscard]] bool back_versions(PartitionRecord& record, std::span<const Extent> ascending);
// A daemon that dies must unmap its records, which takes a second for every 4 TiB. So this follows when many
// extents' versions are copied at once. It changes no contents.
void unmap_versions(PartitionRecord& record, std::span<const Extent> ascending);
// For extents whose versions are all zero. `file` is the record's.
void unback_extents(int file, Extent first, Extent end);
// Whether the file has memory for more versions than those of so many extents.
bool has_filled_holes(int file, size_t extents);

}  // namespace farfence::host
