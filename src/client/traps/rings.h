// io_uring's IORING_OP_MADVISE discards pages with no system call that a filter could see. So every ring of a
// process with far memory is made to refuse it, with EACCES, and no other ring may be used.
//
// A run starts with one thread and no ring. The kernel sends none over a socket, which leaves pidfd_getfd.
// A program that attaches later may have rings that nothing shows, so each of its submissions is checked.
#pragma once

#include "client/os/failure.h"

struct io_uring_params;

namespace farfence::client {

// io_uring_setup.
long set_up_ring(uint32_t entries, io_uring_params* parameters);
// io_uring_enter and pidfd_getfd, which fail with EACCES on a ring that was not made by set_up_ring.
long enter_ring(const Arguments& arguments);
long take_descriptor(const Arguments& arguments);

// A ring that is in use can no longer be restricted.
MaybeFailure check_no_ring_is_open();
// Such a ring needs neither a descriptor nor a call.
MaybeFailure check_no_ring_is_polled();

}  // namespace farfence::client
