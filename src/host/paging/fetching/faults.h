#pragma once

#include <vector>

#include "host/paging/backoff.h"
#include "host/paging/fetching/frame_finder.h"
#include "host/paging/fetching/plain_faults.h"
#include "host/paging/fetching/prefetch.h"
#include "host/paging/fetching/stale_faults.h"
#include "host/paging/room/write_room.h"

namespace farfence::host {

// Decides what each fault and hint needs, under the lock. The caller is left with errands.
// A fault that cannot be served yet waits here; one on a page that is loading waits in the kernel.
class Faults {
 public:
  Faults(Context& context, PlainFaults& plain, Loader& loader, Outbox& outbox, Eviction& eviction,
         Prefetch& prefetch, WriteRoom& room)
      : context_(context),
        plain_(plain),
        loader_(loader),
        outbox_(outbox),
        eviction_(eviction),
        prefetch_(prefetch),
        room_(room) {}

  // Serves these, and those that were put off or are waiting. Returns when to call again.
  Instant serve(FaultList& faults, Errands& errands, Instant now);
  // Tells the policy and the loader of an event in the log, and starts the read-ahead that follows from it.
  void study(const PageEvent& event);

  [[nodiscard]] Instant waiting_since() const { return waiting_.empty() ? kNever : waiting_.front().since; }
  // Since when a fault has been waiting for a frame.
  [[nodiscard]] Instant starved_since() const { return finder_.starved_since(); }

 private:
  struct Waiting : Fault {
    Instant since;
  };

  // Each returns false if the fault must wait.
  bool try_serve(const Fault& fault, Instant now);
  bool serve_without_room(const Fault& fault, Instant now);
  bool serve_mapped(const Fault& fault, PageState state, Instant now);
  bool serve_zeros(const Fault& fault, Instant now);
  bool serve_loading(const Fault& fault, Instant now);
  bool serve_absent(const Fault& fault, Instant now);
  void load(const Fault& fault, Instant now);
  bool serve_from_outbox(const Fault& fault);

  [[nodiscard]] bool is_awaited(Page page, std::span<const Fault> reported) const;
  [[nodiscard]] bool leave_to_process(const Fault& fault) const;
  AddressSpace::Stop install(Page page, const std::byte* contents, bool writable);
  bool has_guarded_handler(Instant now);
  void refuse(Page page);
  void consult_policy(const Fault& fault, Absence absence, Instant now);

  Context& context_;
  PlainFaults& plain_;
  Loader& loader_;
  Outbox& outbox_;
  Eviction& eviction_;
  Prefetch& prefetch_;
  WriteRoom& room_;
  FrameFinder finder_{context_, outbox_, eviction_};
  std::vector<Waiting> waiting_;
  StaleFaults stale_faults_;
  StaleFaults long_waits_;      // For room.
  Errands* errands_ = nullptr;  // During serve.
  ReadAhead ahead_;
  Backoff backoff_{2ms};  // For those that wait.
  bool guard_asked_for_ = false;
  Instant guarded_until_;
};

}  // namespace farfence::host
