#pragma once

#include <vector>

#include "base/running_clock.h"
#include "host/paging/backoff.h"
#include "host/paging/fetching/first_writes.h"
#include "host/paging/fetching/prefetch.h"
#include "host/paging/fetching/stale_faults.h"

namespace farfence::host {

// Decides what each fault and hint needs.
// A fault that cannot be served yet waits here; one on a page that is loading waits in the kernel.
class Faults {
 public:
  Faults(Context& context, Loader& loader, Outbox& outbox, Eviction& eviction, Prefetch& prefetch)
      : context_(context), loader_(loader), outbox_(outbox), eviction_(eviction), prefetch_(prefetch) {}

  // Serves these, the hints, and the faults that were waiting. Returns when to call again.
  // `zeros` gets fresh pages that threads wait for, which the caller must deliver, and `writes` gets pages
  // whose protection it must lift.
  Instant serve(std::span<const Fault> faults, Delivery& zeros, FirstWrites& writes, Instant now);
  // The policy takes microseconds over a miss, so it hears of a service's only here, once the read has left.
  void study_misses(Instant now);
  // Without the lock.
  [[nodiscard]] bool has_hints() const {
    return context_.channel.hints.claimed.load(std::memory_order_acquire) != hints_read_;
  }

  [[nodiscard]] bool any_waiting() const { return !waiting_.empty(); }
  [[nodiscard]] Instant waiting_since() const { return waiting_.empty() ? kNever : waiting_.front().since; }
  // Since when a fault has been waiting for a frame.
  [[nodiscard]] Instant starved_since() const { return starved_since_; }

 private:
  struct Waiting : Fault {
    Instant since;
  };

  // Each returns false if the fault must wait.
  bool try_serve(const Fault& fault, Instant now);
  bool serve_mapped(const Fault& fault, Instant now);
  bool serve_absent(const Fault& fault, Instant now);
  bool serve_from_outbox(const Fault& fault);
  bool find_frame(bool write, Instant now);

  bool must_give_way(Page page, Instant now);
  void serve_hints(Instant now);
  bool try_serve_guess(Fault guess, Instant now);
  [[nodiscard]] bool is_awaited(Page page, std::span<const Fault> reported) const;
  [[nodiscard]] bool leave_to_process(const Fault& fault) const;
  [[nodiscard]] bool writes_must_wait() const;
  AddressSpace::Stop install(Page page, const std::byte* contents, bool writable);
  void refuse(Page page);
  void judge_pins(Instant now);
  void guess_at_write(const Fault& miss);
  void consult_policy(const Fault& fault, Absence absence, Instant now);

  Context& context_;
  Loader& loader_;
  Outbox& outbox_;
  Eviction& eviction_;
  Prefetch& prefetch_;
  std::vector<Waiting> waiting_;
  absl::InlinedVector<Fault, 2> unstudied_;
  StaleFaults stale_faults_;
  Delivery* zeros_ = nullptr;      // During serve.
  FirstWrites* writes_ = nullptr;  // Likewise.
  ReadAhead ahead_;
  std::atomic<uint32_t> hints_read_ = 0;
  uint64_t overdrawn_by_reads_ = 0;  // Since replicas fell short. Writes may not have these frames.
  Backoff backoff_{2ms};             // For those that wait.
  bool starved_ = false;
  Instant starved_since_ = kNever;
  RunningClock running_{250ms};
  Instant hopeless_since_ = kNever;  // By that clock.
};

}  // namespace farfence::host
