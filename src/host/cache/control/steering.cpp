#include "host/cache/control/steering.h"

#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "host/cache/ledger/plan.h"

namespace farfence::host {
namespace {

constexpr int kEpochsRemembered = 40;
constexpr double kMissesRemembered = 100'000;
// Threads are not counted: a process is taken to have as many as keep it running for this part of its stalls.
constexpr double kLeastRunningPerStall = 0.25;

Behaviour behaviour_of(const SteeredRun& steered) {
  const auto largest = std::ranges::max_element(steered.accounts, {}, &Account::allowance);
  return largest == steered.accounts.end() ? Behaviour::filling : (*largest)->gauge().behaviour();
}

const char* describe(Behaviour behaviour) {
  switch (behaviour) {
    case Behaviour::reusing:
      return "reusing";
    case Behaviour::filling:
      return "starting";
    case Behaviour::scanning:
      return "scanning";
    case Behaviour::idle:
      break;
  }
  return "idle";
}

const char* describe(const QuotaMove& move) {
  const bool grew = move.to > move.from;
  switch (move.reason) {
    case Reason::spare:
      return "it could use frames that no other run needed";
    case Reason::scan:
      return "it is scanning, and needs only a read-ahead window";
    case Reason::floor:
      return grew ? "it was slowed below its fair share" : "another run was slowed below its fair share";
    case Reason::utility:
      return grew ? "the frames save it more time than they cost another run"
                  : "the frames save another run more time than they cost this one";
    case Reason::overdrawn:
      break;
  }
  return "a reservation or a new run needed room";
}

}  // namespace

Steering::Steering(LockedLedger& books, const Damping& damping)
    : books_(books), controller_(books.ledger.frames(), damping) {}

void Steering::remove(const SteeredRun& run) {
  runs_.remove_if([&](const SteeredRun& other) { return &other == &run; });
}

bool Steering::tick(Instant now) {
  now_ = now;
  if (books_.ledger.fenced()) {
    for (const SteeredRun& steered : runs_) {
      const uint64_t on_trust = steered.is_trusted ? steered.tenant.fair_share : 0;
      for (Account* account : steered.accounts) account->gauge().classify(now, on_trust);
    }
    if (now - epoch_start_ >= controller_.epoch()) end_epoch(now);
  }
  const std::scoped_lock lock(books_.mutex);
  for (const SteeredRun& steered : runs_) {
    steered.run->quota = steered.tenant.quota;
    steered.run->fair_share = steered.tenant.fair_share;
    for (Account* account : steered.accounts) account->update_member();
  }
  return books_.ledger.tick(now);
}

void Steering::end_epoch(Instant now) {
  const Duration elapsed = now - std::exchange(epoch_start_, now);
  const std::vector<uint64_t> counted = update_miss_time();
  std::vector<Tenant*> tenants;
  for (SteeredRun& steered : runs_) {
    const double gauged = measure(steered, now) * to_seconds(elapsed);
    steered.recent.add(elapsed, static_cast<double>(counted[tenants.size()]), gauged);
    tenants.push_back(&steered.tenant);
  }
  controller_.step(tenants, read_terms(), now);
  schedule_probes(std::min(elapsed, 2 * controller_.epoch()));
}

std::vector<uint64_t> Steering::update_miss_time() {
  std::vector<uint64_t> by_run;
  double misses = kMissesRemembered;
  double seconds = kMissesRemembered * seconds_per_miss_;
  for (const SteeredRun& steered : runs_) {
    by_run.push_back(0);
    for (Account* account : steered.accounts) {
      const Account::Stalls stalls = account->take_stalls();
      by_run.back() += stalls.misses;
      if (account->gauge().behaviour() == Behaviour::scanning) continue;  // It waits for whole batches.
      misses += static_cast<double>(stalls.misses);
      seconds += to_seconds(stalls.time);
    }
  }
  seconds_per_miss_ = seconds / misses;
  return by_run;
}

// A run's processes are taken to grow and shrink in proportion.
double Steering::measure(SteeredRun& steered, Instant now) {
  std::vector<std::pair<Curve, double>> processes;
  double pages = 0;
  double stall = 0;
  double in_passing = 0;
  for (Account* account : steered.accounts) {
    Gauge& gauge = account->gauge();
    processes.emplace_back(gauge.read(now, kEpochsRemembered * controller_.epoch()),
                           gauge.valued_pages() + 1);
    pages += processes.back().second;
    in_passing += static_cast<double>(gauge.passing_frames());
    stall += gauge.miss_rate() * seconds_per_miss_;
  }
  const double unstalled = std::max(1 - stall, kLeastRunningPerStall * stall);
  steered.unstalled = std::lerp(steered.unstalled, unstalled, 0.1);
  steered.tenant.measured = Curve::tabulate(controller_.sizes(), [&](double frames) {
    const double mapped =
        frames - in_passing - static_cast<double>(eviction_slack(static_cast<uint64_t>(frames)));
    double misses = 0;
    for (const auto& [curve, own_pages] : processes) misses += curve.at(mapped * own_pages / pages);
    return misses * seconds_per_miss_ / unstalled;
  });
  return stall / seconds_per_miss_;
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
    for (const Member& member : run.members) {
      demand += member.demand;
      valued += member.valued;
      pins += member.pins;
    }
    steered.tenant.least = std::max(with_slack(run.reservation), std::min({window, demand, run.limit()}));
    steered.tenant.limit = run.limit();
    steered.tenant.usable = std::min(demand, with_room_to_grow(valued, window));
    uint64_t in_use = 0;
    for (const Account* account : steered.accounts) in_use += account->pages_in_use();
    steered.tenant.in_use = in_use == 0 ? 0 : std::min(demand, with_room_to_grow(in_use, window));
    steered.tenant.scanning = behaviour_of(steered) == Behaviour::scanning && valued + pins < 2 * window;
    steered.tenant.latency = run.latency();
    steered.is_trusted = run.is_unreserved_service();
  }
  uint64_t frames = books_.ledger.frames();
  for (const RunEntry& run : books_.ledger.runs()) frames -= run.open ? 0 : with_slack(run.reservation);
  return frames;
}

