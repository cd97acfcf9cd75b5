// vmsplice gives a pipe the program's own pages, so its reader sees what the program writes there later. A
// clean page would be dropped without a test for holders, and miss that write. So they are made dirty first.
#pragma once

#include <optional>

#include "client/attachment.h"

namespace farfence::client {

// Returns nothing if the call sends no far page.
std::optional<long> handle_vmsplice(const Attachment& attachment, const Arguments& arguments);

}  // namespace farfence::client
