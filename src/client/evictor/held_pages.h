// The kernel refuses to move a page that is pinned. But direct reads from some network file systems, kernel
// TLS, a FUSE server's reads and writes to /proc/PID/mem go through a mere reference. Such a page moves, and
// what they write later is lost. Any kernel may add to that list, so no changed page leaves untested.
#pragma once

#include <linux/mempolicy.h>
#include <sys/resource.h>

#include <optional>

#include "client/os/kernel.h"

namespace farfence::client {

// It fails for a page with a reference to spare. With no nodes named, every page is migrated.
inline long migrate(uintptr_t address, size_t bytes) {
  return raw_system_call(SYS_mbind, {address, bytes, MPOL_LOCAL, 0, 0, MPOL_MF_MOVE | MPOL_MF_STRICT});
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

}  // namespace farfence::client
