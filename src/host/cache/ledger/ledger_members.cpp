// How a run's processes come and go, and which of them owns its reservation.
#include <ranges>
#include <utility>

#include "host/cache/ledger/ledger.h"

namespace farfence::host {
namespace {

constexpr Duration kForkGrace = 100ms;  // Most children exec sooner than this.

Member* rightful_owner(RunEntry& run) {
  if (run.reservation == 0 || run.divided) return nullptr;
  if (run.owner != nullptr && run.owner->may_own) return run.owner;
  const auto oldest = std::ranges::find_if(run.members, [&](const Member& member) {
    return (member.may_own && (member.record->owns_reservation || run.owner_is_named)) ||
           (run.could_own(member) && member.notice.held >= enough_to_own(run.reservation));
  });
  return oldest == run.members.end() ? nullptr : &*oldest;
}

// Of its relatives that are children. One that is stopped gives nothing up, and may be waiting for its
// parent.
uint64_t sum_of_children(const Member& parent, uint64_t Member::* frames) {
  return sum_of(parent.run->members, [&](const Member& member) {
    return &member != &parent && member.is_copy() && !member.stalled ? member.*frames : 0;
  });
}

}  // namespace

Member& Ledger::join(RunEntry& run, int pid, uint64_t inherited, MemberRecord& record,
                     std::function<void()> wake, Instant now) {
  now_ = clock_.read(now);
  Member& member = run.members.emplace_back();
  member.run = &run;
  member.pid = pid;
  member.record = &record;
  member.may_own = !run.owner_is_named || record.owns_reservation;
  member.wake = [] {};  // Its partition does not have the account yet.
  member.debt = inherited;
  member.changes_at_birth = run.changes;
  if (inherited > 0 && run.members.size() > 1) member.earned = kWorkingMinimum;
  if (inherited > 0) member.grace_ends = now_ + kForkGrace;
  member.demand = kWorkingMinimum;
  member.last_complied = now_;
  set_allowance(member, kWorkingMinimum);
  if (shared_queue_) shared_queue_->admit(member, 0, 0, kWorkingMinimum);
  choose_owner(run);
  replan();
  member.wake = std::move(wake);
  return member;
}

// Its pages are there, whatever its target, so those that had frames get them again at once. Its debt gets
// none before every other process has had its own back.
void Ledger::take_over(Member& member, uint64_t recorded_debt) {
  has_taken_over_ = true;
  member.earned = recorded_debt == 0 ? kUnlimited : kWorkingMinimum;
  member.valued = minus_or_zero(member.debt, recorded_debt);
  member.changes_at_birth = 0;
  end_grace(member);
  back_debt(member, std::min(member.valued, within_reach(member)));
  if (recorded_debt > 0) member.grace_ends = kNever;
  // A service starts with the quota that it had. A job must prove its need again.
  if (RunEntry& run = *member.run; run.latency()) {
    run.quota = std::max(run.quota, with_slack(run.allowance));
    run.is_taken_over = true;
  }
  replan();
}

void Ledger::finish_restoring() {
  is_restored_ = true;
  for (RunEntry& run : runs_) {
    for (Member& member : run.members) member.grace_ends = std::min(member.grace_ends, {now_ + kForkGrace});
  }
}

void Ledger::leave(Member& member) {
  choose_heir(member);
  set_allowance(member, 0);
  RunEntry& run = *member.run;
  const bool was_owner = run.owner == &member;
  if (was_owner) set_owner(run, nullptr);
  if (shared_queue_) shared_queue_->remove(member);
  run.members.remove_if([&](const Member& other) { return &other == &member; });
  // A launcher that has yielded may own it again, once what it yielded to has gone.
  if (!run.owner_is_named && (was_owner || std::ranges::none_of(run.members, &Member::may_own))) {
    for (Member& relative : run.members) relative.may_own = true;
  }
  replan();
  hand_out_free_frames();
}

// A child's debt is real memory as far as it has copied those pages, which is bounded, or its parent has
// replaced them. A child that is stopped may be waiting for its parent.
bool Ledger::may_fork(const Member& parent) {
  RunEntry& run = *parent.run;
  auto relatives = run.members | std::views::filter([&](const Member& member) {
                     return &member != &parent && !member.stalled;
                   });
  const auto owed = [&](const Member& member) {
    return std::min({member.debt, member.shared() + member.excess(),
                     member.notice.loose_copies + run.changes - member.changes_at_birth});
  };
  if (sum_of(relatives, owed) <= headroom(run)) return true;
  for (Member& member : relatives) end_grace(member);
  replan();
  for (Member& member : relatives) cover_debt(member);
  return sum_of(relatives, owed) <= headroom(run);
}

uint64_t Ledger::left_of_limit(const RunEntry& run) const {
  return minus_or_zero(run.stated_limit + headroom(run), run.allowance);
}

bool Ledger::could_pass_limit(const Member& parent) const {
  const RunEntry& run = *parent.run;
  return run.childrens_debt() - (parent.is_copy() ? parent.debt : 0) > left_of_limit(run);
}

uint64_t Ledger::left_beside_replaced(const Member& parent) const {
  if (parent.replaced == 0) return kUnlimited;
  const uint64_t beyond_frames =
      std::min(sum_of_children(parent, &Member::debt),
               minus_or_zero(parent.replaced, sum_of_children(parent, &Member::allowance)));
  return beyond_frames == 0 ? kUnlimited : minus_or_zero(left_of_limit(*parent.run), beyond_frames);
}

bool Ledger::may_replace_page(Member& parent) const {
  if (left_beside_replaced(parent) == 0) return false;
  if (!parent.has_room_to_copy && !parent.run->cgroups_of(parent).take_spare(1)) return false;
  parent.note_replaced(1);
  return true;
}

void Ledger::back_inheritance(Member& child) {
  if (child.grace_ends.value_or(kNever) == kNever) return;
  end_grace(child);
  replan();
  cover_debt(child);
}

// Not when a member leaves, which all do in turn if the daemon gives up.
void Ledger::choose_owner(RunEntry& run) {
  Member* const owner = rightful_owner(run);
  if (owner == run.owner) return;
  for (Member& member : run.members) member.record->owns_reservation = &member == owner;
  set_owner(run, owner);
}

void Ledger::set_owner(RunEntry& run, Member* owner) {
  free_ += static_cast<int64_t>(run.charge());
  run.owner = owner;
  free_ -= static_cast<int64_t>(run.charge());
}

void Ledger::end_grace(Member& member) {
  if (!std::exchange(member.grace_ends, std::nullopt)) return;
  member.demand += with_slack(member.debt);
  member.last_grew = now_;
}

// When a parent goes, the pages that its largest child has of it are copies no longer.
void Ledger::choose_heir(const Member& leaver) {
  const auto held = [](const Member& member) { return member.notice.held.load(); };
  auto copies = leaver.run->members | std::views::filter([&](const Member& member) {
                  return &member != &leaver && member.is_copy();
                });
  if (copies.empty()) return;
  Member& heir = *std::ranges::max_element(copies, {}, held);
  const bool is_parent = !leaver.is_copy() && 2 * held(leaver) >= held(heir);
  if (!is_parent && leaver.run->members.size() > 2) return;
  heir.earned = kUnlimited;
  heir.valued = std::max(heir.valued, std::min(leaver.valued, held(heir)));
  end_grace(heir);
}

}  // namespace farfence::host
