// How frames move between the free pool and the processes.
#include "host/cache/ledger/ledger.h"

#include <utility>

#include "host/cache/ledger/plan.h"

namespace farfence::host {
namespace {

constexpr Duration kDemandMemory = 1s;
constexpr Duration kSlowGrowthMemory = 1min;
constexpr Duration kOverdraftMemory = 1s;
constexpr Duration kPinMemory = 10s;
// How long a member may stay over its target, giving nothing back, before its neighbours make up for it.
constexpr Duration kPatienceWhileGathering = 25ms;
constexpr Duration kPatience = 500ms;
constexpr Duration kServicesYieldAfter = 1s;  // Without a frame, though stalled members might be displaced.
constexpr Duration kStoppedAfter = 1s;      // In which a member has given up none of the frames that it owes.
constexpr Duration kGatheringTimeout = 2s;  // Without a single frame given up.
constexpr Duration kHoldsYieldAfter = 250ms;  // In which no neighbour has given a new reservation a frame.
constexpr Duration kLongestTick = 250ms;

uint64_t overdraft_of(const RunEntry& run) { return sum_of(run.members, &Member::overdraft); }

uint64_t locked_by(const RunEntry& run, const Member* left_out = nullptr) {
  return sum_of(run.members,
                [&](const Member& member) { return &member == left_out ? 0 : member.record->locked.load(); });
}

// Those that neither its reservation nor its stated headroom has room for.
uint64_t locked_beyond_terms(const RunEntry& run) {
  const uint64_t by_relatives = run.owner != nullptr ? locked_by(run, run.owner) : 0;
  return minus_or_zero(std::max(minus_or_zero(locked_by(run), run.granted), by_relatives),
                       run.stated_headroom);
}

// Takes up to so many frames from the accounts of its cgroups, and returns how many.
uint64_t draw_on_cgroups(const Member& member, uint64_t frames) {
  const RunEntry& run = *member.run;
  const Room room = run.cgroups_of(member);
  const uint64_t reserved =
      run.may_use_escrow(member) ? minus_or_zero(std::min(run.cost(), room.reserved), run.covered()) : 0;
  frames = std::min({frames, room.free(), reserved + room.spare()});
  room.draw({.all = frames, .unreserved = minus_or_zero(frames, reserved)});
  return frames;
}

uint64_t left_in_cgroups(const Member& member) {
  const RunEntry& run = *member.run;
  return std::min(minus_or_zero(run.room.now, run.allowance),
                  minus_or_zero(run.room_of(member).now, member.used()));
}

// Its target may have grown by what others gave up in its place, so it keeps only its part of a fair share.
uint64_t displaceable(const Member& member) {
  if (!member.stalled) return 0;
  const uint64_t share =
      member.run->fair_share * member.allowance / std::max<uint64_t>(member.run->allowance, 1);
  const uint64_t due = std::max({share, with_slack(member.reserved), kWorkingMinimum});
  return minus_or_zero(member.allowance, std::min(member.target, due));
}

// What it keeps from others because it is stopped. Pinned pages have a bound of their own, in the overdraft.
// A service may soon go on, so it loses no more than its quota has.
uint64_t held_up_by(const Member& member, Instant now) {
  if (member.pins != 0 || !member.stalled || now - member.last_complied <= kStoppedAfter) return 0;
  return member.run->latency() ? minus_or_zero(member.allowance, member.target) : displaceable(member);
}

uint64_t minimums_beyond_share(const RunEntry& run, uint64_t window) {
  const uint64_t share = minus_or_zero(std::min(run.fair_share, run.stated_limit), run.cost());
  return minus_or_zero(run.members.size() * kWorkingMinimum, std::max(share, window));
}

void raise_demand(Member& member, Instant now) {
  member.growth =
      std::clamp(2 * member.growth, kWorkingMinimum, std::max(member.target, kWorkingMinimum * 8));
  member.demand = std::max(member.demand, member.target + member.growth);
  member.last_grew = now;
}

void publish(Member& member, bool gathering, uint64_t frames) {
  const Room room = member.run->cgroups_of(member);
  member.notice.loose_copies =
      std::clamp(std::min(frames / 16, room.loose), kWorkingMinimum, kLeastHeadroom / 2);
  const uint64_t slots = std::max(room.loose, kWorkingMinimum);
  if (member.notice.most_leaving.exchange(slots) > slots && member.notice.outbox_slots > slots) member.wake();
  member.notice.gathering = gathering || room.spare() == 0;
  member.notice.reserved = member.reserved;
  member.notice.is_service = member.run->latency();
  const uint64_t target = member.target + member.shared();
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

void Ledger::ask(Member& member, uint64_t frames) {
  while (member.used() + frames > member.target && member.demand <= member.target && !shared_queue_) {
    raise_demand(member, now_);
    choose_owner(*member.run);
    replan();
  }
  cover_debt(member);
  const uint64_t due = std::min(frames, minus_or_zero(member.target, member.used()));
  const uint64_t given =
      draw_on_cgroups(member, std::min({due, within_reach(member), left_beside_replaced(member)}));
  set_allowance(member, member.allowance + given);
  if (given > 0) member.last_grew = now_;
  member.notice.waiting = given < due;
  if (due < frames && member.demand > member.target) member.notice.refused = true;
}

uint64_t Ledger::ask_for_mapped(Member& member, uint64_t frames) {
  const uint64_t given =
      std::min({frames, minus_or_zero(member.target, member.used()), within_reach(member)});
  set_allowance(member, member.allowance + given);
  return given;
}

// The cache is overfilled by one run's headroom at most. Neighbours make up for what is drawn beyond that.
bool Ledger::overdraw(Member& member, uint64_t frames, Overdraft reach) {
  const RunEntry& run = *member.run;
  member.last_overdrawn = now_;
  if (reach == Overdraft::for_pins) member.pins = std::max<uint64_t>(member.pins, member.notice.stuck);
  // If it has frames beside its locks, it need only wait until eviction has passed those.
  if (const uint64_t locked = member.record->locked; reach == Overdraft::for_pins && locked != 0 &&
                                                     member.notice.stuck <= locked &&
                                                     member.used() >= locked + kWorkingMinimum)
    reach = Overdraft::within_cache;
  if (overdraft_of(run) + frames > std::max(headroom(run), locked_by(run) + kLeastHeadroom / 2) ||
      (reach == Overdraft::within_cache && frames > std::min(available(), left_in_cgroups(member))) ||
      !run.cgroups_of(member).take_spare(frames))
    return false;
  member.overdraft += frames;
  const bool too_much = sum_of(runs_, overdraft_of) > common_headroom(unreserved());
  const uint64_t charged = too_much ? frames : std::min(frames, within_reach(member));
  member.debt += frames - charged;
  set_allowance(member, member.allowance + charged);
  return true;
}

// Locks leave half of the frames that they could take: each run's of its own quota, and all runs' together of
// the cache and its headroom. But any process may lock a few pages, within its working minimum.
bool Ledger::lock(Member& member, uint64_t pages) const {
  const RunEntry& run = *member.run;
  const uint64_t uncovered_before = locked_beyond_terms(run);
  const uint64_t before = member.record->locked.exchange(pages);
  if (pages <= std::max(before, kWorkingMinimum / 4)) return true;

  const auto fits = [&](const Member* left_out) {
    const uint64_t out_of_reach = left_out != nullptr ? run.usable_reservation() : 0;
    const uint64_t quota = minus_or_zero(sum_of(run.members, &Member::target), out_of_reach);
    const uint64_t common =
        std::min(common_headroom(unreserved()), minus_or_zero(run.cgroups_of(member).now, out_of_reach));
    return locked_by(run, left_out) <= run.stated_headroom + std::max(quota, common) / 2;
  };
  if (fits(nullptr) && (run.may_use_escrow(member) || fits(run.owner)) &&
      (locked_beyond_terms(run) == uncovered_before ||
       sum_of(runs_, locked_beyond_terms) <= (unreserved() + common_headroom(unreserved())) / 2))
    return true;
  member.record->locked = before;
  return false;
}

// Frames beyond the target go first, since neighbours wait for those. Then go the pages that have no frame.
void Ledger::give_back(Member& member, uint64_t frames) {
  FARFENCE_CHECK(frames <= member.allowance + member.debt);
  const uint64_t wanted = std::min(frames, minus_or_zero(member.allowance, member.target));
  const uint64_t repaid = std::min(frames - wanted, member.debt);
  const uint64_t freed = frames - repaid;
  member.debt -= repaid;
  const int64_t free_before = free_;
  set_allowance(member, member.allowance - freed);
  // These may go to an earlier reservation, or to make good an overdraft, but they show that frames can
  // leave. Those that only return to the run's own escrow do not.
  if (wanted > 0 && freed > member.overdraft && free_ > free_before) {
    for (RunEntry& run : runs_) run.last_gathered = now_;
  }
  member.overdraft = minus_or_zero(member.overdraft, frames);
  member.gave_back |= frames > 0;
  member.notice.held = std::min<uint64_t>(member.notice.held, member.notice.allowance);
  hand_out_free_frames();
}

void Ledger::confine(RunEntry& run, CacheRun::Part part, Room room) {
  room.now = std::max(room.now, kWorkingMinimum);
  if (!part) {
    run.room = std::move(room);
  } else if (room == Room()) {
    run.rooms.erase(*part);
  } else {
    run.rooms[*part] = std::move(room);
  }
  replan();
}

void Ledger::displace_neighbours(RunEntry& run, uint64_t spare) {
  if (run.gathering() && now_ - run.last_gathered >= kPatience) displace(spare, displaceable);
}

std::vector<Holdup> Ledger::holdups() const {
  const auto is_short = [](const RunEntry& run) {
    return run.allowance < run.quota &&
           std::ranges::any_of(
               run.members,
               [](const Member& member) { return !member.stalled && member.demand > member.target; });
  };
  std::vector<Holdup> found;
  for (const RunEntry& run : runs_) {
    // About a fair share is kept from anybody but a service that has nothing reserved.
    const bool has_too_much = run.allowance > run.fair_share + run.fair_share / 8;
    const uint64_t frames =
        sum_of(run.members, [&](const Member& member) { return held_up_by(member, now_); });
    if (frames == 0) continue;
    const auto waiter = std::ranges::find_if(runs_, [&](const RunEntry& other) {
      // Nobody else displaces it for a reservation that needs no admission.
      const bool is_owed = other.gathering() && other.granted < other.owed;
      return is_owed || ((has_too_much || other.is_unreserved_service()) && is_short(other));
    });
    if (waiter != runs_.end()) found.push_back({waiter->name, run.name, frames * kPageBytes});
  }
  return found;
}

void Ledger::displace_stopped_runs(uint64_t spare) {
  displace(spare, [&](const Member& member) { return held_up_by(member, now_); });
}

// All of a stalled member's excess goes, since running ones would otherwise have to make up for the rest.
void Ledger::displace(uint64_t spare, const std::function<uint64_t(const Member&)>& frames_of) {
  std::vector<std::pair<Member*, uint64_t>> holders;
  uint64_t wanted = unfilled();
  for (RunEntry& other : runs_) {
    for (Member& member : other.members) {
      holders.emplace_back(&member, frames_of(member));
      wanted += holders.back().second;
    }
  }
  if (wanted > spare) return;
  for (const auto& [member, frames] : holders) {
    member->debt += frames;
    set_allowance(*member, member->allowance - frames);
  }
  replan();
  hand_out_free_frames();
}

void Ledger::queue_admissions(Member& member, uint64_t pages, uint64_t held, uint64_t spare) {
  shared_queue_->admit(member, pages, held, spare);
  replan();
}

bool Ledger::tick(Instant now) {
  now_ = clock_.read(now);
  gather_what_is_owed();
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
    run.overdue = run.gathering() && (run.overdue || now_ - run.last_gathered > kServicesYieldAfter);
    moving |= run.gathering();
    choose_owner(run);
    const bool is_within_quota = sum_of(run.members, &Member::target) <= run.quota;
    const uint64_t shared = run.childrens_debt();
    for (Member& member : run.members) {
      member.free_to_copy = std::min(member.free_to_copy, shared);
      if (shared == 0) member.replaced = 0;
      watch(member, patience, is_within_quota, now_);
      moving |= member.shared() > 0 || (member.excess() > 0 && !member.stalled) ||
                (run.divided && member.notice.waiting);
    }
  }
  replan();
  hand_out_free_frames();
  for (RunEntry& run : runs_) {
    for (Member& member : run.members) cover_debt(member);
  }
  return moving;
}

bool Ledger::balances() const {
  return free_ + static_cast<int64_t>(sum_of(runs_, &RunEntry::charge)) == static_cast<int64_t>(frames_) &&
         std::ranges::all_of(runs_, [](const RunEntry& run) {
           return run.allowance == sum_of(run.members, &Member::allowance);
         });
}

uint64_t Ledger::within_reach(const Member& member) const {
  return available() + (member.run->may_use_escrow(member) ? member.run->unused_escrow() : 0);
}

uint64_t Ledger::unfilled() const {
  const auto empty = [](const Member& member) { return minus_or_zero(member.allowance, member.notice.held); };
  return available() +
         sum_of(runs_, [&](const auto& run) { return run.unused_escrow() + sum_of(run.members, empty); });
}

uint64_t Ledger::headroom(const RunEntry& run) const {
  return run.stated_headroom + common_headroom(unreserved());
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
  member.notice.backed = allowance;
  member.notice.allowance = allowance + member.debt;
}

void Ledger::cover_debt(Member& member) {
  if (member.debt == 0 || member.grace_ends) return;
  const uint64_t most =
      std::min({member.debt, minus_or_zero(member.target, member.allowance),
                minus_or_zero(member.run->room.now, member.run->allowance), within_reach(member)});
  // A child may copy as many pages as it has frames. Any other debt is in its cgroups already.
  back_debt(member, member.is_copy() ? draw_on_cgroups(member, most) : most);
}

void Ledger::back_debt(Member& member, uint64_t frames) {
  member.debt -= frames;
  set_allowance(member, member.allowance + frames);
}

void Ledger::watch(Member& member, Duration patience, bool is_within_quota, Instant now) {
  if (now >= member.grace_ends) end_grace(member);
  member.record->inherited_debt = member.is_copy() ? member.debt : 0;
  if (now - member.last_overdrawn >= kPinMemory) member.pins = 0;

  if (member.notice.refused.exchange(false)) raise_demand(member, now);
  if (member.notice.waiting) member.last_grew = now;
  if (now - member.last_grew > kDemandMemory) {
    // Frames that it leaves empty are those by which a relative's part of a divided reservation would grow.
    const uint64_t needed = member.run->divided ? with_slack(member.notice.held) : kUnlimited;
    // One that grows slowly into its quota keeps what it has been offered. Its target would otherwise rise
    // and fall with each step.
    const bool is_growing =
        now - member.last_grew < kSlowGrowthMemory && !member.run->divided && is_within_quota;
    const uint64_t offered = is_growing ? std::min(member.demand, member.target) : 0;
    member.demand = std::max({std::min(member.used(), needed), offered, kWorkingMinimum});
    member.growth = 0;
  }

  const uint64_t excess = member.excess();
  // Not while it draws: it could then take what the neighbours give up for it, and draw again.
  if (now - member.last_overdrawn > kOverdraftMemory) member.overdraft = std::min(member.overdraft, excess);
  if (std::exchange(member.gave_back, false) || excess == 0) member.last_complied = now;
  member.stalled = now - member.last_complied > (member.stalled ? 0s : patience);
}

// Reservations come first.
void Ledger::hand_out_free_frames() {
  bool granted = false;
  for (RunEntry& run : runs_) {
    if (!run.gathering()) continue;
    const uint64_t escrow = std::min(run.cost(), std::max(run.covered(), run.escrow) + available());
    if (escrow > run.escrow) run.last_gathered = now_;
    set_escrow(run, escrow);
    if (escrow < run.cost()) continue;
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
    for (RunEntry& run : runs_) {
      free_ += static_cast<int64_t>(run.charge());
      run.beside_cache = minimums_beyond_share(run, window_frames(frames_, runs_.size()));
      free_ -= static_cast<int64_t>(run.charge());
    }
    plan_targets(frames_, runs_);
  }
  const bool gathering = std::ranges::any_of(runs_, [&](const RunEntry& run) {
    return run.gathering() || std::ranges::any_of(run.members, [&](const Member& member) {
             return member.pins != 0 && member.allowance < member.target &&
                    now_ - member.last_overdrawn < kOverdraftMemory;
           });
  });
  for (RunEntry& run : runs_) {
    for (Member& member : run.members) publish(member, gathering, frames_);
  }
}

}  // namespace farfence::host
