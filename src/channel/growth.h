// How the channel, attaching and the host's records grow, so that any two releases from 0.6.0 on work
// together. docs/upgrading.md, "How the formats grow", has the rules.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/text.h"

namespace farfence::channel {

// Room for later fields. It starts as zeros, and whoever copies its struct copies it too.
template <size_t Bytes>
using Spare = std::array<std::byte, Bytes>;

// One bit for each thing that 0.6.0 cannot do. No bit is ever given a second meaning.
using Features = uint64_t;
inline constexpr Features kSyntheticNonces = 1;          // See Sealing. Only daemons need it.
inline constexpr Features kFeatures = kSyntheticNonces;  // Those of this release.

using Release = FixedText<32>;  // For people. Only features decide anything.

}  // namespace farfence::channel
