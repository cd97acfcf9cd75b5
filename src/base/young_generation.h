// A runtime allocates through its whole young generation between collections. By default that is up to 60% of
// a JVM's heap, so each of its pages is fetched and written back every time. journal/collectors.md has the
// sizes.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>

namespace farfence {

// The option that fits it to a service's share of the cache. Empty if the default is best.
inline std::string young_generation_option(std::string_view runtime, uint64_t share_bytes) {
  constexpr uint64_t kJavasLeastMiB = 4;
  constexpr uint64_t kNodesDefaultMiB = 16;
  const uint64_t share_mib = share_bytes >> 20;
  if (const uint64_t mib = share_mib / 10; runtime == "java" && mib >= kJavasLeastMiB)
    return fmt::format("-Xmn{}m", mib);
  if (const uint64_t mib = share_mib / 32; runtime == "node" && mib != 0 && mib < kNodesDefaultMiB)
    return fmt::format("--max-semi-space-size={}", mib);
  return "";
}

}  // namespace farfence
