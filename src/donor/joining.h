// Which daemon of a host a donor serves, and which boots have ended. Each boot is an owner of its own, so
// nothing that one says can cost another its pages.
#pragma once

#include <set>

#include "donor/sightings.h"
#include "donor/store/store.h"

namespace farfence::donor {

// A later daemon of a boot takes the place of an earlier one. At the same home the kernel has told it that
// the other is gone. From any other it must wait while that one `may_run`.
wire::Status join_host(Store& store, const CallerId& host, const wire::Heartbeat& beat, uint64_t incarnation,
                       bool may_run = false);

// The owners since whose last sign of life another has called from the same home. That is no proof of their
// end, because a twin machine does the same.
std::set<CallerId> ended_boots_among(std::span<const OwnerSummary> owners, const Sightings& sightings);

}  // namespace farfence::donor
