// io_uring's IORING_OP_MADVISE discards pages with no system call that a filter could see. So every ring of a
// process with far memory is made to refuse it, with EACCES.
#pragma once

#include "client/os/failure.h"

struct io_uring_params;

namespace farfence::client {

// io_uring_setup.
long set_up_ring(uint32_t entries, io_uring_params* parameters);

// A ring that is in use can no longer be restricted.
MaybeFailure check_no_ring_is_open();

}  // namespace farfence::client
