// /proc/PID/pagemap, as in Documentation/admin-guide/mm/pagemap.rst.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>

#include <span>
#include <utility>
#include <vector>

#include "base/fd.h"
#include "host/paging/process.h"

namespace farfence::host {

inline constexpr uint64_t kPagemapPresent = uint64_t{1} << 63;

inline Fd open_pagemap(int tid) {
  return Fd(open(fmt::format("/proc/{}/pagemap", tid).c_str(), O_RDONLY | O_CLOEXEC));
}

inline bool read_pagemap(const Fd& pagemap, uint64_t address, std::span<uint64_t> entries) {
  const auto offset = static_cast<off_t>(address / kPageBytes * sizeof(uint64_t));
  return std::cmp_equal(pread(pagemap.get(), entries.data(), entries.size_bytes(), offset),
                        entries.size_bytes());
}

// For each of these pages, which rise, and are counted from the address `origin`. A file's has none.
inline std::vector<PhysicalPage> memory_in(int tid, uint64_t origin, std::span<const Page> pages) {
  constexpr uint64_t kOfFile = uint64_t{1} << 61;
  constexpr uint64_t kExclusive = uint64_t{1} << 56;
  constexpr uint64_t kNumber = (uint64_t{1} << 55) - 1;
  constexpr Page kLongestGap = 64;  // That takes no longer to read than another call would.
  std::vector<PhysicalPage> memory(pages.size());
  const Fd pagemap = pages.empty() ? Fd() : open_pagemap(tid);
  std::vector<uint64_t> entries;
  for (size_t first = 0, end = 1; first < pages.size(); first = end++) {
    while (end < pages.size() && pages[end] - pages[end - 1] <= kLongestGap) ++end;
    entries.resize(pages[end - 1] + 1 - pages[first]);
    if (!read_pagemap(pagemap, origin + (uint64_t{pages[first]} * kPageBytes), entries)) break;
    for (size_t index = first; index < end; ++index) {
      const uint64_t entry = entries[pages[index] - pages[first]];
      if ((entry & (kPagemapPresent | kOfFile)) == kPagemapPresent)
        memory[index] = {.number = entry & kNumber, .is_shared = (entry & kExclusive) == 0};
    }
  }
  return memory;
}

}  // namespace farfence::host
