#pragma once

#include "host/paging/fetching/delivery.h"
#include "host/paging/fetching/first_writes.h"
#include "host/paging/fetching/reads.h"

namespace farfence::host {

// The system calls that serving some faults has left a worker with. It makes them outside the gate and the
// lock.
struct Errands {
  explicit Errands(Context& context) : reads(context), writes(context) {}

  Reads reads;
  Delivery zeros;
  FirstWrites writes;
};

}  // namespace farfence::host
