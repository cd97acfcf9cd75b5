#include "host/cache/control/steering.h"

#include <cmath>
#include <utility>

#include "host/cache/ledger/plan.h"

namespace farfence::host {
namespace {

constexpr int kEpochsRemembered = 40;
constexpr size_t kEndedRunsRemembered = 256;
constexpr double kMissesRemembered = 100'000;
// A process is taken to have at least as many threads as keep it running for this part of its stalls.
constexpr double kLeastRunningPerStall = 0.25;
constexpr double kLeastRunningPerWait = 0.02;  // For `explain`, which so gives at most about 50.
// Quotas go by these, since the measured waits change with the machine's load.
constexpr double kSpinningWaitPerTimedWait = 2;
constexpr double kSleepingWaitPerTimedWait = 3;

// A reservation makes even a scan a service, so it also takes the place of trust in new memory.
Gauge::Trust trust_in(const RunEntry& run, const Tenant& tenant) {
  if (tenant.turn || tenant.for_goal != 0) return {tenant.quota, tenant.quota, tenant.quota, tenant.quota};
  if (!run.latency()) return {};
  return {.buffers = tenant.fair_share, .filled = run.is_unreserved_service() ? tenant.fair_share : 0};
}

// Needs the ledger's lock.
void adopt_quota(SteeredRun& steered) {
  if (!std::exchange(steered.run->is_taken_over, false)) return;
  steered.tenant.quota = steered.run->quota;
  steered.tenant.is_taken_over = true;
}

}  // namespace

Account* SteeredRun::largest() const {
  return accounts.empty() ? nullptr : *std::ranges::max_element(accounts, {}, &Account::allowance);
}

Behaviour SteeredRun::behaviour() const {
  return accounts.empty() ? Behaviour::filling : largest()->gauge().behaviour();
}

Steering::Steering(LockedLedger& books, const CacheOptions& options)
    : books_(books),
      controller_(books.ledger.frames(), options.damping ? Damping() : Damping::none()),
      processor_clock_(options.processor_time),
      user_clock_(options.user_time),
      user_reserve_frames_(options.user_reserve_bytes / kPageBytes) {}

void Steering::remove(const SteeredRun& run) {
  const auto steered = std::ranges::find_if(runs_, [&](const SteeredRun& other) { return &other == &run; });
  steered->run = nullptr;
  steered->ended = now_;
  ended_.splice(ended_.begin(), runs_, steered);
  if (steered->outlook.peak_frames() == 0) return ended_.pop_front();
  ended_.remove_if(
      [&](const SteeredRun& other) { return &other != &run && other.terms.name == run.terms.name; });
  if (ended_.size() > kEndedRunsRemembered) ended_.pop_back();
}

bool Steering::tick(Instant now) {
  now_ = now;
  for (const SteeredRun& steered : runs_) {
    for (Account* account : steered.accounts) account->classify(now, steered.trust);
  }
  if (books_.ledger.fenced()) {
    if (now - step_start_ >= Goal::kStep) take_step(now);
    if (now - epoch_start_ >= controller_.epoch()) end_epoch(now);
  }
  const std::scoped_lock lock(books_.mutex);
  for (SteeredRun& steered : runs_) {
    steered.trust = trust_in(*steered.run, steered.tenant);
    adopt_quota(steered);
    steered.run->quota = steered.tenant.quota;
    steered.run->fills_its_turn = steered.tenant.turn && steered.tenant.stall_now > 0;
    steered.run->fair_share = steered.tenant.fair_share;
    apply_goal(steered);
  }
  const bool warming = books_.ledger.fenced() && order_warming();
  for (const SteeredRun& steered : runs_) {
    for (Account* account : steered.accounts) account->update_member();
  }
  return books_.ledger.tick(now) || warming;
}

void Steering::take_step(Instant now) {
  constexpr double kThrashingShare = 0.2;      // Of one thread's time.
  constexpr Duration kLongestStumble = 500ms;  // Of a scan, as when it begins another pass.
  const Duration length = now - std::exchange(step_start_, now);
  for (SteeredRun& steered : runs_) {
    Account::Stalls stalls;
    for (Account* account : steered.accounts) stalls += account->take_stalls(Account::for_step);
    if (steered.behaviour() == Behaviour::scanning) steered.last_scanned = now;
    if (stalls.time > kThrashingShare * length && now - steered.last_scanned > kLongestStumble) {
      steered.thrashed += static_cast<double>(stalls.misses);
    } else {
      steered.thrashed /= 4;
    }
    if (steered.goal) follow_goal(steered, stalls, length);
  }
}

void Steering::end_epoch(Instant now) {
  const Duration elapsed = now - std::exchange(epoch_start_, now);
  const std::vector<Account::Stalls> counted = update_miss_time();
  std::vector<Tenant*> tenants;
  for (SteeredRun& steered : runs_) {
    measure(steered, counted[tenants.size()], elapsed);
    tenants.push_back(&steered.tenant);
  }
  controller_.step(tenants, read_terms(), now);
  schedule_probes(std::min(elapsed, 2 * controller_.epoch()));
}

std::vector<Account::Stalls> Steering::update_miss_time() {
  std::vector<Account::Stalls> by_run;
  double misses = kMissesRemembered;
  double seconds = kMissesRemembered * seconds_per_miss_;
  for (const SteeredRun& steered : runs_) {
    Account::Stalls& sum = by_run.emplace_back();
    for (Account* account : steered.accounts) {
      const Account::Stalls stalls = account->take_stalls(Account::for_epoch);
      sum += stalls;
      if (account->gauge().behaviour() == Behaviour::scanning) continue;  // It waits for whole batches.
      misses += static_cast<double>(stalls.misses);
      seconds += to_seconds(stalls.time);
    }
  }
  seconds_per_miss_ = seconds / misses;
  return by_run;
}

// A run's processes are taken to grow and shrink in proportion.
void Steering::measure(SteeredRun& steered, const Account::Stalls& stalls, Duration elapsed) {
  std::vector<std::pair<Gauge::Reading, double>> processes;
  double pages = 0;
  double stall = 0;
  double in_passing = 0;
  uint64_t whole = 0;
  for (Account* account : steered.accounts) {
    Gauge& gauge = account->gauge();
    if (const int pid = account->pid(); pid > 0 && gauge.wants_processor_time(now_))
      gauge.note_processor_time(processor_clock_(pid, account->evictor_tid()), now_);
    processes.emplace_back(gauge.read(now_, kEpochsRemembered * controller_.epoch()),
                           gauge.valued_pages() + 1);
    pages += processes.back().second;
    in_passing += static_cast<double>(gauge.passing_frames());
    whole += with_slack(gauge.written_pages());
    stall += gauge.miss_rate() * seconds_per_miss_;
  }
  const double unstalled = std::max(1 - stall, kLeastRunningPerStall * stall);
  steered.unstalled = std::lerp(steered.unstalled, unstalled, 0.1);
  const auto sum_of = [&](Curve Gauge::Reading::* curve) {
    return Curve::tabulate(controller_.sizes(), [&](double frames) {
      const double mapped =
          frames - in_passing - static_cast<double>(eviction_slack(static_cast<uint64_t>(frames)));
      double misses = 0;
      for (const auto& [reading, own_pages] : processes)
        misses += (reading.*curve).at(mapped * own_pages / pages);
      return misses * seconds_per_miss_ / unstalled;
    });
  };
  steered.tenant.measured = sum_of(&Gauge::Reading::presumed);
  steered.tenant.witnessed = sum_of(&Gauge::Reading::witnessed);
  steered.tenant.whole =
      std::max(static_cast<double>(whole), steered.tenant.whole * (1 - 1.0 / kEpochsRemembered));
  steered.tenant.stall_now = stall / unstalled;
  measure_slowdown(steered,
                   {.length = elapsed,
                    .counted = static_cast<double>(stalls.misses),
                    .gauged = stall / seconds_per_miss_ * to_seconds(elapsed),
                    .fetching = to_seconds(stalls.time),
                    .beside_misses = to_seconds(stalls.beside_misses),
                    .at_any_size = to_seconds(stalls.at_any_size)},
                   steered.tenant.measured.hull().times(unstalled / seconds_per_miss_));
}

void Steering::measure_slowdown(SteeredRun& steered, Outlook::Epoch epoch, const Curve& misses) {
  const double seconds = to_seconds(epoch.length);
  const double stall = epoch.gauged * seconds_per_miss_ / seconds;
  const double whole_wait = steered.tenant.latency ? kSpinningWaitPerTimedWait : kSleepingWaitPerTimedWait;
  // Faults and spinning use the processor too, for about as long as the daemon times.
  const double cores = to_seconds(steered.processor_use.take(processor_clock_, steered.pids)) / seconds;
  const double running = std::max({1 - whole_wait * stall, cores - stall, kLeastRunningPerStall * stall});
  steered.running = std::lerp(steered.running, running, 0.1);
  steered.waiting = std::lerp(steered.waiting, whole_wait * stall, 0.1);
  steered.tenant.slowed = steered.waiting / steered.running;
  steered.tenant.correction = whole_wait * steered.unstalled / steered.running;

  for (const Account* account : steered.accounts) epoch.frames += account->allowance();
  epoch.whole = steered.tenant.whole;
  epoch.seconds_per_miss = epoch.counted != 0 ? epoch.fetching / epoch.counted : seconds_per_miss_;
  // Faults and eviction take the kernel's time, so only the rest is surely the program's own work.
  const double missing = epoch.fetching / seconds;
  const double waiting = missing + (epoch.beside_misses + epoch.at_any_size) / seconds;
  const double in_program = to_seconds(steered.user_use.take(user_clock_, steered.pids)) / seconds;
  const double spinning = steered.tenant.latency ? missing : 0;
  epoch.running = std::max({1 - waiting, in_program - spinning, kLeastRunningPerWait * waiting});
  steered.tenant.slowed_now = steered.behaviour() == Behaviour::scanning ? 0 : missing / epoch.running;
  steered.outlook.add(epoch, misses, controller_.sizes());
}

uint64_t Steering::read_terms() {
  const std::scoped_lock lock(books_.mutex);
  controller_.resize(books_.ledger.frames());
  const uint64_t window = window_frames(books_.ledger.frames(), books_.ledger.runs().size());
  for (SteeredRun& steered : runs_) {
    const RunEntry& run = *steered.run;
    uint64_t demand = 0;
    uint64_t valued = 0;
    uint64_t pins = 0;
    adopt_quota(steered);
    steered.terms = SteeredRun::Terms::of(run);
    steered.pids.clear();
    for (const Member& member : run.members) {
      if (member.pid > 0) steered.pids.push_back(member.pid);
      demand += member.demand;
      valued += member.valued;
      pins += member.pins;
    }
    steered.tenant.least = std::max(with_slack(run.reservation), std::min({window, demand, run.limit()}));
    // A run that has little of its cgroup must be able to show what a fair share there would do for it.
    steered.tenant.limit = std::min(run.stated_limit, std::max(run.room.now, run.room.fair_share));
    steered.tenant.usable = std::min(demand, with_room_to_grow(valued, window));
    uint64_t in_use = 0;
    uint64_t unmeasured = 0;
    for (Account* account : steered.accounts) {
      in_use += account->pages_in_use();
      if (account->gauge().is_too_quiet_to_measure()) unmeasured += account->pages_in_use();
    }
    steered.tenant.unmeasured = unmeasured == 0 ? 0 : std::min(demand, with_room_to_grow(unmeasured, window));
    steered.tenant.in_use = in_use == 0 ? 0 : std::min(demand, with_room_to_grow(in_use, window));
    steered.tenant.scanning =
        steered.behaviour() == Behaviour::scanning && valued + pins < 2 * window && !steered.goal;
    if (steered.behaviour() == Behaviour::scanning) ++steered.scanning_lead;
    if (steered.behaviour() == Behaviour::reusing) --steered.scanning_lead;
    steered.tenant.latency = run.latency();
    steered.tenant.held = run.allowance;
  }
  claim_for_goals();
  uint64_t frames = books_.ledger.frames();
  for (const RunEntry& run : books_.ledger.runs()) frames -= run.open ? 0 : with_slack(run.reservation);
  return frames;
}

void Steering::schedule_probes(Duration elapsed) {
  const std::scoped_lock lock(books_.mutex);
  const bool full = books_.ledger.is_full();
  for (const SteeredRun& steered : runs_) {
    const bool contested = full && runs_.size() > 1 && !steered.goal &&
                           steered.run->allowance > with_slack(steered.run->reservation);
    for (Account* account : steered.accounts) {
      if (account->gauge().schedule_probes(elapsed, contested)) account->member().wake();
    }
  }
}

}  // namespace farfence::host
