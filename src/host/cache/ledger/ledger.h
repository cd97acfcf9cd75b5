#pragma once

#include <optional>

#include "base/result.h"
#include "base/running_clock.h"
#include "channel/attach.h"
#include "host/cache/cache.h"
#include "host/cache/ledger/books.h"
#include "host/cache/ledger/shared_queue.h"

namespace farfence::host {

// Who holds each of the cache's frames. Its owner provides the lock.
//
//   free + sum over runs of (allowance + unused escrow - working minimums beside the cache) == frames
//
// `free` falls below zero only by working minimums, many runs' overdrafts and what a new owner's relatives
// hold, or when the cache shrinks, and the targets then win those back. Frames in escrow are never lent, so a
// granted reservation depends on no neighbour, and its owner on no relative. A member's debt is no part of
// the sum.
class Ledger {
 public:
  Ledger(uint64_t frames, bool fence);

  void resize(uint64_t frames);
  void set_standing(const std::string& name, uint64_t frames);
  [[nodiscard]] Result<> check_room(const RunEntry& run, uint64_t frames) const;
  Result<RunEntry*> open(const channel::RunSpec& spec, const Applicant& applicant, Instant now);
  RunEntry& reopen(const channel::RunSpec& spec, const Applicant& applicant, Instant now);
  Result<> change(RunEntry& run, const channel::RunSpec& spec, Instant now);
  void confine(RunEntry& run, CacheRun::Part part, Room room);
  void displace_neighbours(RunEntry& run, uint64_t spare);
  [[nodiscard]] std::vector<Holdup> holdups() const;
  void displace_stopped_runs(uint64_t spare);
  void close(RunEntry& run);
  void take_standing(RunEntry& run);
  void give_up_standing(RunEntry& run);

  Member& join(RunEntry& run, int pid, uint64_t inherited, MemberRecord& record, std::function<void()> wake,
               Instant now);
  void take_over(Member& member, uint64_t recorded_debt);
  void finish_restoring();
  void leave(Member& member);
  void choose_owner(RunEntry& run);
  [[nodiscard]] bool may_fork(const Member& parent);
  void back_inheritance(Member& child);
  // With the pages that its children have, if it replaced them all.
  [[nodiscard]] bool could_pass_limit(const Member& parent) const;
  [[nodiscard]] bool may_replace_page(Member& parent) const;

  void ask(Member& member, uint64_t frames);
  uint64_t ask_for_mapped(Member& member, uint64_t frames);
  [[nodiscard]] bool overdraw(Member& member, uint64_t frames, Overdraft reach);
  [[nodiscard]] bool lock(Member& member, uint64_t pages) const;
  void give_back(Member& member, uint64_t frames);
  // Only with the fence off.
  void queue_admissions(Member& member, uint64_t pages, uint64_t held, uint64_t spare);

  // True while frames are on the move, when the next tick should come soon.
  bool tick(Instant now);

  [[nodiscard]] bool balances() const;
  [[nodiscard]] uint64_t frames() const { return frames_; }
  [[nodiscard]] bool fenced() const { return !shared_queue_; }
  [[nodiscard]] bool is_taking_over() const { return has_taken_over_ && !is_restored_; }
  [[nodiscard]] bool is_full() const { return available() < frames_ / 16; }
  [[nodiscard]] std::list<RunEntry>& runs() { return runs_; }

 private:
  [[nodiscard]] uint64_t unreserved() const;
  [[nodiscard]] uint64_t available() const { return static_cast<uint64_t>(std::max<int64_t>(free_, 0)); }
  // The frames that it could be given now.
  [[nodiscard]] uint64_t within_reach(const Member& member) const;
  // The frames that hold no page yet.
  [[nodiscard]] uint64_t unfilled() const;
  [[nodiscard]] uint64_t headroom(const RunEntry& run) const;
  // What its limit and headroom leave beside its frames.
  [[nodiscard]] uint64_t left_of_limit(const RunEntry& run) const;
  // Of that, what is left beside the old pages that its children have and no frame stands for. Unlimited if
  // there are none.
  [[nodiscard]] uint64_t left_beside_replaced(const Member& parent) const;
  // The largest reservation that fits beside so much of each of the others'.
  [[nodiscard]] uint64_t room_for(const RunEntry& run,
                                  const std::function<uint64_t(const RunEntry&)>& claim_of) const;
  RunEntry& find_or_add(const channel::RunSpec& spec, const Applicant& applicant);
  void gather(RunEntry& run, uint64_t reservation);
  void gather_what_is_owed();
  void move_standing(RunEntry& from, RunEntry& to);
  void remove(RunEntry& run);
  // Oldest first, for as long as `wanted` says so of one.
  void release_holds(const std::function<bool(const RunEntry&)>& wanted);
  void set_owner(RunEntry& run, Member* owner);
  void set_reservation(RunEntry& run, uint64_t reservation);
  void set_escrow(RunEntry& run, uint64_t escrow);
  void set_allowance(Member& member, uint64_t allowance);
  void end_grace(Member& member);
  // Sets frames aside for its debt, as far as its target and its cgroups go.
  void cover_debt(Member& member);
  void back_debt(Member& member, uint64_t frames);
  void displace(uint64_t spare, const std::function<uint64_t(const Member&)>& frames_of);
  void choose_heir(const Member& leaver);
  void watch(Member& member, Duration patience, bool is_within_quota, Instant now);
  void give_up_gathering(RunEntry& run);
  void hand_out_free_frames();
  void replan();

  uint64_t frames_;
  uint64_t last_turn_ = 0;
  bool has_taken_over_ = false;  // Any process.
  bool is_restored_ = false;
  int64_t free_;
  RunningClock clock_;
  Instant now_;  // As last told, less the daemon's own pauses.
  std::list<RunEntry> runs_;
  std::optional<SharedQueue> shared_queue_;  // With the fence off.
};

}  // namespace farfence::host
