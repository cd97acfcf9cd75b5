#pragma once

#include <mutex>

#include "base/spinning_mutex.h"
#include "host/paging/calls/calls.h"
#include "host/paging/fetching/faults.h"
#include "host/paging/fetching/read_back.h"
#include "host/paging/partition/lost_pages.h"

namespace farfence::host {

// A partition's parts, its lock, and the steps that serving and upkeep both take.
struct PartitionCore {
  // Whoever closes the gate under it need not open it.
  struct Mutex : SpinningMutex {
    explicit Mutex(PartitionCore& core) : owner(core) {}
    void unlock() {
      owner.review_gate();
      SpinningMutex::unlock();
    }
    PartitionCore& owner;
  };
  using Lock = std::unique_lock<Mutex>;

  explicit PartitionCore(const PartitionParts& parts);

  // For work that needs either the gate or the lock.
  template <typename Work>
  void pass_or_lock(Work work) {
    if (context.gate.pass(work)) return;
    const Lock lock(mutex);
    work();
  }

  // ---- Without the lock.

  [[nodiscard]] bool is_rebuilt() const { return !context.table.unrecovered.any(); }
  void deliver(Delivery& delivery, Instant now);
  // For whatever has waited for pages that were in a call.
  void wake_after_calls();

  // ---- Under it.

  // Brings up to date what workers read inside the gate, and opens it if faults can be plain.
  void review_gate();
  bool read_log();
  // Whether the caller must wake upkeep, which it is enough to do once for each of its turns.
  [[nodiscard]] bool needs_waking(bool has_work) { return has_work && !std::exchange(upkeep_asked, true); }
  void publish(Instant now);
  void publish_statistics();

  Mutex mutex{*this};
  Context context;
  Loader loader{context};
  LostPages lost_pages{context, loader};
  ReadBack read_back{context, lost_pages};
  Outbox outbox{context};
  Eviction eviction{context, outbox};
  Prefetch prefetch{context, loader, eviction};
  FrameQueue frame_queue{context};
  Charge charge{context};
  WriteRoom room{context, charge};
  PlainFaults plain{context, loader};
  Faults faults{context, plain, loader, outbox, eviction, prefetch, room};
  Repair repair{context.map, context.replicas.grants, context.fleet, lost_pages};
  Calls calls{context, loader, outbox, eviction, repair, charge, room};
  alignas(64) SharedFlag scans_beside_a_service;
  uint64_t map_revision = UINT64_MAX;          // As of the addresses in the context.
  bool upkeep_asked = false;                   // Since its last turn.
  std::atomic<Extent> extents_to_recover = 1;  // In the rebuild's next step.
};

}  // namespace farfence::host
