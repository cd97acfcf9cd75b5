#pragma once

#include "host/cache/page_policy.h"
#include "host/paging/miss_times.h"
#include "host/paging/stalls.h"
#include "host/paging/wait.h"
#include "host/replicas/extent_totals.h"

namespace farfence::host {

struct PartitionCore;

struct PartitionReport {
  uint64_t resident_pages = 0;  // Every frame held.
  uint64_t quota_pages = 0;
  uint64_t reserved_pages = 0;
  uint64_t committed_extents = 0;
  uint64_t written_pages = 0;  // That hold something now, here or on donors.
  uint64_t single_copy_extents = 0;
  uint64_t three_copy_extents = 0;  // Committed, and to have three copies.
  uint64_t missing_third_extents = 0;
  uint64_t unchecked_extents = 0;
  uint64_t sourceless_extents = 0;  // With no complete copy up.
  uint64_t lost_pages = 0;
  uint64_t misses = 0;
  uint64_t faults = 0;
  uint64_t pages_read = 0;
  uint64_t pages_written = 0;
  ReadAheadTotals read_ahead;  // Since this daemon started.
  StallTimes stalls{};
  MissTimes miss_times;
  uint64_t write_protect_faults = 0;
  Wait longest_wait;
  channel::Refusal shortage = channel::Refusal::none;  // Why repair or writes cannot go on.
  bool reads_blocked = false;
  bool pages_in_doubt = false;                 // They are on no donor within reach, and are not proved lost.
  std::map<DonorIndex, uint64_t> sole_copies;  // Extents short of copies that depend on this donor.
  std::map<DonorSet, uint64_t> extents_by_donors;
  std::map<DonorSet, uint64_t> extents_by_holders;  // See ExtentTotals.
};

// Under the lock.
PartitionReport report_of(PartitionCore& core);

}  // namespace farfence::host
