// Decides which daemon of a host a donor serves.
#pragma once

#include "donor/store/store.h"

namespace farfence::donor {

// Another boot takes the place of the known one, whose copies are shelved, only if it names it and has the
// same home. The home may differ if the known one ended after it last joined, or has no copy and is not
// `heard`. One that has copies and is heard gives way only to a daemon that has not settled.
wire::Status join_host(Store& store, const CallerId& host, const wire::Heartbeat& beat, uint64_t incarnation,
                       bool heard = false);

}  // namespace farfence::donor
