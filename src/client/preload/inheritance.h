// For a child of fork whose snapshot has gone, with its daemon or because the fork was called off.
#pragma once

#include "client/attachment.h"

namespace farfence::client {

// Puts the arena under userfaultfds that the daemon has, and drops every page but the dirty ones. The child
// can then adopt the later snapshot that the invitation's ticket names. It touches no far memory.
MaybeFailure inherit_again(Attachment& attachment);

}  // namespace farfence::client
