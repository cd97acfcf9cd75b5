// The commands that name one run.
#pragma once

#include "host/daemon/commands/commands.h"

namespace farfence::host {

// It may have ended lately.
admin::Json explain_run(const HostParts& host, const std::string& name);
// Changes its terms, and then explains it.
admin::Json set_run(const HostParts& host, const admin::Json& request);

}  // namespace farfence::host
