#pragma once

#include <vector>

#include "base/running_clock.h"
#include "host/paging/backoff.h"
#include "host/paging/fetching/frame_queue.h"
#include "host/paging/fetching/prefetch.h"
#include "host/paging/fetching/stale_faults.h"
#include "host/paging/room/write_room.h"

namespace farfence::host {

// Decides what each fault and hint needs.
// A fault that cannot be served yet waits here; one on a page that is loading waits in the kernel.
//
// A *plain* fault needs only a free frame and its page, or its page's protection lifted. Those are served
// inside the gate, and the others under the lock. Either way, the caller is left with errands.
class Faults {
 public:
  Faults(Context& context, Loader& loader, Outbox& outbox, Eviction& eviction, Prefetch& prefetch,
         WriteRoom& room)
      : context_(context),
        loader_(loader),
        outbox_(outbox),
        eviction_(eviction),
        prefetch_(prefetch),
        room_(room) {}

  // Inside the gate. Takes those that it serves out of the list.
  void serve_plain(FaultList& faults, Errands& errands, Instant now);
  // Serves these, and those that were put off or are waiting. Returns when to call again.
  Instant serve(FaultList& faults, Errands& errands, Instant now);
  // Tells the policy and the loader of an event in the log, and starts the read-ahead that follows from it.
  void study(const PageEvent& event);

  // These five need neither the gate nor the lock.
  void take_hints(FaultList& faults);
  void put_off(const FaultList& faults) { put_off_.put(faults); }
  // It is also true for a moment before a fault begins to wait, so whoever changes a page misses none.
  [[nodiscard]] bool any_waiting() const { return static_cast<bool>(any_waiting_); }
  [[nodiscard]] bool any_starved() const { return static_cast<bool>(queueing_); }
  [[nodiscard]] bool has_hints() const {
    return context_.channel.hints.claimed.load(std::memory_order_acquire) != hints_read_;
  }

  [[nodiscard]] Instant waiting_since() const { return waiting_.empty() ? kNever : waiting_.front().since; }
  // Since when a fault has been waiting for a frame.
  [[nodiscard]] Instant starved_since() const { return starved_since_; }

 private:
  struct Waiting : Fault {
    Instant since;
  };

  bool count_kept(const Fault& served, const WriteStall& stall, Instant now);  // Always true.
  bool try_plain(const Fault& fault, Errands& errands, Instant now);
  // Each returns false if the fault must wait.
  bool try_serve(const Fault& fault, Instant now);
  bool serve_without_room(const Fault& fault, Instant now);
  bool serve_mapped(const Fault& fault, PageState state, Instant now);
  bool serve_loading(const Fault& fault, Instant now);
  bool serve_absent(const Fault& fault, Instant now);
  bool serve_from_outbox(const Fault& fault);
  bool find_frame(bool write, Instant now);

  bool must_give_way(Page page, Instant now);
  [[nodiscard]] std::optional<Fault> make_sense_of(Fault fault) const;
  [[nodiscard]] bool is_dubious(const Fault& fault) const;
  [[nodiscard]] bool is_awaited(Page page, std::span<const Fault> reported) const;
  [[nodiscard]] bool leave_to_process(const Fault& fault) const;
  [[nodiscard]] bool writes_must_wait() const;
  AddressSpace::Stop install(Page page, const std::byte* contents, bool writable);
  bool has_guarded_handler(Instant now);
  void refuse(Page page);
  void judge_pins(Instant now);
  void consult_policy(const Fault& fault, Absence absence, Instant now);

  Context& context_;
  Loader& loader_;
  Outbox& outbox_;
  Eviction& eviction_;
  Prefetch& prefetch_;
  WriteRoom& room_;
  std::vector<Waiting> waiting_;
  StaleFaults stale_faults_;
  StaleFaults long_waits_;      // For room.
  Errands* errands_ = nullptr;  // During serve.
  ReadAhead ahead_;
  uint64_t overdrawn_by_reads_ = 0;  // Since replicas fell short. Writes may not have these frames.
  Backoff backoff_{2ms};             // For those that wait.
  bool starved_ = false;
  Instant starved_since_ = kNever;
  bool guard_asked_for_ = false;
  Instant guarded_until_;
  RunningClock running_{250ms};
  Instant hopeless_since_ = kNever;  // By that clock.

  alignas(64) std::atomic<uint32_t> hints_read_ = 0;
  alignas(64) SharedFlag any_waiting_;
  SharedFlag queueing_;  // For frames, so no fault may take one out of turn.
  Handover<Fault> put_off_;
};

}  // namespace farfence::host
