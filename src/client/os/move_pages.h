#pragma once

#include "base/linux.h"
#include "client/os/pages.h"

namespace farfence::client {

struct Moved {
  size_t pages = 0;
  long stop = 0;  // The negative errno that kept the next page, if any, where it was.
};

// UFFDIO_MOVE of mapped pages to an empty range, through `control`, which makes the ioctl.
//
// Since Linux 6.18 a move that had to wait, as for compaction, can go uncounted and end in EEXIST. To take
// that page for one that stayed would lose it.
template <typename Control>
Moved move_pages(uintptr_t to, uintptr_t from, size_t pages, Control control) {
  const auto is_gone = [](uintptr_t address) {
    uint8_t in_core = 0;
    return sys(SYS_mincore, address, kPageBytes, &in_core) == 0 && (in_core & 1) == 0;
  };
  for (size_t done = 0; done < pages;) {
    const size_t offset = done * kPageBytes;
    kernel::UffdioMove request{.dst = to + offset, .src = from + offset, .len = (pages - done) * kPageBytes};
    const long result = control(request);
    if (request.moved > 0) {
      done += request.moved / kPageBytes;
    } else if (result == -EEXIST && is_gone(request.src)) {
      ++done;
    } else {
      return {.pages = done, .stop = result};
    }
  }
  return {.pages = pages};
}

}  // namespace farfence::client
