// A page that a child maps can be neither examined nor moved (see paging/evicting/examiner.h), and mremap
// cannot leave it where it is. So the children are given copies. The daemon has only to read the page there
// with process_vm_readv, since the kernel copies a shared page before it pins it. That works on a stopped
// child.
//
// A holder that writes took hold while one process alone had the page, and all others that map it were forked
// later. So only the oldest can lose by a copy. It is never given one, and any other needs no examination.
#pragma once

#include <memory>
#include <vector>

#include "host/paging/process.h"

namespace farfence::host {

// For these pages of the process that has this thread, counted from the address `origin`. The work is done on
// a thread of its own, since any of those processes may keep it waiting.
std::shared_ptr<Unsharing> begin_unsharing(int pid, int tid, uint64_t origin, std::vector<Page> pages);
// The same, but it only finds the pages that older processes map.
std::shared_ptr<Unsharing> begin_finding_inherited(int pid, int tid, uint64_t origin,
                                                   std::vector<Page> pages);

}  // namespace farfence::host
