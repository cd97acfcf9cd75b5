// The kernel refuses to move a page that is pinned. But direct reads from some network file systems, kernel
// TLS, a FUSE server's reads and writes to /proc/PID/mem go through a mere reference. Such a page moves, and
// what they write later is lost. Any kernel may add to that list, so no changed page leaves untested.
#pragma once

#include <linux/mempolicy.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <optional>

#include "client/os/kernel.h"

namespace farfence::client {

// Those under way. Each holds the lock on the address space, which others had better not wait for.
inline constinit std::atomic<int> migrations = 0;

// It fails for a page with a reference to spare. With no nodes named, every other page is migrated, unless
// another process maps it too. See host/paging/evicting/examiner.h for those.
inline long migrate(uintptr_t address, size_t bytes) {
  ++migrations;
  const long result =
      raw_system_call(SYS_mbind, {address, bytes, MPOL_LOCAL, 0, 0, MPOL_MF_MOVE | MPOL_MF_STRICT});
  --migrations;
  return result;
}

// Its policy has split the mapping.
inline void end_migration(uintptr_t address, size_t bytes) {
  raw_system_call(SYS_mbind, {address, bytes, MPOL_DEFAULT});
}

inline std::optional<long> count_own_faults() {
  rusage usage{};
  if (sys(SYS_getrusage, RUSAGE_THREAD, &usage) < 0) return std::nullopt;
  return usage.ru_minflt + usage.ru_majflt;
}

// False only if each page was examined, and the kernel holds none. It takes a millisecond, and interrupts
// every CPU. `read` reads from every page, and returns whether it could. Its last call is after the test.
//
// The test passes over a page that is on its way to swap, where a held one remains. Reading maps it again.
// So a fault afterwards means that the test may have missed a page.
bool may_be_held(uintptr_t address, size_t bytes, const auto& read) {
  if (!read() || migrate(address, bytes) < 0) return true;
  const std::optional<long> faults = count_own_faults();
  return !faults || !read() || count_own_faults() != faults;
}

// Calls `keep` for each page that `any_held(first, end)` has not cleared. Tests are slow, so it first tries
// the distance between the last two held pages. After a row of those, it keeps an eighth as many untested.
void for_each_held(size_t first, size_t end, const auto& any_held, const auto& keep) {
  size_t after_kept = first;
  size_t kept_in_row = 0;
  size_t suspect_end = end;  // A held page is expected before it.
  size_t count = (end - first) / 2;
  for (size_t next = first; next < end;) {
    count = std::clamp<size_t>(count, 1, end - next);
    if (!any_held(next, next + count)) {
      next += count;
      kept_in_row = 0;
      count = next < suspect_end ? (suspect_end - next) / 2 : 2 * count;
    } else if (count > 1) {
      suspect_end = next + count;
      count /= 2;
    } else {
      count = next - after_kept;
      after_kept = std::min(next + 1 + (kept_in_row / 8), end);
      for (; next < after_kept; ++next, ++kept_in_row) keep(next);
      suspect_end = next + count + 1;
    }
  }
}

}  // namespace farfence::client
