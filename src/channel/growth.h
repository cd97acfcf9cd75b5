// How the channel, attaching and the host's records grow, so that a release works with the one before
// it. docs/upgrading.md, "How the formats grow", has the rules.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/text.h"

namespace farfence::channel {

// Room for later fields. It starts as zeros, and whoever copies its struct copies it too.
template <size_t Bytes>
using Spare = std::array<std::byte, Bytes>;

// One bit for each thing that some release cannot do. No bit is ever given a second meaning.
using Features = uint64_t;
inline constexpr Features kSyntheticNonces = 1;    // See PageSealer.
inline constexpr Features kMigrations = 2;         // See Migration.
inline constexpr Features kSecondNames = 4;        // See SecondNames.
inline constexpr Features kMoreNudges = 1 << 5;    // See MoreNudges.
inline constexpr Features kLooks = 1 << 8;         // See Looks.
inline constexpr Features kZeroPages = 1 << 12;    // See ZeroPages.
inline constexpr Features kGoals = 1 << 20;        // See RunSpec::slowdown_thousandths.
inline constexpr Features kChecks = 1 << 24;       // Retired.
inline constexpr Features kProofs = 1 << 28;       // See ExtentRecord::proved_under.
inline constexpr Features kClosedPages = 1 << 29;  // See Call::fetch and Call::flush_briefly.
inline constexpr Features kInnerNames = 1 << 30;   // See SecondNames.
// Those of this release.
inline constexpr Features kFeatures = kSyntheticNonces | kMigrations | kSecondNames | kMoreNudges | kLooks |
                                      kZeroPages | kGoals | kProofs | kClosedPages | kInnerNames;
// Those of the earliest release that this one works with. Its state and its runs all need them.
inline constexpr Features kLeastFeatures = kSyntheticNonces;
inline constexpr std::string_view kEarliestRelease = "0.6.1";

using Release = FixedText<32>;  // For people. Only features decide anything.

}  // namespace farfence::channel
