#pragma once

#include "host/paging/fetching/frame_queue.h"
#include "host/paging/fetching/plain_loader.h"

namespace farfence::host {

// A *plain* fault needs only a free frame and its page, or its page's protection lifted. Workers serve those
// side by side, and leave the others to Faults. Safe for any thread.
class PlainFaults {
 public:
  PlainFaults(PlainContext& context, PlainLoader& loader) : context_(context), loader_(loader) {}

  void take_hints(FaultList& faults);
  [[nodiscard]] bool has_hints() const {
    return context_.channel.hints.claimed.load(std::memory_order_acquire) != hints_read_;
  }

  // ---- These need the gate or the lock.

  // Takes those that it serves out of the list. The caller is left with errands.
  void serve(FaultList& faults, Errands& errands, Instant now);
  [[nodiscard]] std::optional<Fault> make_sense_of(Fault fault) const;
  [[nodiscard]] bool is_dubious(const Fault& fault) const;
  // Returns what `serve` does, and counts the fault's wait if that is true.
  bool count_if_served(const Fault& fault, const WriteStall& stall, Instant now, auto serve) {
    const StallKind kind =
        fault.page < kArenaPages ? Stalls::kind_of(fault, context_.table) : StallKind::miss;
    if (!serve()) return false;
    context_.stalls.count(kind, fault, now);
    // A fault is kept for want of a free frame, or while eviction has its page or the lock.
    context_.run.waits.add_frame_wait(now - fault.kept_until(now), now, stall);
    return true;
  }

  // ---- Between the workers and the lock's holder.

  // It is also true for a moment before a fault begins to wait, so whoever changes a page misses none.
  alignas(64) SharedFlag any_waiting;
  SharedFlag any_starved;   // For frames, so no fault may take one out of turn.
  Handover<Fault> put_off;  // By workers that found the lock taken.

 private:
  void serve_guess(const Fault& guess, Errands& errands, Instant now);
  bool try_plain(const Fault& fault, Errands& errands, Instant now);

  PlainContext& context_;
  PlainLoader& loader_;
  alignas(64) std::atomic<uint32_t> hints_read_ = 0;
};

}  // namespace farfence::host
