// The sizes that every part agrees on. Free of dependencies, since the client library includes it.
#pragma once

#include <cstddef>
#include <cstdint>

namespace farfence {

using Page = uint32_t;    // Index of a page in its process's arena.
using Extent = uint32_t;  // Index of an extent in its process's arena.

inline constexpr size_t kPageBytes = 4096;
inline constexpr uint32_t kExtentPages = 1024;
inline constexpr size_t kExtentBytes = kExtentPages * kPageBytes;

// Twice what a process may commit by default, so that a 120 GiB region fits beside a fragmented heap.
inline constexpr size_t kArenaBytes = size_t{256} << 30;
inline constexpr uint32_t kArenaPages = kArenaBytes / kPageBytes;
inline constexpr uint32_t kArenaExtents = kArenaBytes / kExtentBytes;

// Of each extent, in as many failure domains. A run chooses between these.
inline constexpr size_t kLeastCopies = 2;
inline constexpr size_t kMostCopies = 3;

constexpr Extent extent_of(Page page) { return page / kExtentPages; }
constexpr Page first_page_of(Extent extent) { return extent * kExtentPages; }

struct PageRange {
  Page first = 0;
  uint32_t count = 0;

  [[nodiscard]] constexpr Page end() const { return first + count; }
  [[nodiscard]] constexpr bool contains(Page page) const { return page - first < count; }
  [[nodiscard]] constexpr bool within_arena() const {
    return first <= kArenaPages && count <= kArenaPages - first;
  }
};

}  // namespace farfence
