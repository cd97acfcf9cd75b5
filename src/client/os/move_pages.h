#pragma once

#include "base/linux.h"
#include "client/os/pages.h"

namespace farfence::client {

struct Moved {
  // If so, the kernel has not looked at the next page.
  [[nodiscard]] bool is_put_off() const { return stop == -EAGAIN || stop == -ENOMEM; }

  size_t pages = 0;
  long stop = 0;  // The negative errno for the next page, if any.
};

// UFFDIO_MOVE of mapped pages to an empty range, through `control`, which makes the ioctl.
//
// In Linux 6.18 to 7.0 a move that had to wait, as for compaction, can go uncounted and end in EEXIST. So
// the count is only the least that has moved, and any of the other pages may be at either end.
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
// has arrived. The count is exact: after one that was not counted, it goes on to the first that has not come.
template <typename Control>
Moved move_to_far_pages(uintptr_t to, uintptr_t from, size_t pages, Control control) {
  bool in_doubt = false;
  for (size_t done = 0;;) {
    const Moved moved = move_pages(to + bytes_of(done), from + bytes_of(done), pages - done, control);
    done += moved.pages;
    if (moved.stop == -EEXIST) {
      in_doubt = true;
      ++done;
    } else if (in_doubt && moved.is_put_off()) {
      sys(SYS_sched_yield);
    } else {
      return {.pages = done, .stop = moved.stop};
    }
  }
}

}  // namespace farfence::client
