#include "host/daemon/processes/admission.h"

#include <thread>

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

// Headroom is admitted as a reservation is. Either may be any number, and must not wrap the sum.
uint64_t kept_bytes(const channel::RunSpec& spec, bool has_standing) {
  return std::min(has_standing ? 0 : spec.reserve_bytes, kUnlimited) +
         std::min(spec.headroom_bytes, kUnlimited);
}

Reservations::Size room_of(const channel::RunSpec& spec) {
  return {spec.reserve_room_bytes, spec.copies_wanted()};
}

}  // namespace

tl::expected<std::shared_ptr<Run>, Refused> Admission::join(const channel::Hello& hello, uint32_t user,
                                                            int pid) {
  std::shared_ptr<Run> run = runs_.find(hello.token);
  if (!run) {
    auto founded = found(hello, user, pid);
    FARFENCE_TRY(founded);
    run = std::move(*founded);
  }
  if (!run->admitted) FARFENCE_TRY(complete(run));
  return run;
}

// A service that is restarted must not be refused what its last run is just giving back.
tl::expected<std::shared_ptr<Run>, Refused> Admission::found(const channel::Hello& hello, uint32_t user,
                                                             int pid) {
  if (hello.spec.run_class > channel::Class::batch) return refuse(Refusal::invalid, "unknown class");
  if (hello.spec.copies != 0 && (hello.spec.copies < kLeastCopies || hello.spec.copies > kMostCopies))
    return refuse(Refusal::invalid, fmt::format("a run can keep 2 or 3 copies, not {}", hello.spec.copies));
  FARFENCE_TRY(check_paging_rate(hello.spec).map_error(as(Refusal::invalid)));
  const auto founder = Task::process(pid).map_error(as(Refusal::host));
  FARFENCE_TRY(founder);
  constexpr int kTries = 2000;
  for (int tries = 1;; ++tries, std::this_thread::sleep_for(1ms)) {
    const bool settled = !processes_.has_ends_to_tend();
    auto run = open({.token = hello.token, .owner = user, .founder = founder->id(), .spec = hello.spec});
    if (run || settled || tries == kTries) return run;
  }
}

tl::expected<std::shared_ptr<Run>, Refused> Admission::open(RunRecord record) {
  const std::lock_guard lock(judging_);
  if (auto run = runs_.find(record.token)) return run;
  record.spec = runs_.last_terms(record.token).value_or(record.spec);
  const StandingReservation* standing = runs_.standing_for(record.spec.name.view());
  if (standing != nullptr && !standing->allows(record.owner)) {
    return refuse(Refusal::limit,
                  fmt::format("that name has a standing reservation, which is for user {}", standing->user));
  }
  if (standing != nullptr) record.spec.copies = std::max(record.spec.copies, standing->copies);
  if (standing != nullptr && standing->room_bytes != 0) {
    if (std::exchange(record.spec.reserve_room_bytes, 0) > standing->room_bytes ||
        record.spec.copies > std::max(standing->copies, kLeastCopies)) {
      return refuse(
          Refusal::limit,
          fmt::format("the host's `reservations` give that name room for {} copies of {}, and no more",
                      std::max(standing->copies, kLeastCopies), format_size(standing->room_bytes)));
    }
  }
  record.has_standing = standing != nullptr && runs_.is_standing_free(standing->name);
  const uint64_t own_bytes = kept_bytes(record.spec, record.has_standing);
  FARFENCE_TRY(check_user(record.owner, own_bytes, nullptr).map_error(as(Refusal::limit)));
  std::shared_ptr<Run> predecessor;
  for (const auto& run : runs_.all()) {
    if (record.has_standing && run->cache->holding().standing && runs_.spec_of(*run).name == record.spec.name)
      predecessor = run;
  }
  return check_cgroups(record.founder.pid, record.spec, record.has_standing ? standing->bytes : 0,
                       predecessor.get())
      .and_then([&] { return runs_.open(record, left_to(record.owner, nullptr) - own_bytes); })
      .map_error(as(Refusal::reservation));
}

