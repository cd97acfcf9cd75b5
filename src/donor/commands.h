#pragma once

#include "admin/protocol.h"
#include "donor/donor.h"

namespace farfence::donor {

// Carries out an operator's command: "status", "drain" or "forget".
admin::Json run_command(Donor& donor, const admin::Json& request, Instant now);

}  // namespace farfence::donor
