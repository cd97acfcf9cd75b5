#pragma once

#include "host/daemon/commands/commands.h"

namespace farfence::host {

// docs/monitoring.md has the keys.
admin::Json status_of_host(const HostParts& host, const admin::Json& request);

}  // namespace farfence::host
