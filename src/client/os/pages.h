// Arithmetic on pages, and the library's own local memory.
#pragma once

#include <cstring>
#include <initializer_list>
#include <span>

#include "base/geometry.h"
#include "client/memory/window.h"
#include "client/os/kernel.h"

namespace farfence::client {

constexpr size_t bytes_of(size_t pages) { return pages * kPageBytes; }
constexpr size_t pages_for(size_t bytes) { return (bytes + kPageBytes - 1) / kPageBytes; }
constexpr uintptr_t page_start(uintptr_t address) { return address / kPageBytes * kPageBytes; }

// Whether all of these bytes can be read. Their pages are brought in.
inline bool are_readable(std::span<const uint8_t> bytes) {
  const auto address = reinterpret_cast<uintptr_t>(bytes.data());
  return sys(SYS_madvise, page_start(address), (address % kPageBytes) + bytes.size(), MADV_POPULATE_READ) ==
         0;
}

inline bool holds_zeros(uintptr_t address) {
  const auto* page = reinterpret_cast<const std::byte*>(address);
  return page[0] == std::byte{0} && std::memcmp(page, page + 1, kPageBytes - 1) == 0;
}

// In a run. The library alone maps only when it is called, and a sanitizer may shut off the window's
// surroundings.
inline constinit bool avoids_holes = false;

// Every mapping that the library makes for itself. The kernel would choose a hole that the program has left,
// and may be about to fill with MAP_FIXED. So they lie a way below the window, unless there is no room.
inline long map_own(size_t bytes, int protection, int flags, int fd = -1) {
  constexpr size_t kMostBytes = kWindowBytes / 4;
  constexpr uintptr_t kFirstPlace = kWindowAddress - (2 * kWindowBytes);
  constexpr size_t kTries = 16;
  static constinit std::atomic<size_t> passed = 0;
  const uintptr_t at_random = page_start(reinterpret_cast<uintptr_t>(&passed));
  for (size_t tries = 0; avoids_holes && tries < kTries && bytes <= kMostBytes; ++tries) {
    const uintptr_t place =
        kFirstPlace + ((at_random + passed.fetch_add(bytes_of(pages_for(bytes)))) % kMostBytes);
    // A hint, since a program's filter may forbid MAP_FIXED_NOREPLACE.
    const long address = sys_mmap(place, bytes, protection, flags, fd);
    if (address < 0 || static_cast<uintptr_t>(address) == place) return address;
    sys(SYS_munmap, address, bytes);
    passed += kMostBytes / kTries;
  }
  return sys_mmap(0, bytes, protection, flags, fd);
}

// Returns the address, or a negative errno. It takes no memory until it is written.
inline long map_local(size_t bytes, std::initializer_list<int> advice = {}, int protection = kReadWrite) {
  const long address = map_own(bytes, protection, kAnonymous);
  if (address < 0) return address;
  for (const int each : advice) {
    // EINVAL says that the kernel lacks what the advice would turn off.
    if (const long result = sys(SYS_madvise, address, bytes, each); result < 0 && result != -EINVAL) {
      sys(SYS_munmap, address, bytes);
      return result;
    }
  }
  return address;
}

}  // namespace farfence::client
