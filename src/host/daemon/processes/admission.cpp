#include "host/daemon/processes/admission.h"

#include <thread>

#include "base/names.h"
#include "base/units.h"
#include "host/cache/ledger/books.h"
#include "host/daemon/processes/recorded_runs.h"

namespace farfence::host {
namespace {

using channel::Refusal;

constexpr Duration kLookForSpareMemoryEvery = 100ms;

auto as(Refusal refusal) {
  return [refusal](const std::string& reason) { return Refused{refusal, reason}; };
}

tl::unexpected<Refused> refuse(Refusal refusal, std::string reason) {
  return tl::unexpected(Refused{refusal, std::move(reason)});
}

// At a lower one, a few messages would take seconds.
Result<> check_paging_rate(const channel::RunSpec& spec) {
  constexpr uint64_t kLeast = 10'000'000;
  if (spec.paging_bits_per_second == 0 || spec.paging_bits_per_second >= kLeast) return {};
  return fail("a paging rate must be at least {}, or 0 for no cap", format_rate(kLeast));
}

Result<> check_goal(const channel::RunSpec& spec) {
  if (spec.slowdown_thousandths == 0) return {};
  if (spec.slowdown_thousandths <= 1000) return fail("a slowdown must be at least 1.001, or 0 for no goal");
  if (spec.run_class != channel::Class::batch) return {};
  return fail("only a service can have a goal: give the latency class, or a slowdown of 0");
}

// Headroom is admitted as a reservation is. Either may be any number, and must not wrap the sum.
uint64_t kept_bytes(const channel::RunSpec& spec, bool has_standing) {
  return std::min(has_standing ? 0 : spec.reserve_bytes, kUnlimited) +
         std::min(spec.headroom_bytes, kUnlimited);
}

Reservations::Size room_of(const channel::RunSpec& spec) {
  return {spec.reserve_room_bytes, spec.copies_wanted()};
}

// Returns the changes that would put them back.
std::vector<Admission::Change> take_reservations(channel::RunSpec& spec) {
  std::vector<Admission::Change> changes;
  if (spec.is_latency_class()) spec.run_class = channel::Class::latency;
  if (spec.reserve_bytes != 0) changes.push_back({.reserve_bytes = std::exchange(spec.reserve_bytes, 0)});
  if (spec.headroom_bytes != 0) changes.push_back({.headroom_bytes = std::exchange(spec.headroom_bytes, 0)});
  if (spec.reserve_room_bytes != 0)
    changes.push_back({.reserve_room_bytes = std::exchange(spec.reserve_room_bytes, 0)});
  return changes;
}

// Room for more copies than the run's is new, and may yet be refused.
bool has_room_for(const StandingReservation& standing, uint64_t bytes, size_t copies) {
  return bytes <= standing.room_bytes && copies == std::max(standing.copies, kLeastCopies);
}

}  // namespace

// A straggler is a process that has lost its tie, and outlived its run. It is in the middle of its work, so
// it starts with nothing reserved, and gets what can still be had.
tl::expected<std::shared_ptr<Run>, Refused> Admission::join(const channel::Hello& hello, uint32_t user,
                                                            int pid) {
  std::shared_ptr<Run> run = runs_.find(hello.token);
  std::vector<Change> wishes;
  if (!run) {
    channel::RunSpec spec = runs_.last_terms(hello.token).value_or(hello.spec);
    if (hello.purpose == channel::Purpose::attach && spec.outlasts_exec != 0)
      wishes = take_reservations(spec);
    auto founded = found({.token = hello.token,
                          .owner = user,
                          .spec = spec,
                          .container = hello.container,
                          .standard_error = hello.standard_error},
                         pid);
    FARFENCE_TRY(founded);
    run = std::move(*founded);
  }
  if (!run->admitted) FARFENCE_TRY(complete(run));
  for (const Change& wish : wishes) {
    const std::lock_guard turn(run->turn);
    if (const Result<> granted = amend(*run, wish); !granted) {
      runs_.refusals().note(hello.spec.name.view(), Refusal::reservation,
                            "a process has outlived its run, and goes on with less: " + granted.error(),
                            clock_now());
    }
  }
  return run;
}

// A service that is restarted must not be refused what its last run is just giving back.
tl::expected<std::shared_ptr<Run>, Refused> Admission::found(RunRecord record, int pid) {
  const channel::RunSpec& spec = record.spec;
  if (spec.run_class > channel::Class::batch) return refuse(Refusal::invalid, "unknown class");
  if (spec.copies != 0 && (spec.copies < kLeastCopies || spec.copies > kMostCopies))
    return refuse(Refusal::invalid, fmt::format("a run can keep 2 or 3 copies, not {}", spec.copies));
  FARFENCE_TRY(check_paging_rate(spec).map_error(as(Refusal::invalid)));
  FARFENCE_TRY(check_goal(spec).map_error(as(Refusal::invalid)));
  const auto founder = Task::process(pid).map_error(as(Refusal::host));
  FARFENCE_TRY(founder);
  record.founder = founder->id();
  auto run = open(record);
  if (!run) await_ends([&] { return (run = open(record)).has_value(); });
  return run;
}

// Waits for the runs that have ended by now to give back what they had reserved, however slow the daemon is,
// and then briefly for other ends. It counts steps, so a pause uses none of its patience up.
void Admission::await_ends(absl::FunctionRef<bool()> is_content) const {
  int steps_for_runs = 60'000;  // A thread that is stuck in the kernel could keep one for ever.
  int steps_for_others = 2000;
  std::vector<std::weak_ptr<Run>> ended;
  for (const auto& run : runs_.all()) {
    const CacheRun::Holding holding = run->cache->holding();
    const bool has_reserved =
        holding.promised + holding.headroom + runs_.spec_of(*run).reserve_room_bytes != 0;
    if (has_reserved && processes_.has_ended(*run)) ended.push_back(run);
  }
  for (;; std::this_thread::sleep_for(1ms)) {
    std::erase_if(ended, [](const auto& run) { return run.expired(); });
    const bool goes_on =
        ended.empty() ? processes_.has_ends_to_tend() && --steps_for_others > 0 : --steps_for_runs > 0;
    if (is_content() || !goes_on) return;
  }
}

tl::expected<std::shared_ptr<Run>, Refused> Admission::open(RunRecord record) {
  const std::lock_guard lock(judging_);
  if (auto run = runs_.find(record.token)) return run;
  runs_.tend();
  const StandingReservation* standing = runs_.standing_for(record.spec.name.view());
  if (standing != nullptr && !standing->allows(record.owner)) {
    return refuse(Refusal::limit,
                  fmt::format("that name has a standing reservation, which is for user {}", standing->user));
  }
  if (standing != nullptr) record.spec.copies = std::max(record.spec.copies, standing->copies);
  if (standing != nullptr && standing->room_bytes != 0) {
    record.asked_room_bytes = std::exchange(record.spec.reserve_room_bytes, 0);
    if (!has_room_for(*standing, record.asked_room_bytes, record.spec.copies_wanted())) {
      return refuse(
          Refusal::limit,
          fmt::format("the host's `reservations` give that name room for {} copies of {}, and no more",
                      std::max(standing->copies, kLeastCopies), format_size(standing->room_bytes)));
    }
  }
  using enum Runs::Prospect;
  const Runs::Prospect prospect = standing != nullptr ? runs_.prospect_of(*standing) : none;
  auto run = open_with(record, prospect == at_once ? standing->bytes : 0);
  // What its last run has left behind must not keep a configured service from starting.
  return run || prospect != once_it_grows ? run : open_with(record, standing->bytes);
}

tl::expected<std::shared_ptr<Run>, Refused> Admission::open_with(RunRecord record,
                                                                 uint64_t configured_bytes) {
  record.has_standing = configured_bytes != 0;
  std::shared_ptr<Run> predecessor;
  for (const auto& run : runs_.all()) {
    if (record.has_standing && run->cache->holding().standing &&
        same_name(runs_.spec_of(*run).name.view(), record.spec.name.view()))
      predecessor = run;
  }
  FARFENCE_TRY(check({.user = record.owner,
                      .pid = record.founder.pid,
                      .spec = record.spec,
                      .configured_bytes = configured_bytes,
                      .predecessor = predecessor.get()}));
  return runs_.open(record, left_to(record.owner, nullptr) - kept_bytes(record.spec, record.has_standing))
      .map_error(as(Refusal::reservation));
}

Admission::Verdict Admission::complete(const std::shared_ptr<Run>& run) {
  const std::lock_guard turn(run->turn);
  if (run->admitted) return {};
  FARFENCE_TRY(reserve_room(*run, runs_.spec_of(*run)));
  FARFENCE_TRY(
      await_reservation(*run, run->cache->holding().reserved != 0).map_error(as(Refusal::reservation)));
  FARFENCE_TRY(processes_.mend_state().map_error(as(Refusal::host)));
  FARFENCE_TRY(runs_.grant(*run, runs_.spec_of(*run)).map_error(as(Refusal::host)));
  FARFENCE_TRY(processes_.hold_run(run->record.founder.pid, run).map_error(as(Refusal::host)));
  run->admitted = true;
  return {};
}

Result<> Admission::change(Run& run, const Change& change) {
  const std::lock_guard turn(run.turn);
  const channel::RunSpec before = runs_.spec_of(run);
  if (!run.admitted) return fail("'{}' has not started", before.name.view());
  const CacheRun::Holding holding = run.cache->holding();
  const uint64_t limit_frames = frames_in(change.limit_bytes.value_or(0));
  if (holding.standing && limit_frames != 0 && limit_frames < holding.promised) {
    return fail("the limit is below the configured reservation of {}",
                format_size(holding.promised * kPageBytes));
  }
  if ((holding.standing && change.reserve_bytes) ||
      (change.reserve_room_bytes && before.reserve_room_bytes == 0 &&
       room_.report(*run.terms.room).shares_configured)) {
    return fail("'{}' has its reservation from the host's `reservations`; change it with `farfence set-host`",
                before.name.view());
  }
  return amend(run, change);
}

Result<> Admission::amend(Run& run, const Change& change) {
  channel::RunSpec spec = runs_.spec_of(run);
  spec.reserve_bytes = change.reserve_bytes.value_or(spec.reserve_bytes);
  spec.reserve_room_bytes = change.reserve_room_bytes.value_or(spec.reserve_room_bytes);
  spec.limit_bytes = change.limit_bytes.value_or(spec.limit_bytes);
  spec.headroom_bytes = change.headroom_bytes.value_or(spec.headroom_bytes);
  spec.paging_bits_per_second = change.paging_bits_per_second.value_or(spec.paging_bits_per_second);
  spec.set_goal(change.slowdown_thousandths.value_or(spec.slowdown_thousandths));
  spec.run_class = change.run_class.value_or(spec.run_class);
  if (change.looks_ahead && spec.look_ahead != channel::LookAhead::absent) {
    spec.look_ahead = *change.looks_ahead ? channel::LookAhead::on : channel::LookAhead::off;
  } else if (change.looks_ahead == true) {
    return fail("'{}' has not loaded the code for that; start it with --look-ahead", spec.name.view());
  }

  FARFENCE_TRY(check_paging_rate(spec));
  FARFENCE_TRY(check_goal(spec));
  FARFENCE_TRY(reserve_room(run, spec).map_error(&Refused::reason));
  Result<> changed = change_share(run, spec);
  // Only now is any room given up, since it might not be had again.
  if (change.reserve_room_bytes) keep_recorded_room(run);
  if (changed)
    runs_.forget_asked(run, change.reserve_bytes.has_value(), change.reserve_room_bytes.has_value());
  return changed;
}

Result<> Admission::change_share(Run& run, const channel::RunSpec& spec) {
  const uint64_t before = run.cache->holding().reserved;
  FARFENCE_TRY(ask_for(run, spec));
  if (Result<> in_hand = await_reservation(run, run.cache->holding().reserved > before); !in_hand) {
    FARFENCE_TRY(runs_.ask_cache(run, runs_.spec_of(run)));
    return in_hand;
  }
  return runs_.grant(run, spec);
}

Admission::Verdict Admission::reserve_room(Run& run, const channel::RunSpec& spec) {
  const SharedRoom& room = run.terms.room;
  const uint64_t before = room_.report(*room).held;
  if (room_of(spec).extents() <= before) return {};
  await_ends([] { return false; });
  FARFENCE_TRY(ask_for_room(run, spec).map_error(as(Refusal::limit)));
  for (;; std::this_thread::sleep_for(500us)) {
    const Reservations::Report report = room_.report(*room);
    if (report.held == report.wanted) return {};
    if (report.refusal == Refusal::none) continue;
    keep_recorded_room(run);
    return refuse(report.refusal,
                  fmt::format("cannot reserve room for {}: {}", format_size(spec.reserve_room_bytes),
                              report.refusal == Refusal::replicas
                                  ? "too few failure domains can be reached"
                                  : "the donors have less left" + room_.name_largest_holders()));
  }
}

// No run may reserve what it could not commit.
Result<> Admission::ask_for_room(Run& run, const channel::RunSpec& spec) {
  if (spec.commit_limit_bytes != 0 && spec.reserve_room_bytes > spec.commit_limit_bytes)
    return fail("that is more room than its commit limit of {}", format_size(spec.commit_limit_bytes));
  if (const uint64_t limit = run.terms.user->limit_extents;
      !run.terms.count_reserved(room_of(spec).extents(), limit))
    return fail("that room would take its user past the host's user-commit-limit of {}",
                format_size(limit * kExtentBytes));
  room_.ask(run.terms.room, room_of(spec));
  return {};
}

void Admission::keep_recorded_room(Run& run) {
  Reservations::Size size = room_of(runs_.spec_of(run));
  if (!run.admitted) size.bytes = 0;
  run.terms.count_reserved(size.extents());
  room_.ask(run.terms.room, size);
}

Result<Admission::Remarks> Admission::change_cache(Cache& cache,
                                                   const std::function<Result<Revision>()>& revise) {
  const std::lock_guard turn(revising_);
  FARFENCE_TRY(revise().and_then([&](const Revision& revision) { return revise_cache(cache, revision); }));
  Remarks remarks = restore_own_terms();
  const std::lock_guard lock(judging_);
  runs_.configure_rooms();
  return remarks;
}

Admission::Remarks Admission::restore_own_terms() {
  runs_.tend();
  Remarks remarks;
  for (const auto& run : runs_.all()) {
    if (run->admitted) restore_own_terms(*run, remarks);
  }
  return remarks;
}

void Admission::restore_own_terms(Run& run, Remarks& remarks) {
  const RunRecord record = runs_.record_of(run);
  const std::string_view name = record.spec.name.view();
  std::unique_lock lock(judging_);
  const StandingReservation* found = runs_.standing_for(name);
  const auto standing = found != nullptr && found->allows(record.owner) ? *found : StandingReservation();
  lock.unlock();
  const auto ask = [&](std::string_view option, uint64_t bytes, const Change& change) {
    const std::lock_guard turn(run.turn);
    if (const Result<> granted = amend(run, change); !granted)
      remarks.push_back(fmt::format("'{}' cannot have its own {} of {}: {}", name, option, format_size(bytes),
                                    granted.error()));
  };
  if (const uint64_t bytes = record.asked_room_bytes;
      bytes != 0 && !has_room_for(standing, bytes, record.spec.copies_wanted()))
    ask("--reserve-room", bytes, {.reserve_room_bytes = bytes});
  const uint64_t limit = record.spec.limit_bytes != 0 ? record.spec.limit_bytes : UINT64_MAX;
  const uint64_t own = std::min(std::max(record.asked_reserve_bytes, record.spec.reserve_bytes), limit);
  if (standing.bytes == 0) {
    if (record.asked_reserve_bytes != 0) ask("--reserve", own, {.reserve_bytes = own});
  } else if (own > standing.bytes) {
    remarks.push_back(fmt::format(
        "'{}' asked for {}, which is more than the configured {}; it has {} reserved", name, format_size(own),
        format_size(standing.bytes), format_size(run.cache->holding().promised * kPageBytes)));
  }
}

// It is judged as a restart with those settings would be, and saved before anything changes.
Result<> Admission::revise_cache(Cache& cache, const Revision& revision) {
  const CacheOptions& options = revision.cache;
  if (!options.fence) return fail("a cache with `no-fence` cannot be changed");
  const uint64_t growth = minus_or_zero(options.bytes, cache.bytes());
  const uint64_t held = sum_of(runs_.all(), [](const auto& run) { return run->cache->holding().held; });
  const uint64_t unfilled = std::max(growth, minus_or_zero(options.bytes, held * kPageBytes));
  if (const uint64_t spare = spare_host_frames(); growth != 0 && unfilled / kPageBytes > spare)
    return fail("the cache could then take {} more, and the machine has {} free", format_size(unfilled),
                format_size(spare * kPageBytes));

  const std::lock_guard lock(judging_);
  for (const auto& run : runs_.all()) {
    const CacheRun::Holding holding = run->cache->holding();
    const bool is_recorded = run->admitted && std::unique_lock(run->turn, std::try_to_lock).owns_lock();
    if (!is_recorded && holding.promised + holding.headroom != 0)
      return fail("'{}' is just getting a reservation; try again", runs_.spec_of(*run).name.view());
  }
  FARFENCE_TRY(check_room_for_recorded_runs(runs_.places(), options));
  const Runs::Configured revised = runs_.holders_of(options.standing);
  for (const auto& [run, bytes] : revised) {
    if (frames_in(bytes) <= run->cache->holding().promised) continue;
    const channel::RunSpec spec = runs_.spec_of(*run);
    if (const Verdict fits =
            check({run->record.owner, chief_process(*run), spec, bytes, run.get()}, &revised);
        !fits)
      return fail("'{}' is running, and {}", spec.name.view(), fits.error().reason);
  }
  MemoryCgroups::Proposal proposal;
  for (const auto& run : runs_.all()) proposal[cache_of(run)] = reserved_after(revised, run);
  FARFENCE_TRY(check_cgroups_(proposal));
  FARFENCE_TRY(revision.save());
  if (growth != 0) cache.resize(options.bytes);
  runs_.configure(options.standing);
  cache.resize(options.bytes);
  controller_.ring();
  return {};
}

Result<> Admission::ask_for(Run& run, const channel::RunSpec& spec) {
  const std::lock_guard lock(judging_);
  const CacheRun::Holding holding = run.cache->holding();
  if (kept_bytes(spec, holding.standing) > kept_bytes(runs_.spec_of(run), holding.standing)) {
    const uint64_t configured_bytes = holding.standing ? holding.promised * kPageBytes : 0;
    FARFENCE_TRY(check({run.record.owner, chief_process(run), spec, configured_bytes, &run})
                     .map_error(&Refused::reason));
  }
  return runs_.ask_cache(run, spec);
}

Result<> Admission::await_reservation(const Run& run, bool is_raised) {
  Instant next_look = clock_now() + kLookForSpareMemoryEvery;
  for (controller_.ring();; std::this_thread::sleep_for(500us)) {
    const Result<bool> in_hand = run.cache->reservation_in_hand();
    FARFENCE_TRY(in_hand);
    if (*in_hand) break;
    if (clock_now() < next_look) continue;
    displace_neighbours(run);
    next_look = clock_now() + kLookForSpareMemoryEvery;
  }
  if (!is_raised) return {};
  return await_cgroups_({chief_process(run), cache_of(runs_.find(run.record.token))});
}

void Admission::displace_neighbours(const Run& run) {
  const auto unfilled = [&](const Run& one) {
    const CacheRun::Holding holding = one.cache->holding();
    return minus_or_zero(holding.reserved, holding.held);
  };
  const std::lock_guard lock(judging_);
  std::vector<PlacedReservation> others;
  for (const auto& other : runs_.all()) {
    if (const uint64_t frames = unfilled(*other); other.get() != &run && frames != 0)
      others.push_back({chief_process(*other), frames});
  }
  // Any of its processes may come to own it, and one that has just ended seems to be in no cgroup.
  uint64_t spare = spare_frames({run.record.founder.pid, unfilled(run)}, others);
  for (const int pid : processes_.pids_of(run))
    spare = std::min(spare, spare_frames({pid, unfilled(run)}, others));
  run.cache->displace_neighbours(spare);
}

uint64_t Admission::left_to(uint32_t user, const Run* self) const {
  if (user == 0) return UINT64_MAX;
  uint64_t left = user_reserve_bytes_;
  for (const auto& run : runs_.all()) {
    if (run.get() == self || run->record.owner != user) continue;
    const CacheRun::Holding holding = run->cache->holding();
    left = minus_or_zero(left, ((holding.standing ? 0 : holding.promised) + holding.headroom) * kPageBytes);
  }
  return left;
}

Admission::Verdict Admission::check(const Share& share, const Runs::Configured* revised) const {
  const uint64_t own_bytes = kept_bytes(share.spec, share.configured_bytes != 0);
  // `set-host` adds nothing to what a user has reserved.
  if (const uint64_t left = left_to(share.user, share.run); own_bytes > left && revised == nullptr) {
    return refuse(Refusal::limit,
                  fmt::format("this host lets a user reserve {}, and {} {} of that left",
                              format_size(user_reserve_bytes_),
                              share.run == nullptr ? "you have" : "the run's user has", format_size(left)));
  }
  const uint64_t frames = with_slack(frames_in(own_bytes + share.configured_bytes));
  if (frames == 0) return {};
  std::vector<PlacedReservation> others;
  for (const auto& run : runs_.all()) {
    CacheRun::Holding holding = run->cache->holding();
    if (revised != nullptr) holding.reserved = reserved_after(*revised, run);
    if (run.get() != share.run && run.get() != share.predecessor && holding.reserved + holding.headroom != 0)
      others.push_back({chief_process(*run), holding.reserved + holding.headroom});
  }
  return check_fits_cgroups({share.pid, frames, share.spec.limit_bytes != 0}, others)
      .map_error(as(Refusal::reservation));
}

// In frames, with eviction's slack.
uint64_t Admission::reserved_after(const Runs::Configured& revised, const std::shared_ptr<Run>& run) const {
  if (revised.contains(run)) return with_slack(frames_in(revised.at(run)));
  const CacheRun::Holding holding = run->cache->holding();
  return holding.standing ? with_slack(frames_in(runs_.spec_of(*run).reserve_bytes)) : holding.reserved;
}

// The one whose cgroups must hold the reservation: its owner, if it has one.
int Admission::chief_process(const Run& run) const {
  const std::vector<int> pids = processes_.pids_of(run);
  const auto chief = std::ranges::find_if_not(pids, is_ending);
  return chief == pids.end() ? run.record.founder.pid : *chief;
}

}  // namespace farfence::host
