#include "host/cache/ledger/ledger.h"

#include <ranges>
#include <utility>

#include "host/cache/ledger/plan.h"

namespace farfence::host {
namespace {

constexpr Duration kForkGrace = 100ms;  // Most children exec sooner than this.
constexpr Duration kDemandMemory = 1s;
constexpr Duration kOverdraftMemory = 1s;
// How long a member may stay over its target, giving nothing back, before its neighbours make up for it.
constexpr Duration kPatienceWhileGathering = 25ms;
constexpr Duration kPatience = 500ms;
constexpr Duration kGatheringTimeout = 2s;  // Without a single frame given up.
constexpr Duration kHold = 10s;
constexpr Duration kHoldsYieldAfter = 250ms;  // In which no neighbour has given a new reservation a frame.
constexpr Duration kLongestTick = 250ms;
constexpr uint64_t kLeastOverdraft = 2048;

double mebibytes(uint64_t frames) { return static_cast<double>(frames) * kPageBytes / (1 << 20); }

// Never reserved, so that other programs can still run.
uint64_t kept_back(uint64_t frames) { return std::max(frames / 64, 4 * kWorkingMinimum); }

uint64_t limit_in(const channel::RunSpec& spec) {
  return spec.limit_bytes == 0 ? kUnlimited : frames_in(spec.limit_bytes);
}

void set_terms(RunEntry& run, const channel::RunSpec& spec) {
  run.stated_limit = limit_in(spec);
  run.divided = spec.divide_reservation != 0;
  run.stated_class = spec.run_class;
}

bool is_vacant_standing(const RunEntry& run) { return !run.open && run.standing > 0; }

Member* rightful_owner(RunEntry& run) {
  if (run.reservation == 0 || run.divided) return nullptr;
  if (run.owner != nullptr) return run.owner;
  const auto oldest = std::ranges::find_if(run.members, [&](const Member& member) {
    return *member.title || member.notice.held >= enough_to_own(run.reservation);
  });
  return oldest == run.members.end() ? nullptr : &*oldest;
}

uint64_t overdraft_of(const RunEntry& run) {
  uint64_t drawn = 0;
  for (const Member& member : run.members) drawn += member.overdraft;
  return drawn;
}

void raise_demand(Member& member, Instant now) {
  member.growth =
      std::clamp(2 * member.growth, kWorkingMinimum, std::max(member.target, kWorkingMinimum * 8));
  member.demand = std::max(member.demand, member.target + member.growth);
  member.last_grew = now;
}

void publish(Member& member, bool gathering) {
  member.notice.gathering = gathering;
  member.notice.reserved = member.reserved;
  const uint64_t target = member.target + member.shared;
  const uint64_t before = member.notice.target.exchange(target);
  if (before == target) return;
  if (target > before) member.notice.refused = false;
  member.wake();
}

}  // namespace

Ledger::Ledger(uint64_t frames, bool fence)
    : frames_(frames), free_(static_cast<int64_t>(frames)), clock_(kLongestTick) {
  if (!fence) shared_queue_.emplace(frames);
}

Result<> Ledger::add_standing(const std::string& name, uint64_t bytes) {
  if (shared_queue_) return {};
  if (std::ranges::count(runs_, name, &RunEntry::name) > 0) {
    return fail("there are two standing reservations named {}", name);
  }
  RunEntry run{.name = name, .standing = frames_in(bytes), .open = false, .owed = frames_in(bytes)};
  FARFENCE_TRY(check_room(run, run.standing));
  RunEntry& added = runs_.emplace_back(std::move(run));
  set_reservation(added, added.standing);
  return {};
}

Result<RunEntry*> Ledger::open(const channel::RunSpec& spec, const Applicant& applicant, Instant now) {
  RunEntry& run = find_or_add(spec, applicant);
  if (auto changed = change(run, spec, now); !changed) {
    run.open = false;
    if (run.promised() == 0) remove(run);
    return tl::unexpected(changed.error());
  }
  const auto is_users = [&](const RunEntry& other) {
    return other.is_hold() && other.user == applicant.user;
  };
  release_holds([&](const RunEntry& hold) {
    uint64_t held = 0;
    for (const RunEntry& other : runs_) held += is_users(other) ? other.reservation : 0;
    return is_users(hold) && held > frames_in(applicant.may_hold_bytes);
  });
  return &run;
}

RunEntry& Ledger::reopen(const channel::RunSpec& spec, const Applicant& applicant, Instant now) {
  now_ = clock_.read(now);
  RunEntry& run = find_or_add(spec, applicant);
  set_terms(run, spec);
  if (run.standing > 0 || shared_queue_) return run;
  run.owed = std::min(frames_in(spec.reserve_bytes), run.stated_limit);
  auto vacant = runs_ | std::views::filter(is_vacant_standing);
  for (RunEntry& other : vacant) set_reservation(other, 0);
  gather_what_is_owed(run);
  for (RunEntry& other : vacant) gather_what_is_owed(other);
  return run;
}

Result<> Ledger::change(RunEntry& run, const channel::RunSpec& spec, Instant now) {
  now_ = clock_.read(now);
  const uint64_t asked = run.standing > 0 ? run.standing : frames_in(spec.reserve_bytes);
  const uint64_t reservation = shared_queue_ ? 0 : asked;
  const uint64_t limit = limit_in(spec);
  if (limit < kWorkingMinimum) {
    return fail("a limit must be at least {} KiB", kWorkingMinimum * kPageBytes / 1024);
  }
  if (run.standing == 0 && limit < reservation) {
    return fail("the limit of {:.1f} MiB is below the reservation of {:.1f} MiB", mebibytes(limit),
                mebibytes(reservation));
  }
  const bool is_raised = reservation > run.promised();
  if (is_raised) FARFENCE_TRY(check_room(run, reservation));
  set_terms(run, spec);
  run.refusal.clear();
  run.owed = std::min(run.owed, reservation);
  gather(run, is_raised ? reservation : std::min(reservation, run.reservation));
  return {};
}

void Ledger::close(RunEntry& run) {
  FARFENCE_CHECK(run.members.empty());
  run.open = false;
  if (run.standing > 0) return;
  const bool restarted_already = std::ranges::any_of(runs_, [&](const RunEntry& other) {
    return other.open && other.gathering() && other.name == run.name && other.user == run.user;
  });
  if (run.granted == 0 || restarted_already) return remove(run);
  run.held_until = now_ + kHold;
  run.owed = 0;
  set_reservation(run, run.granted);
}

void Ledger::take_standing(RunEntry& run) {
  const auto vacant = std::ranges::find_if(
      runs_, [&](const RunEntry& other) { return is_vacant_standing(other) && other.name == run.name; });
  if (vacant == runs_.end()) return;
  move_standing(*vacant, run);
  remove(*vacant);
}

void Ledger::give_up_standing(RunEntry& run) {
  if (run.standing > 0) move_standing(run, runs_.emplace_back(RunEntry{.name = run.name, .open = false}));
}

// The frames in escrow go with it, so it depends on no neighbour.
void Ledger::move_standing(RunEntry& from, RunEntry& to) {
  to.owed = to.standing = std::exchange(from.standing, 0);
  from.owed = 0;
  const uint64_t reservation = std::min(to.standing, to.reservation + std::exchange(from.reservation, 0));
  to.granted += std::exchange(from.granted, 0);
  to.refusal.clear();
  to.last_gathered = now_;
  set_escrow(to, to.escrow + from.escrow);
  set_escrow(from, 0);
  choose_owner(from);
  set_reservation(to, reservation);
}

Member& Ledger::join(RunEntry& run, int pid, uint64_t inherited, std::atomic<bool>& title,
                     std::function<void()> wake, Instant now) {
  now_ = clock_.read(now);
  Member& member = run.members.emplace_back();
  member.run = &run;
  member.pid = pid;
  member.title = &title;
  member.wake = [] {};  // Its partition does not have the account yet.
  member.shared = inherited;
  if (inherited > 0 && run.members.size() > 1) member.earned = kWorkingMinimum;
  member.shared_until = now_ + kForkGrace;
  member.demand = kWorkingMinimum;
  member.last_complied = now_;
  set_allowance(member, kWorkingMinimum);
  if (shared_queue_) shared_queue_->admit(member, 0, 0, kWorkingMinimum);
  choose_owner(run);
  replan();
  member.wake = std::move(wake);
  return member;
}

// Its pages are there, whatever its target, so they get their frames at once.
void Ledger::take_over(Member& member) {
  member.earned = kUnlimited;
  member.valued = member.shared;
  end_grace(member);
  cover_debt(member, kUnlimited);
  replan();
}

void Ledger::leave(Member& member) {
  choose_heir(member);
  set_allowance(member, 0);
  if (member.run->owner == &member) set_owner(*member.run, nullptr);
  if (shared_queue_) shared_queue_->remove(member);
  member.run->members.remove_if([&](const Member& other) { return &other == &member; });
  replan();
  hand_out_free_frames();
}

// A child can copy every page that it inherits, unseen. So a run has one fork's worth of debt at a time,
// beyond its overdraft. A child that is stopped copies nothing, and may be waiting for its parent.
bool Ledger::may_fork(Member& parent) {
  auto relatives = parent.run->members | std::views::filter([&](const Member& member) {
                     return &member != &parent && !member.stalled;
                   });
  const auto is_affordable = [&] {
    uint64_t owed = 0;
    for (const Member& member : relatives) owed += member.shared + std::min(member.debt, member.excess());
    return owed <= overdraft_bound();
  };
  if (is_affordable()) return true;
  for (Member& member : relatives) end_grace(member);
  replan();
  for (Member& member : relatives) cover_debt(member, member.target);
  return is_affordable();
}

void Ledger::ask(Member& member, uint64_t frames) {
  while (member.used() + frames > member.target && member.demand <= member.target && !shared_queue_) {
    raise_demand(member, now_);
    choose_owner(*member.run);
    replan();
  }
  cover_debt(member, member.target);
  const uint64_t due = std::min(frames, minus_or_zero(member.target, member.used()));
  const uint64_t given = std::min(due, within_reach(member));
  set_allowance(member, member.allowance + given);
  if (given > 0) member.last_grew = now_;
  member.notice.waiting = given < due;
  if (due < frames && member.demand > member.target) member.notice.refused = true;
}

// The cache is overfilled by one run's bound at most. Neighbours make up for what many runs draw beyond that.
bool Ledger::overdraw(Member& member, uint64_t frames, Overdraft reach) {
  member.last_overdrawn = now_;
  if (overdraft_of(*member.run) + frames > overdraft_bound()) return false;
  if (reach == Overdraft::within_cache && frames > available()) return false;
  member.overdraft += frames;
  uint64_t drawn = 0;
  for (const RunEntry& run : runs_) drawn += overdraft_of(run);
  const uint64_t charged = drawn > overdraft_bound() ? frames : std::min(frames, within_reach(member));
  member.debt += frames - charged;
  set_allowance(member, member.allowance + charged);
  return true;
}

// Frames beyond the target go first, since neighbours wait for those. Then go the pages that have no frame.
void Ledger::give_back(Member& member, uint64_t frames) {
  FARFENCE_CHECK(frames <= member.used() + member.shared);
  const uint64_t wanted = std::min(frames, minus_or_zero(member.allowance, member.target));
  const uint64_t unshared = std::min(frames - wanted, member.shared);
  const uint64_t repaid = std::min(frames - wanted - unshared, member.debt);
  const uint64_t freed = frames - unshared - repaid;
  member.shared -= unshared;
  member.debt -= repaid;
  // These may go to an earlier reservation, or to make good an overdraft, but they show that frames can
  // leave.
  if (wanted > 0 && freed > member.overdraft) {
    for (RunEntry& run : runs_) run.last_gathered = now_;
  }
  member.overdraft = minus_or_zero(member.overdraft, frames);
  member.gave_back |= frames > 0;
  set_allowance(member, member.allowance - freed);
  member.notice.held = std::min<uint64_t>(member.notice.held, member.notice.allowance);
  hand_out_free_frames();
}

void Ledger::queue_admissions(Member& member, uint64_t pages, uint64_t held, uint64_t spare) {
  shared_queue_->admit(member, pages, held, spare);
  replan();
}

bool Ledger::tick(Instant now) {
  now_ = clock_.read(now);
  for (RunEntry& run : runs_) gather_what_is_owed(run);
  release_holds([&](const RunEntry& hold) {
    return now_ >= hold.held_until || std::ranges::any_of(runs_, [&](const RunEntry& run) {
             return run.gathering() && now_ - run.last_gathered > kHoldsYieldAfter;
           });
  });
  const Duration patience =
      std::ranges::any_of(runs_, &RunEntry::gathering) ? kPatienceWhileGathering : kPatience;
  bool moving = false;
  for (RunEntry& run : runs_) {
    if (run.gathering() && now_ - run.last_gathered > kGatheringTimeout) give_up_gathering(run);
    moving |= run.gathering();
    choose_owner(run);
    for (Member& member : run.members) {
      watch(member, patience, now_);
      moving |= member.shared > 0 || (member.excess() > 0 && !member.stalled);
    }
  }
  replan();
  hand_out_free_frames();
  for (RunEntry& run : runs_) {
    for (Member& member : run.members) cover_debt(member, member.target);
  }
  return moving;
}

uint64_t Ledger::unreserved() const {
  uint64_t reserved = 0;
  for (const RunEntry& run : runs_) reserved += with_slack(run.reservation);
  return frames_ - reserved;
}

uint64_t Ledger::within_reach(const Member& member) const {
  return available() + (member.run->may_use_escrow(member) ? member.run->unused_escrow() : 0);
}

uint64_t Ledger::overdraft_bound() const { return std::max(kLeastOverdraft, unreserved() / 8); }

uint64_t Ledger::room_for(const RunEntry& run,
                          const std::function<uint64_t(const RunEntry&)>& claim_of) const {
  uint64_t room = frames_ - kept_back(frames_);
  for (const RunEntry& other : runs_) {
    if (&other != &run && !other.is_hold()) room = minus_or_zero(room, with_slack(claim_of(other)));
  }
  return without_slack(room);
}

Result<> Ledger::check_room(const RunEntry& run, uint64_t reservation) const {
  const uint64_t room = room_for(run, &RunEntry::promised);
  if (reservation <= room) return {};
  return fail("cannot reserve {:.1f} MiB: only {:.1f} MiB of the {:.1f} MiB cache is left to reserve",
              mebibytes(reservation), mebibytes(room), mebibytes(frames_));
}

// A standing reservation, or else the user's hold of that name, or else a new record.
RunEntry& Ledger::find_or_add(const channel::RunSpec& spec, const Applicant& applicant) {
  auto run = std::ranges::find_if(runs_, [&](const RunEntry& closed) {
    return !closed.open && closed.name == spec.name.view() &&
           (closed.standing > 0 ? applicant.may_take_standing
                                : closed.user == applicant.user && spec.reserve_bytes > 0);
  });
  if (run == runs_.end()) run = runs_.insert(run, RunEntry{.name = std::string(spec.name.view())});
  run->user = applicant.user;
  run->open = true;
  run->room = kUnlimited;
  run->rooms.clear();
  return *run;
}

void Ledger::gather(RunEntry& run, uint64_t reservation) {
  release_holds([&](const RunEntry&) {
    return with_slack(reservation) + kept_back(frames_) > unreserved() + with_slack(run.reservation);
  });
  run.last_gathered = now_;
  set_reservation(run, reservation);
}

void Ledger::gather_what_is_owed(RunEntry& run) {
  if (run.reservation >= run.owed) return;
  const uint64_t fits = std::min(run.owed, room_for(run, &RunEntry::reservation));
  if (fits > run.reservation) gather(run, fits);
}

void Ledger::remove(RunEntry& run) {
  set_reservation(run, 0);
  runs_.remove_if([&](const RunEntry& other) { return &other == &run; });
}

void Ledger::release_holds(const std::function<bool(const RunEntry&)>& wanted) {
  for (;;) {
    auto holds =
        runs_ | std::views::filter([&](const RunEntry& run) { return run.is_hold() && wanted(run); });
    if (holds.empty()) return;
    remove(*std::ranges::min_element(holds, {}, &RunEntry::held_until));
  }
}

// Not when a member leaves, which all do in turn if the daemon gives up.
void Ledger::choose_owner(RunEntry& run) {
  Member* const owner = rightful_owner(run);
  if (owner == run.owner) return;
  for (Member& member : run.members) *member.title = &member == owner;
  set_owner(run, owner);
}

void Ledger::set_owner(RunEntry& run, Member* owner) {
  free_ += static_cast<int64_t>(run.charge());
  run.owner = owner;
  free_ -= static_cast<int64_t>(run.charge());
}

void Ledger::set_reservation(RunEntry& run, uint64_t reservation) {
  run.reservation = reservation;
  run.granted = std::min(run.granted, reservation);
  choose_owner(run);
  set_escrow(run, std::min(run.escrow, with_slack(reservation)));
  hand_out_free_frames();
  replan();
}

void Ledger::set_escrow(RunEntry& run, uint64_t escrow) {
  free_ += static_cast<int64_t>(run.charge());
  run.escrow = escrow;
  free_ -= static_cast<int64_t>(run.charge());
}

void Ledger::set_allowance(Member& member, uint64_t allowance) {
  RunEntry& run = *member.run;
  free_ += static_cast<int64_t>(run.charge());
  run.allowance += allowance - member.allowance;
  member.allowance = allowance;
  free_ -= static_cast<int64_t>(run.charge());
  member.notice.allowance = member.used() + member.shared;
}

void Ledger::end_grace(Member& member) {
  if (member.shared == 0) return;
  member.demand += with_slack(member.shared);
  member.debt += std::exchange(member.shared, 0);
  member.last_grew = now_;
}

void Ledger::cover_debt(Member& member, uint64_t most) {
  const uint64_t covered =
      std::min({member.debt, minus_or_zero(most, member.allowance), within_reach(member)});
  if (covered == 0) return;
  member.debt -= covered;
  set_allowance(member, member.allowance + covered);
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

void Ledger::watch(Member& member, Duration patience, Instant now) {
  if (now >= member.shared_until) end_grace(member);

  if (member.notice.refused.exchange(false)) raise_demand(member, now);
  if (member.notice.waiting) member.last_grew = now;
  if (now - member.last_grew > kDemandMemory) {
    member.demand = std::max(member.used(), kWorkingMinimum);
    member.growth = 0;
  }

  const uint64_t excess = member.excess();
  // Not while it draws: it could then take what the neighbours give up for it, and draw again.
  if (now - member.last_overdrawn > kOverdraftMemory) member.overdraft = std::min(member.overdraft, excess);
  if (std::exchange(member.gave_back, false) || excess == 0) member.last_complied = now;
  member.stalled = now - member.last_complied > (member.stalled ? 0s : patience);
}

void Ledger::give_up_gathering(RunEntry& run) {
  std::string holders;
  for (const RunEntry& other : runs_) {
    for (const Member& member : other.members) {
      if (member.stalled && holders.size() < 80)
        holders += fmt::format(", {} (pid {})", other.name, member.pid);
    }
  }
  run.refusal = fmt::format(
      "cannot reserve {:.1f} MiB: {:.1f} MiB of it is held by processes that are stopped or whose pages "
      "cannot leave{}",
      mebibytes(run.reservation), mebibytes(with_slack(run.reservation) - run.escrow), holders);
  set_reservation(run, run.granted);
}

// Reservations come first.
void Ledger::hand_out_free_frames() {
  bool granted = false;
  for (RunEntry& run : runs_) {
    if (!run.gathering()) continue;
    const uint64_t escrow =
        std::min(with_slack(run.reservation), std::max(run.covered(), run.escrow) + available());
    if (escrow > run.escrow) run.last_gathered = now_;
    set_escrow(run, escrow);
    if (escrow < with_slack(run.reservation)) continue;
    run.granted = run.reservation;
    granted = true;
  }
  if (granted) replan();

  for (RunEntry& run : runs_) {
    if (free_ <= 0 && run.unused_escrow() == 0) continue;
    for (Member& member : run.members) {
      if (member.notice.waiting && member.notice.waiting.exchange(false)) member.wake();
    }
  }
}

void Ledger::replan() {
  if (shared_queue_) {
    shared_queue_->plan_targets(runs_);
  } else {
    plan_targets(frames_, runs_);
  }
  const bool gathering = std::ranges::any_of(runs_, &RunEntry::gathering);
  for (RunEntry& run : runs_) {
    for (Member& member : run.members) publish(member, gathering);
  }
}

}  // namespace farfence::host
