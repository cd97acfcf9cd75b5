// How runs open and close, and which reservations they are promised.
#include <ranges>
#include <utility>

#include "base/names.h"
#include "host/cache/ledger/ledger.h"

namespace farfence::host {
namespace {

constexpr Duration kHold = 10s;

double mebibytes(uint64_t frames) { return static_cast<double>(frames) * kPageBytes / (1 << 20); }

// Never reserved, so that other programs can still run.
uint64_t kept_back(uint64_t frames) { return std::max(frames / 64, 4 * kWorkingMinimum); }

uint64_t limit_in(const channel::RunSpec& spec) {
  return spec.limit_bytes == 0 ? kUnlimited : frames_in(spec.limit_bytes);
}

void set_terms(RunEntry& run, const channel::RunSpec& spec) {
  run.stated_limit = limit_in(spec);
  run.stated_headroom = frames_in(spec.headroom_bytes);
  run.divided = spec.divide_reservation != 0;
  run.owner_is_named = !spec.owner.view().empty();
  run.stated_class = spec.run_class;
  run.slowdown_thousandths = spec.slowdown_thousandths;
}

bool is_vacant_standing(const RunEntry& run) { return !run.open && run.standing > 0; }

}  // namespace

void Ledger::resize(uint64_t frames) {
  release_holds([&](const RunEntry&) { return frames_ - unreserved() + kept_back(frames) > frames; });
  free_ += static_cast<int64_t>(frames - std::exchange(frames_, frames));
  hand_out_free_frames();
  replan();
}

void Ledger::set_standing(const std::string& name, uint64_t frames) {
  auto run = std::ranges::find_if(
      runs_, [&](const RunEntry& any) { return any.standing > 0 && same_name(any.name, name); });
  if (run == runs_.end()) run = runs_.insert(run, RunEntry{.name = name, .open = false});
  run->owed = run->standing = frames;
  set_reservation(*run, frames == 0 && run->open ? run->granted : std::min(run->reservation, frames));
  gather_what_is_owed();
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
    const uint64_t held = sum_of(runs_ | std::views::filter(is_users), &RunEntry::reservation);
    return is_users(hold) && held > frames_in(applicant.may_hold_bytes);
  });
  return &run;
}

RunEntry& Ledger::reopen(const channel::RunSpec& spec, const Applicant& applicant, Instant now) {
  now_ = clock_.read(now);
  RunEntry& run = find_or_add(spec, applicant);
  set_terms(run, spec);
  if (run.standing == 0 && !shared_queue_)
    run.owed = std::min(frames_in(spec.reserve_bytes), run.stated_limit);
  gather_what_is_owed();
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
  const uint64_t needed = reservation + frames_in(spec.headroom_bytes);
  if (needed > run.promised() + run.stated_headroom || is_raised) FARFENCE_TRY(check_room(run, needed));
  set_terms(run, spec);
  run.refusal.clear();
  run.owed = std::min(run.owed, reservation);
  gather(run, is_raised ? reservation : std::min(reservation, run.reservation));
  gather_what_is_owed();
  return {};
}

void Ledger::close(RunEntry& run) {
  FARFENCE_CHECK(run.members.empty());
  run.open = false;
  run.stated_headroom = 0;
  if (run.standing > 0) return;
  const bool restarted_already = std::ranges::any_of(runs_, [&](const RunEntry& other) {
    return other.open && other.gathering() && same_name(other.name, run.name) && other.user == run.user;
  });
  if (run.granted == 0 || restarted_already) return remove(run);
  run.held_until = now_ + kHold;
  run.owed = 0;
  set_reservation(run, run.granted);
}

void Ledger::take_standing(RunEntry& run) {
  const auto vacant = std::ranges::find_if(runs_, [&](const RunEntry& other) {
    return is_vacant_standing(other) && same_name(other.name, run.name);
  });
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

uint64_t Ledger::unreserved() const { return minus_or_zero(frames_, sum_of(runs_, &RunEntry::cost)); }

uint64_t Ledger::room_for(const RunEntry& run,
                          const std::function<uint64_t(const RunEntry&)>& claim_of) const {
  uint64_t room = frames_ - kept_back(frames_);
  for (const RunEntry& other : runs_) {
    if (&other != &run && !other.is_hold()) room = minus_or_zero(room, with_slack(claim_of(other)));
  }
  return without_slack(room);
}

Result<> Ledger::check_room(const RunEntry& run, uint64_t frames) const {
  const uint64_t room =
      room_for(run, [](const RunEntry& other) { return other.promised() + other.stated_headroom; });
  if (frames <= room) return {};
  return fail("cannot reserve {:.1f} MiB: only {:.1f} MiB of the {:.1f} MiB cache is left to reserve",
              mebibytes(frames), mebibytes(room), mebibytes(frames_));
}

// A standing reservation, or else the user's hold of that name, or else a new record.
RunEntry& Ledger::find_or_add(const channel::RunSpec& spec, const Applicant& applicant) {
  auto run = std::ranges::find_if(runs_, [&](const RunEntry& closed) {
    return !closed.open && same_name(closed.name, spec.name.view()) &&
           (closed.standing > 0 ? applicant.may_take_standing
                                : closed.user == applicant.user && spec.reserve_bytes > 0);
  });
  if (run == runs_.end()) run = runs_.emplace(run);
  run->name = spec.name.view();
  run->user = applicant.user;
  run->open = true;
  run->room = {};
  run->rooms.clear();
  return *run;
}

void Ledger::gather(RunEntry& run, uint64_t reservation) {
  release_holds([&](const RunEntry&) {
    return with_slack(reservation) + kept_back(frames_) > unreserved() + run.cost();
  });
  run.last_gathered = now_;
  set_reservation(run, reservation);
}

// Runs with a configured reservation come first, then the others from the oldest, and last the configured
// reservations that no run is using. Only those give anything back.
void Ledger::gather_what_is_owed() {
  const auto in_use = [](const RunEntry& run) { return is_vacant_standing(run) ? 0 : run.reservation; };
  for (const bool is_configured : {true, false}) {
    for (RunEntry& run : runs_) {
      if (!run.open || run.reservation >= run.owed || (run.standing > 0) != is_configured) continue;
      const uint64_t fits = std::min(run.owed, room_for(run, in_use));
      if (fits <= run.reservation) continue;
      for (RunEntry& vacant : runs_ | std::views::filter(is_vacant_standing)) {
        if (room_for(run, &RunEntry::reservation) < fits) set_reservation(vacant, 0);
      }
      gather(run, fits);
    }
  }
  for (RunEntry& run : runs_ | std::views::filter(is_vacant_standing)) {
    if (run.reservation >= run.owed) continue;
    const uint64_t fits = std::min(run.owed, room_for(run, &RunEntry::reservation));
    if (fits > run.reservation) gather(run, fits);
  }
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

void Ledger::set_reservation(RunEntry& run, uint64_t reservation) {
  if (run.reservation == 0) run.reservations_turn = ++last_turn_;
  run.reservation = reservation;
  run.granted = std::min(run.granted, reservation);
  choose_owner(run);
  set_escrow(run, std::min(run.escrow, with_slack(reservation)));
  hand_out_free_frames();
  replan();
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
      mebibytes(run.reservation), mebibytes(run.cost() - run.escrow), holders);
  set_reservation(run, run.granted);
}

}  // namespace farfence::host
