#pragma once

#include <absl/container/btree_map.h>

#include "host/paging/room/charge.h"
#include "host/replicas/parting.h"

namespace farfence::host {

// The extents that a process shares with its relatives, because none has written them since a fork. Each has
// copies of its own, but on a donor those are read-only clones, which take the room of one.
//
// Only room rests on what relatives tell each other. A clone that repair makes is synced like any new copy.
class Relatives {
 public:
  Relatives(Context& context, Charge& charge);
  Relatives(const Relatives&) = delete;
  ~Relatives();

  [[nodiscard]] bool any_living() const;

  // For an extent with no page that is, or is becoming, dirty. The gate must be closed.
  void share(Extent extent, uint64_t fork);
  // Before it is closed.
  void leave(Extent extent);

  // How many of these need more room than the run has taken.
  [[nodiscard]] size_t cost_of(std::span<const Extent> extents) const;
  // Gets those that are shared room of their own. Call it until it gives the verdict.
  std::optional<channel::Refusal> part(std::span<const Extent> extents, Instant now);
  // If the extent's room was this process's before it forked, has the descendants killed that still use it.
  // Returns whether that is news to any.
  bool reclaim(Extent extent);

  // For a shared extent that needs a copy beside `kept`. True if a relative's is being cloned, or is worth
  // waiting for.
  bool repair_together(Extent extent, const Copies& kept, Instant now);
  // After repair has run.
  void step(Instant now);

  // The shared extents that status counts for this process.
  [[nodiscard]] uint64_t counted() const { return counted_; }

 private:
  void join(Extent extent, uint64_t fork);
  [[nodiscard]] Shares::Share& share_of(Extent extent) const {
    return shares_.all.at({extent, joined_.at(extent)});
  }
  void withdraw_offers(Extent extent);
  // Returns whether its repair has ended.
  bool offer_copies(Extent extent);

  Context& context_;
  Charge& charge_;
  Shares& shares_ = context_.run.shares;
  const uint64_t family_ = context_.replicas.record.ticket;
  absl::btree_map<Extent, uint64_t> joined_;
  std::optional<Parting> parting_;
  absl::btree_set<Extent> repairing_;
  absl::btree_map<Extent, CopyRef> last_cloned_;  // It may be gone, or its donor full.
  // Relatives change these two.
  std::atomic<uint64_t> counted_ = 0;
  std::atomic<bool> must_yield_ = false;
};

}  // namespace farfence::host