Admission::Verdict Admission::complete(const std::shared_ptr<Run>& run) {
  const std::lock_guard turn(run->turn);
  if (run->admitted) return {};
  FARFENCE_TRY(reserve_room(*run, runs_.spec_of(*run)));
  FARFENCE_TRY(
      await_reservation(*run, run->cache->holding().reserved != 0).map_error(as(Refusal::reservation)));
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
      (change.reserve_room_bytes && room_.report(*run.terms.room).configured)) {
    return fail("'{}' has its reservation from the host's `reservations`; change it with `farfence set-host`",
                before.name.view());
  }
  channel::RunSpec spec = before;
  spec.reserve_bytes = change.reserve_bytes.value_or(spec.reserve_bytes);
  spec.reserve_room_bytes = change.reserve_room_bytes.value_or(spec.reserve_room_bytes);
  spec.limit_bytes = change.limit_bytes.value_or(spec.limit_bytes);
  spec.headroom_bytes = change.headroom_bytes.value_or(spec.headroom_bytes);
  spec.paging_bits_per_second = change.paging_bits_per_second.value_or(spec.paging_bits_per_second);
  spec.run_class = change.run_class.value_or(spec.run_class);

  FARFENCE_TRY(check_paging_rate(spec));
  FARFENCE_TRY(reserve_room(run, spec).map_error(&Refused::reason));
  Result<> changed = change_share(run, spec);
  // Only now is any room given up, since it might not be had again.
  if (change.reserve_room_bytes) room_.ask(run.terms.room, room_of(runs_.spec_of(run)));
  return changed;
}

Result<> Admission::change_share(Run& run, const channel::RunSpec& spec) {
  const uint64_t before = run.cache->holding().reserved;
  FARFENCE_TRY(ask_for(run, spec));
  if (Result<> in_hand = await_reservation(run, run.cache->holding().reserved > before); !in_hand) {
    FARFENCE_TRY(run.cache->change(runs_.spec_of(run), clock_now()));
    return in_hand;
  }
  return runs_.grant(run, spec);
}

Admission::Verdict Admission::reserve_room(const Run& run, const channel::RunSpec& spec) {
  const SharedRoom& room = run.terms.room;
  const uint64_t before = room_.report(*room).held;
  if (room_of(spec).extents() <= before) return {};
  for (const Instant end = clock_now() + 2s; processes_.has_ends_to_tend() && clock_now() < end;)
    std::this_thread::sleep_for(1ms);
  FARFENCE_TRY(ask_for_room(run, spec).map_error(as(Refusal::limit)));
  for (;; std::this_thread::sleep_for(500us)) {
    const Reservations::Report report = room_.report(*room);
    if (report.held == report.wanted || report.configured) return {};
    if (report.refusal == Refusal::none) continue;
    room_.ask(room, {before * kExtentBytes, spec.copies_wanted()});
    return refuse(report.refusal,
                  fmt::format("cannot reserve room for {}: {}", format_size(spec.reserve_room_bytes),
                              report.refusal == Refusal::replicas
                                  ? "too few failure domains can be reached"
                                  : "the donors have less left" + room_.name_largest_holders()));
  }
}

// No run may reserve what it could not commit.
Result<> Admission::ask_for_room(const Run& run, const channel::RunSpec& spec) {
  if (spec.commit_limit_bytes != 0 && spec.reserve_room_bytes > spec.commit_limit_bytes)
    return fail("that is more room than its commit limit of {}", format_size(spec.commit_limit_bytes));
  const std::lock_guard lock(judging_);
  uint64_t extents = room_of(spec).extents();
  for (const auto& other : runs_.all()) {
    if (other.get() == &run || other->record.owner != run.record.owner) continue;
    const Reservations::Report report = room_.report(*other->terms.room);
    extents += std::max<uint64_t>(report.configured ? 0 : report.wanted, other->terms.committed_extents);
  }
  if (const uint64_t limit = run.terms.user->limit_extents; extents > limit)
    return fail("that room would take its user past the host's user-commit-limit of {}",
                format_size(limit * kExtentBytes));
  room_.ask(run.terms.room, room_of(spec));
  return {};
}