void Steering::schedule_probes(Duration elapsed) {
  const std::scoped_lock lock(books_.mutex);
  const bool full = books_.ledger.is_full();
  for (const SteeredRun& steered : runs_) {
    const bool contested =
        full && runs_.size() > 1 && steered.run->allowance > with_slack(steered.run->reservation);
    for (Account* account : steered.accounts) {
      if (account->gauge().schedule_probes(elapsed, contested)) account->member().wake();
    }
  }
}

// Every other size that the controller compares, and the quota.
nlohmann::json Steering::describe_curve(const SteeredRun& steered, uint64_t quota) const {
  std::set<uint64_t> shown{quota};
  const std::span<const double> sizes = controller_.sizes();
  for (size_t i = (sizes.size() - 1) % 2; i < sizes.size(); i += 2)
    shown.insert(static_cast<uint64_t>(sizes[i]));
  const double stall_per_miss = seconds_per_miss_ / steered.unstalled;
  const auto estimate_at = [&](uint64_t frames) {
    return steered.tenant.stall.at(static_cast<double>(frames)) / stall_per_miss;
  };
  auto curve = nlohmann::json::array();
  for (const uint64_t frames : shown) {
    const double misses = steered.recent.anchor(estimate_at(frames), estimate_at(quota));
    curve.push_back({{"bytes", frames * kPageBytes},
                     {"misses_per_second", misses},
                     {"estimated_misses_per_second", estimate_at(frames)},
                     {"slowdown", 1 + misses * stall_per_miss}});
  }
  return curve;
}

nlohmann::json Steering::explain(const SteeredRun& steered) const {
  const Tenant& tenant = steered.tenant;
  auto moves = nlohmann::json::array();
  for (const QuotaMove& move : tenant.moves) {
    moves.push_back({{"seconds_ago", to_seconds(now_ - move.time)},
                     {"from_bytes", move.from * kPageBytes},
                     {"to_bytes", move.to * kPageBytes},
                     {"reason", describe(move)}});
  }
  uint64_t quota = 0;
  for (const Account* account : steered.accounts) quota += account->target();
  const nlohmann::json curve = describe_curve(steered, quota);

  const std::scoped_lock lock(books_.mutex);
  const RunEntry& run = *steered.run;
  return {{"name", run.name},
          {"class", run.latency() ? "latency" : "batch"},
          {"reserved_bytes", run.granted * kPageBytes},
          {"limit_bytes", run.limit() == kUnlimited ? 0 : run.limit() * kPageBytes},
          {"quota_bytes", quota * kPageBytes},
          {"fair_share_bytes", tenant.fair_share * kPageBytes},
          {"behaviour", describe(behaviour_of(steered))},
          {"epoch_seconds", to_seconds(controller_.epoch())},
          {"curve", curve},
          {"moves", moves}};
}

}  // namespace farfence::host
