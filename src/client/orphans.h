// A child of vfork shares far memory, and may outlive its parent. A running daemon kills it. With none, the
// userfaultfd closes with the parent's evictor, and absent pages read as zeros.
#pragma once

#include "client/attachment.h"

namespace farfence::client {

// Before execve or execveat: stops a child that may have read zeros, or whose new program would be given
// them.
void stop_if_orphaned(const Attachment& attachment, const SystemCall& call);

}  // namespace farfence::client
