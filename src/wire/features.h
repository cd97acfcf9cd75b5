// What each end of a session tells the other about itself. docs/protocol.md, "Growth", has the rules.
#pragma once

#include <cstdint>

#include "base/release.h"
#include "base/text.h"

namespace farfence::wire {

// One bit for each thing that a node may do only if the other end can too. No bit is ever used again.
using Features = uint64_t;

inline constexpr Features kVeiledTags = 1;                        // See TagVeil. Both ends must have it.
inline constexpr Features kEncryption = 2;                        // Of messages. See net::Session.
inline constexpr Features kFeatures = kVeiledTags | kEncryption;  // This release's.

struct Announcement {
  Features features = 0;
  FixedText<24> release;  // For people. Nothing may depend on it.

  static Announcement own() { return {kFeatures, decltype(release)::from(kRelease)}; }

  // Those that this node has too.
  [[nodiscard]] Features shared_features() const { return features & kFeatures; }
};

}  // namespace farfence::wire
