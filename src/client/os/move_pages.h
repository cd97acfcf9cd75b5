#pragma once

#include "base/linux.h"
#include "client/os/pages.h"

namespace farfence::client {

struct Moved {
  size_t pages = 0;
  long stop = 0;  // The negative errno for the next page, if any.
};

// UFFDIO_MOVE of mapped pages to an empty range, through `control`, which makes the ioctl.
//
// Since Linux 6.18 a move that had to wait, as for compaction, can go uncounted and end in EEXIST. So after
// that error the next page may be at either end.
template <typename Control>
Moved move_pages(uintptr_t to, uintptr_t from, size_t pages, Control control) {
  for (size_t done = 0; done < pages;) {
    const size_t offset = done * kPageBytes;
    kernel::UffdioMove request{.dst = to + offset, .src = from + offset, .len = (pages - done) * kPageBytes};
    const long result = control(request);
    if (request.moved <= 0) return {.pages = done, .stop = result};
    done += request.moved / kPageBytes;
  }
  return {.pages = pages};
}

// The same, to far pages that the daemon is leaving alone. Nothing else can fill one, so a page that is there
// has arrived.
template <typename Control>
Moved move_to_far_pages(uintptr_t to, uintptr_t from, size_t pages, Control control) {
  for (size_t done = 0;; ++done) {
    const Moved moved = move_pages(to + bytes_of(done), from + bytes_of(done), pages - done, control);
    done += moved.pages;
    if (moved.stop != -EEXIST) return {.pages = done, .stop = moved.stop};
  }
}

}  // namespace farfence::client
