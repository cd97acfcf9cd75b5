// vmsplice gives a pipe the program's own pages, so its reader sees what the program writes there later. A
// clean page would be dropped without a test for holders, and miss that write. So they are made dirty first,
// and stay until the pipe has them.
//
// A thread may never come back from a wait: it is cancelled, or a handler jumps away. So a call is made of
// attempts, which neither wait for the pipe nor let a handler in, and of waits, in which no page stays.
#pragma once

#include "client/attachment.h"

namespace farfence::client {

// For libc's function, which is a point of cancellation.
long handle_libcs_vmsplice(Attachment& attachment, const Arguments& arguments);
long handle_vmsplice(Attachment& attachment, const Arguments& arguments);

}  // namespace farfence::client
