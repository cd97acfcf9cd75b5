#pragma once

#include <mutex>

#include "base/spinning_mutex.h"
#include "host/paging/backoff.h"
#include "host/paging/calls/calls.h"
#include "host/paging/fetching/faults.h"
#include "host/paging/fetching/read_back.h"
#include "host/paging/wait.h"

namespace farfence::host {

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
  Duration stall{};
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

// One process's far memory: its frames, faults, write-backs and replicas. It shares no queue and no lock with
// any other, so nothing that its process does can make a neighbour's fault wait.
//
// Safe for any thread, each with a lane of its own. It reads no clock and opens no socket.
// Plain faults and their replies pass a gate instead of taking its lock: see docs/miss-path.md.
class Partition final : private StoredPages {
 public:
  // It can be reported on at once, but is served only after `start`, which takes time for each page.
  explicit Partition(const PartitionParts& parts);
  // `resident` is what is mapped already: after a fork, or when a daemon takes over from another.
  void start(std::span<const ResidentRun> resident, bool taking_over, Instant now);
  Partition(const PartitionParts& parts, std::span<const ResidentRun> resident, bool taking_over, Instant now)
      : Partition(parts) {
    start(resident, taking_over, now);
  }

  // Serves faults, hints and overdue reads.
  void serve(std::span<const Fault> faults, Lane& lane, Instant now);
  // Does everything else, a little at a time.
  void maintain(Lane& lane, Instant now);
  // Copies or opens a reply into the lane. Unlike the rest it takes no lock, and cannot block.
  void open_reply(Bytes message, Lane& lane) const;
  void take_reply(Lane& lane, Instant now);
  // The caller has read the kernel's report of a fork, and has done nothing else since.
  // Nothing, unless the process prepared for it.
  std::optional<Inheritance> on_fork();
  // Has the process told why, and then killed.
  void kill(std::string_view reason, Instant now);

  // These four take no lock. The first two say when to call serve and maintain again.
  [[nodiscard]] Instant demand_due() const;
  [[nodiscard]] Instant upkeep_due() const { return upkeep_due_.load(std::memory_order_relaxed); }
  // Gives back the room in `state-dir` that another program has made its record take.
  void trim_record();
  [[nodiscard]] bool has_hints() const { return faults_.has_hints(); }
  [[nodiscard]] bool scans_beside_a_service() const { return static_cast<bool>(scans_beside_a_service_); }

  PartitionReport report();
  // For the simulator, whose threads take turns on one stack, and so must never wait for a lock.
  [[nodiscard]] bool is_locked() const { return mutex_.is_held(); }

 private:
  // Whoever closes the gate under it need not open it.
  struct Mutex : SpinningMutex {
    explicit Mutex(Partition& partition) : owner(partition) {}
    void unlock() {
      owner.review_gate();
      SpinningMutex::unlock();
    }
    Partition& owner;
  };
  using Lock = std::unique_lock<Mutex>;

  // Brings up to date what workers read inside the gate, and opens it if faults can be plain.
  void review_gate();
  template <typename Work>
  void pass_or_lock(Work work);
  bool leave_log_to_upkeep(const Errands& errands, Instant now);
  void tend_frame_queue();
  bool wait_if_overdue(Lock& lock, Instant now);
  void serve_rest(FaultList& faults, Lane& lane, Lock& lock, Instant now);
  bool read_log();
  void run(Errands& errands, Lane& lane, Instant now);
  Instant step_calls(Lane& lane, Instant now);
  void restore_outbox(Instant now);
  void adopt(Page page, bool dirty);
  void take_over();
  Instant review_fork(Instant now);
  Instant use_link(Lane& lane, Shipment& shipment, Instant now);
  void take_pages(Lane& lane, Instant now);
  void take_read_ahead(Lane& lane, Instant now);
  void take_failures(const Lane& lane, Instant now);
  void take_answer(const Lane& lane, Instant now);
  void deliver(Delivery& delivery, Instant now);
  void wake_after_calls();
  [[nodiscard]] bool needs_waking(bool has_work) { return has_work && !std::exchange(upkeep_asked_, true); }
  void publish(Instant now);
  void publish_statistics();
  void relied_on(Extent extent, ExtentVersions& versions) const override;
  void lose(Page page, wire::Version version) override;
  bool revive(Extent extent) override { return context_.table.revive(extent); }

  Mutex mutex_{*this};
  Context context_;
  Loader loader_{context_};
  ReadBack read_back_{context_, *this};
  Outbox outbox_{context_};
  Eviction eviction_{context_, outbox_};
  Prefetch prefetch_{context_, loader_, eviction_};
  FrameQueue frame_queue_{context_};
  Charge charge_{context_};
  WriteRoom room_{context_, charge_};
  Faults faults_{context_, loader_, outbox_, eviction_, prefetch_, room_};
  Repair repair_;
  Calls calls_{context_, loader_, outbox_, eviction_, repair_, charge_, room_};
  alignas(64) std::atomic<Instant> demand_due_{};
  std::atomic<Instant> hedge_due_ = kNever;  // It counts only while some page is loading.
  std::atomic<Instant> upkeep_due_{};
  std::atomic<Instant> put_off_since_ = kNever;  // Since when workers have found the lock taken.
  std::atomic<bool> one_waits_ = false;
  SharedFlag scans_beside_a_service_;
  uint64_t map_revision_ = UINT64_MAX;  // As of the addresses in the context.
  Backoff turn_backoff_{200us};         // While the process has the turn to drop pages.
  bool upkeep_asked_ = false;           // Since the last call of maintain.
};

}  // namespace farfence::host
