#pragma once

#include "host/paging/fetching/delivery.h"
#include "host/paging/fetching/early_reads.h"
#include "host/paging/fetching/first_writes.h"
#include "host/paging/fetching/reads.h"

namespace farfence::host {

// The system calls that serving some faults has left a worker with. It makes them outside the gate and the
// lock.
struct Errands {
  explicit Errands(PlainContext& context) : reads(context), writes(context) {}

  Reads reads;
  Delivery zeros;
  FirstWrites writes;
  absl::InlinedVector<Page, 32> missed;
  absl::InlinedVector<EarlyReads::Planned, 8> early;
  Instant hedge_due = kNever;  // The earliest, of those that are among the reads.
  bool all_asked = true;       // No fault was left in the log for its read, or for zeros around it.
};

}  // namespace farfence::host
