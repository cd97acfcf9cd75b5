// The kernel refuses to move a page that is pinned. But direct reads from some network file systems, kernel
// TLS and a FUSE server's reads write through a mere reference. Such a page moves, and what they write later
// is lost.
//
// Used only by the evictor and its assistants, whose descriptors it opens.
#pragma once

#include <atomic>
#include <cstddef>

#include "client/evictor/held/holders.h"
#include "client/evictor/word_lock.h"

namespace farfence::client {

class KernelHeldPages {
 public:
  // Before the thread is confined.
  void open(const char* proc = "/proc", const char* sysfs = "/sys");

  // Whether such a read may be under way. It is cheaper than the test, and errs towards yes.
  bool are_possible();
  // False only if each page was examined, and the kernel holds none. It takes a millisecond, and interrupts
  // every CPU. `read` reads from every page, and returns whether it could. Its last call is after the test.
  //
  // The test passes over a page that is on its way to swap, where a held one remains. Reading maps it again.
  // So a fault afterwards means that the test may have missed a page.
  static bool may_be_among(uintptr_t address, size_t bytes, const auto& read) {
    if (!read() || !migrate(address, bytes)) return true;
    const std::optional<long> faults = count_own_faults();
    return !faults || !read() || count_own_faults() != faults;
  }

  // From any thread, before the process may get a table of descriptors that no listing shows.
  void expect_unlisted_descriptors() { taken_for_server_ = true; }

 private:
  static bool migrate(uintptr_t address, size_t bytes);
  static std::optional<long> count_own_faults();
  bool may_serve_fuse();

  Holders holders_;
  Word looking_ = 0;
  long descriptors_ = -1;
  std::atomic<bool> taken_for_server_ = false;  // For good, and in children of fork.
};

}  // namespace farfence::client
