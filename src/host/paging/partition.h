#pragma once

#include <mutex>

#include "base/spinning_mutex.h"
#include "host/paging/backoff.h"
#include "host/paging/calls/calls.h"
#include "host/paging/fetching/faults.h"

namespace farfence::host {

struct PartitionReport {
  uint64_t resident_pages = 0;  // Every frame held.
  uint64_t quota_pages = 0;
  uint64_t reserved_pages = 0;
  uint64_t committed_extents = 0;
  uint64_t single_copy_extents = 0;
  uint64_t lost_pages = 0;
  uint64_t misses = 0;
  uint64_t faults = 0;
  uint64_t pages_read = 0;
  uint64_t pages_written = 0;
  ReadAheadTotals read_ahead;  // Since this daemon started.
  Duration stall{};
  channel::Refusal shortage = channel::Refusal::none;  // Why repair or writes cannot go on.
  bool reads_blocked = false;
  std::optional<DonorIndex> donor_out_of_memory;
  RefusalCounts refusals{};
  std::map<DonorIndex, uint64_t> sole_copies;  // Extents short of copies that depend on this donor.
};

// One process's far memory: its frames, faults, write-backs and replicas. It shares no queue and no thread
// with any other, so nothing that its process does can make a neighbour's fault wait.
//
// Safe for any thread, each with a lane of its own. It reads no clock and opens no socket.
class Partition final : private StoredPages {
 public:
  // `resident` is what is mapped already: after a fork, or when a daemon takes over from another.
  Partition(const PartitionParts& parts, std::span<const ResidentRun> resident, bool taking_over,
            Instant now);

  // The demand lane. Serves faults, hints and overdue reads, and returns when to call again.
  Instant serve(std::span<const Fault> faults, Lane& lane, Instant now);
  // What the latest call to serve returned, on whichever lane.
  [[nodiscard]] Instant demand_due() const { return demand_due_.load(std::memory_order_relaxed); }
  // A reservation waits for its frames, and each thread of the process that is awake slows their leaving.
  [[nodiscard]] bool giving_way() const { return giving_way_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool has_hints() const { return faults_.has_hints(); }
  // The demand lane has read the kernel's report of a fork, and has done nothing else since.
  // Nothing, unless the process prepared for it.
  std::optional<Inheritance> on_fork();

  // A bulk lane. Does everything else, a little at a time, and returns when to call again. Call it after any
  // reply on that lane.
  Instant maintain(Lane& lane, Instant now);

  // Any lane.
  void on_reply(Bytes message, Lane& lane, Instant now);

  PartitionReport report();

 private:
  using Lock = std::unique_lock<SpinningMutex>;

  void restore_outbox(Instant now);
  void adopt(Page page, bool dirty);
  void take_over();
  unsigned lanes_allowed(Instant now);
  Instant take_turns(Lane& lane, Shipment& shipment, Instant now);
  [[nodiscard]] bool has_backlog(Instant now) const;
  void receive(Lane& lane, Instant now);
  void claim_replies(Lane& lane, Delivery& delivery, Instant now);
  void finish(const Delivery& delivery, Instant now);
  void publish();
  void relied_on(Extent extent, ExtentVersions& versions) const override;
  void lose(Page page, wire::Version version) override;

  SpinningMutex mutex_;
  Context context_;
  Loader loader_{context_};
  Outbox outbox_{context_};
  Eviction eviction_{context_, outbox_};
  Prefetch prefetch_{context_, loader_, eviction_};
  Faults faults_{context_, loader_, outbox_, eviction_, prefetch_};
  Repair repair_;
  Calls calls_{context_, loader_, outbox_, eviction_, repair_};
  std::atomic<Instant> demand_due_{};
  std::atomic<bool> giving_way_ = false;
  Backoff turn_backoff_{200us};  // While the process has the turn to drop pages.
  bool bulk_lane_woken_ = false;
  int64_t counted_as_scan_in_ = 0;
};

}  // namespace farfence::host
