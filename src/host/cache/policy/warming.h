#pragma once

#include "host/cache/page_policy.h"
#include "host/cache/policy/replacement.h"

namespace farfence::host {

// Which pages to fetch into frames that a process has gained, the likeliest first: those that have lately
// been evicted, then others that were missed at some time, and last those that only a scan has passed.
class Warming {
 public:
  Warming(PageQueues& queues, const Replacement& replacement, const IsStored& is_stored)
      : queues_(queues), replacement_(replacement), is_stored_(is_stored) {}

  // As PagePolicy::choose_to_warm. It starts over when `round` changes.
  bool choose(uint64_t round, uint64_t most, const HasStored& has_stored, ReadAhead& ahead);

 private:
  PageQueues& queues_;
  const Replacement& replacement_;
  const IsStored& is_stored_;
  uint64_t round_ = 0;
  uint64_t cursor_ = 0;  // It goes through the arena twice.
};

}  // namespace farfence::host
