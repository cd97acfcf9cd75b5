#pragma once

#include <atomic>
#include <cstdint>

namespace farfence::host {

// Of the host's committed extents.
struct ThirdCopies {
  std::atomic<int64_t> wanted = 0;
  std::atomic<int64_t> missing = 0;
  std::atomic<int64_t> out_of_reach =
      0;  // Copies on donors that are not up, of extents that are safe anyway.
};

// Of one process's extents, or of a host's.
struct ExtentSums {
  ExtentSums& operator+=(const ExtentSums& more);
  bool operator==(const ExtentSums&) const = default;

  int64_t committed = 0;
  int64_t single = 0;
  int64_t unchecked = 0;
  int64_t thirds = 0;  // For the rest, see ThirdCopies.
  int64_t missing_thirds = 0;
  int64_t out_of_reach = 0;
};

}  // namespace farfence::host
