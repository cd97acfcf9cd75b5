// How a copy is filled from others.
#pragma once

#include "wire/audit.h"

namespace farfence::wire {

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
  third,   // The extent has two complete copies meanwhile.
  move,    // It has all that it should have.
};
inline constexpr size_t kSyncRanks = 5;

// Makes `copy` hold an intact page of at least the wanted version at every offset, by pulling what it lacks
// from the sources in turn. The donor answers `working` at once,
// and sends the result by itself when it is done.
struct Sync {
  CopyId copy = 0;
  uint64_t ticket = 0;
  SyncRank rank = SyncRank::repair;  // A repeat may change it.
  Depth depth = Depth::pages;
  std::array<SyncSource, kMaxSources> sources{};
  Version last_version = 0;  // The host's, when it noted `wanted`. Zero in a donor's own sync.
  std::array<Version, kExtentPages> wanted{};
  uint64_t needs_room = 0;  // Nonzero: the copy must not stay read-only.

  // Such a page is later than the one wanted, but was not written here since. It is another copy's, as a
  // backup of a store in use can have it.
  [[nodiscard]] bool is_foreign(uint32_t offset, Version held) const {
    return wanted[offset] != 0 && held > wanted[offset] && held <= last_version;
  }
};

// May follow the header of `working`.
struct SyncProgress {
  CopyId crawling_source = 0;  // Its pages come far more slowly than both donors' links would allow.
};

struct SyncResult {
  PageBits lacking{};
  // One if every source said of every lacking page that it does not have it. Silence is no such answer.
  uint64_t conclusive = 0;
  uint64_t sources_asked = 0;
};

}  // namespace farfence::wire
