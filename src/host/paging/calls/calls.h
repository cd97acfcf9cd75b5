#pragma once

#include <optional>

#include "host/paging/backoff.h"
#include "host/paging/calls/snapshot.h"
#include "host/paging/fetching/frame_finder.h"
#include "host/paging/room/write_room.h"

namespace farfence::host {

// Carries out what the process asks through its mailbox. Every call can be repeated from the start.
class Calls {
 public:
  Calls(Context& context, Loader& loader, Outbox& outbox, Eviction& eviction, const Repair& repair,
        Charge& charge, WriteRoom& room);
  Calls(const Calls&) = delete;

  // Takes up a new call, if there is one. From then on no fault sees a range that is being discarded.
  void accept();
  // Returns when to call again.
  Instant step(Outgoing& outgoing, Instant now);

  // A call needs the evictor to itself, or needs it to keep still.
  [[nodiscard]] bool holds_orders() const;
  // A call needs the extents to stay as they are.
  [[nodiscard]] bool is_taking_room() const;
  [[nodiscard]] Snapshot* snapshot() { return snapshot_ ? &*snapshot_ : nullptr; }
  void abandon_fork() { snapshot_.reset(); }
  // For repair, between one look and the next.
  [[nodiscard]] Instant fork_waits_since() const { return fork_waits_since_; }
  [[nodiscard]] bool in_progress() const { return call_.has_value(); }

 private:
  struct Call {
    channel::Call kind{};
    uint32_t number = 0;
    PageRange pages;
    // A long range is done in slices. The pages before this one are finished, and it is empty between two.
    PageRange slice;
    PageRange unexamined;
    PageRange unflushed;
    std::vector<Extent> missing;  // Of a commit, as are the next two.
    size_t backed = 0;
    std::optional<channel::Refusal> refusal;
    uint64_t value = 0;  // Of the answer.
    std::shared_ptr<Unsharing> unsharing;
    uint64_t lost_before = 0;
    bool begun = false;
    bool deserves_retry = false;
    std::optional<Instant> refused_at;
    Instant begun_at = kNever;  // Of a brief flush.
    Instant awaits_repair_since = kNever;
    std::string cause;  // Of a refusal whose kind does not say enough.
  };
  using Verdict = std::optional<channel::Refusal>;

  Verdict carry_out(Call& call, Outgoing& outgoing, Instant now);
  bool awaits_ends(Call& call, Instant now) const;
  static bool tries_again(Call& call, channel::Refusal refusal, Instant now);
  Verdict commit(Call& call, Instant now);
  Verdict try_commit(Call& call, Instant now);
  Verdict unback(Call& call);
  Verdict discard(Call& call);
  Verdict flush(Call& call);
  Verdict fetch(Call& call, Instant now);
  Verdict unshare(Call& call);
  Verdict take_in(PageRange pages);
  channel::Refusal look_before_fork(Call& call, Instant now);
  Verdict await_copies(Call& call, Instant now);
  Verdict begin_fork(Call& call, Outgoing& outgoing, Instant now);
  Verdict try_fork(Call& call, Outgoing& outgoing, Instant now);
  [[nodiscard]] PageRange next_slice(const Call& call) const;
  Verdict end_slice(Call& call);
  // Nothing while some page is in a call. Otherwise whether any is still mapped.
  std::optional<bool> forget(PageRange pages);
  void release(PageRange pages);
  bool forget(Page page);
  [[nodiscard]] std::vector<PageRange> parts_in_use(PageRange pages) const;
  static channel::Refusal refuse(Call& call, channel::Refusal refusal, std::string cause);
  // Empty unless it is an allocation or a fork that could not be had.
  [[nodiscard]] std::string reason_for(const Call& call, channel::Refusal refusal) const;
  [[nodiscard]] std::string advice_for(const Call& call, channel::Refusal refusal) const;

  Context& context_;
  Loader& loader_;
  Outbox& outbox_;
  Eviction& eviction_;
  const Repair& repair_;
  Charge& charge_;
  WriteRoom& room_;
  FrameFinder finder_{context_, outbox_, eviction_};
  std::optional<Call> call_;
  Backoff backoff_{1ms};
  Budget budget_;  // Of the present step.
  // After a step that has run out of that. It is kNever until the next tells when that step ended.
  std::optional<Instant> resting_until_;
  std::optional<Commitment> commitment_;
  std::optional<RepairWait> repair_wait_;  // Kept from one call of a fork to the next.
  Instant fork_waits_since_ = kNever;
  Instant looked_at_{};
  std::optional<Snapshot> snapshot_;
  std::optional<HostCopies::KeptOrphans> lost_snapshot_;  // An earlier daemon's, until the fork has another.
  Instant give_up_snapshot_at_ = kNever;                  // If the process is stopped.
};

}  // namespace farfence::host
