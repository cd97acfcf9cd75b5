#pragma once

#include "base/linux.h"
#include "client/os/pages.h"

namespace farfence::client {

struct Moved {
  size_t pages = 0;
  long stop = 0;  // The negative errno that kept the next page, if any, where it was.
};

// 1 if the page is in memory, 0 if it is not, or a negative errno.
inline long presence_of(uintptr_t address) {
  uint8_t in_core = 0;
  const long result = sys(SYS_mincore, address, kPageBytes, &in_core);
  return result < 0 ? result : in_core & 1;
}

// UFFDIO_MOVE of mapped pages to an empty range, through `control`, which makes the ioctl.
//
// Since Linux 6.18 a move that had to wait, as for compaction, can go uncounted and end in EEXIST. To take
// that page for one that stayed would lose it.
template <typename Control>
Moved move_pages(uintptr_t to, uintptr_t from, size_t pages, Control control) {
  for (size_t done = 0; done < pages;) {
    const size_t offset = done * kPageBytes;
    kernel::UffdioMove request{.dst = to + offset, .src = from + offset, .len = (pages - done) * kPageBytes};
    const long result = control(request);
    if (request.moved > 0) {
      done += request.moved / kPageBytes;
    } else if (result == -EEXIST && presence_of(request.src) == 0) {
      ++done;
    } else {
      return {.pages = done, .stop = result};
    }
  }
  return {.pages = pages};
}

}  // namespace farfence::client
