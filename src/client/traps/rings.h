// io_uring's IORING_OP_MADVISE discards pages with no system call that a filter could see. So every ring of a
// run is made to refuse it, with EACCES, and no other ring may be used.
//
// A run starts with one thread and no ring. The kernel sends none over a socket, which leaves pidfd_getfd.
#pragma once

#include "client/os/failure.h"

struct io_uring_params;

namespace farfence::client {

// io_uring_setup.
long set_up_ring(uint32_t entries, io_uring_params* parameters);
// pidfd_getfd, which fails with EACCES on a ring that was not made by set_up_ring.
long take_descriptor(const Arguments& arguments);

// A ring that is in use can no longer be restricted.
MaybeFailure check_no_ring_is_open();

}  // namespace farfence::client
