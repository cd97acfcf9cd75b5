#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "channel/channel.h"
#include "host/replicas/repair.h"
#include "host/replicas/standstill.h"

namespace farfence::host {

// A fork's wait until every extent has two complete copies. It cannot be done without: a child that got
// only the copies that are up would not survive the loss of one donor while another is merely away.
class RepairWait {
 public:
  RepairWait(ExtentMap& map, const Repair& repair, Standstill so_far, Instant now)
      : map_(map), repair_(repair), hopeful_at_(now), standstill_(so_far) {}

  // Call again within a few milliseconds, until it gives the verdict.
  std::optional<channel::Refusal> step(Instant now);
  void renew_hope(Instant now) { hopeful_at_ = now; }
  // For the rest of the fork to carry on with, so that its waits have one bound.
  Standstill& standstill() { return standstill_; }

 private:
  [[nodiscard]] bool hasten_repair();
  [[nodiscard]] bool was_repaired(Extent extent) const;
  [[nodiscard]] bool is_stranded(Instant now);

  ExtentMap& map_;
  const Repair& repair_;
  std::deque<Extent> unsafe_;  // As last surveyed, less those that have been seen safe or closed since.
  Instant hopeful_at_;         // When repair last had somewhere to copy to.
  std::pair<Extent, Instant> stranded_{0, kNever};  // The first of them, and since when, if its pulls fail.
  std::vector<wire::CopyId> were_complete_;         // At the last step, in the extents that it hastened.
  Standstill standstill_;
};

}  // namespace farfence::host