// It is judged as a restart with those settings would be, and saved before anything changes.
Result<> Admission::change_cache(Cache& cache, const std::function<Result<Revision>()>& revise) {
  const std::lock_guard turn(revising_);
  const Result<Revision> revision = revise();
  FARFENCE_TRY(revision);
  const CacheOptions& options = revision->cache;
  if (!options.fence) return fail("a cache with `no-fence` cannot be changed");
  const uint64_t growth = minus_or_zero(options.bytes, cache.bytes());
  if (const uint64_t spare = spare_host_frames(); growth / kPageBytes > spare)
    return fail("that is {} more, and the machine has {} free", format_size(growth),
                format_size(spare * kPageBytes));

  const std::lock_guard lock(judging_);
  for (const auto& run : runs_.all()) {
    const CacheRun::Holding holding = run->cache->holding();
    const bool is_recorded = run->admitted && std::unique_lock(run->turn, std::try_to_lock).owns_lock();
    if (!is_recorded && holding.promised + holding.headroom != 0)
      return fail("'{}' is just getting a reservation; try again", runs_.spec_of(*run).name.view());
  }
  FARFENCE_TRY(check_room_for_recorded_runs(runs_.state_dir(), options));
  FARFENCE_TRY(revision->save());
  if (growth != 0) cache.resize(options.bytes);
  runs_.configure(options.standing);
  cache.resize(options.bytes);
  controller_.ring();
  return {};
}

Result<> Admission::ask_for(Run& run, const channel::RunSpec& spec) {
  const std::lock_guard lock(judging_);
  const CacheRun::Holding holding = run.cache->holding();
  if (const uint64_t own = kept_bytes(spec, holding.standing);
      own > kept_bytes(runs_.spec_of(run), holding.standing)) {
    FARFENCE_TRY(check_user(run.record.owner, own, &run));
    FARFENCE_TRY(
        check_cgroups(chief_process(run), spec, holding.standing ? holding.promised * kPageBytes : 0, &run));
  }
  return run.cache->change(spec, clock_now());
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
  return cgroups_.await_room({chief_process(run), cache_of(runs_.find(run.record.token))});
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
  for (const auto& process : processes_.list()) {
    if (process->origin().run.get() == &run)
      spare = std::min(spare, spare_frames({process->pid(), unfilled(run)}, others));
  }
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

Result<> Admission::check_user(uint32_t user, uint64_t reserve_bytes, const Run* self) const {
  const uint64_t left = left_to(user, self);
  if (reserve_bytes <= left) return {};
  return fail("this host lets a user reserve {}, and {} {} of that left", format_size(user_reserve_bytes_),
              self == nullptr ? "you have" : "the run's user has", format_size(left));
}

Result<> Admission::check_cgroups(int pid, const channel::RunSpec& spec, uint64_t standing_bytes,
                                  const Run* self) const {
  const uint64_t reserve_bytes = kept_bytes(spec, standing_bytes != 0) + standing_bytes;
  if (reserve_bytes == 0) return {};
  std::vector<PlacedReservation> others;
  for (const auto& run : runs_.all()) {
    const CacheRun::Holding holding = run->cache->holding();
    const uint64_t frames = holding.reserved + holding.headroom;
    if (run.get() != self && frames != 0) others.push_back({chief_process(*run), frames});
  }
  return check_fits_cgroups({pid, with_slack(frames_in(reserve_bytes)), spec.limit_bytes != 0}, others);
}

// The one whose cgroups must hold the reservation: its owner, if it has one.
int Admission::chief_process(const Run& run) const {
  std::pair<uint64_t, int> chief{0, run.record.founder.pid};
  for (const auto& process : processes_.list()) {
    if (process->origin().run.get() == &run)
      chief = std::max(chief, {1 + process->frames().reserved() + process->frames().held(), process->pid()});
  }
  return chief.second;
}

}  // namespace farfence::host
