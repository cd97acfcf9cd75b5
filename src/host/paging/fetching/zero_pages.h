// Memory that was never written takes no frame to read. As in Linux, it is shown the kernel's one page of
// zeros. That is write-protected, and a page takes its frame when the protection is lifted.
//
// The kernel cannot map that page and protect it in one step. So the page map is then asked which pages are
// still zeros, and any other counts as dirty. So an extent must have its room meanwhile: see WriteRoom.
#pragma once

#include "host/paging/context.h"

namespace farfence::host {

// For a fault on a page that is absent and has no version. Inside the gate, or under the lock.
[[nodiscard]] bool wants_zero_page(const PlainContext& context, const Fault& fault);

// These are called under the lock.

// Serves such a fault, and spares its empty neighbours theirs. False if the page needs a frame after all.
[[nodiscard]] bool show_zero_pages(Context& context, const Fault& fault);
// For a committed extent, in the daemon's turn at drops.
void show_zero_pages_in_extent_of(Context& context, Page read);
// Enters those of the pages that the process has moved here with the kernel's page of zeros.
void take_in_zero_pages(Context& context, PageRange pages);
// For a read of a page that has its zeros already, which is nearly always an old report. False to try again.
[[nodiscard]] bool mend_zero_page(Context& context, Page page);
// Makes dirty those of the pages that are shown zeros and may be written, until only `spare_frames` are free.
// Such a page has a frame but no memory until it is written, which its cgroup's account cannot see. So this
// is only for a few that are about to be.
void lift_zero_pages(Context& context, PageRange pages, uint64_t spare_frames);

}  // namespace farfence::host
