#include "host/daemon/stalls/stall_watch.h"

#include "host/daemon/processes/processes.h"
#include "host/daemon/processes/served_process.h"

namespace farfence::host {
namespace {

using admin::Json;

constexpr Duration kCountEvery = 19ms;  // Out of step with anything that recurs at round times.
constexpr Duration kCountWhenIdleEvery = 250ms;
constexpr Duration kUsualLateness = 5ms;
constexpr size_t kPeriodsKept = 5;
constexpr size_t kMostHolders = 3;
constexpr const char* kNoRun = "daemons and unpaged programs";

double count_of(const CoreSet& cores) { return static_cast<double>(cores.count()); }
double cores_in_reach() { return std::max(count_of(cores_allowed_to(0)), 1.0); }

Json by_name(const auto& names, const std::valarray<double>& values) {
  Json named = Json::object();
  for (size_t index = 0; index < names.size(); ++index) named[names[index]] = values[index];
  return named;
}

Json largest_shares(const std::map<std::string, double>& amounts) {
  constexpr double kLeastShare = 0.05;
  std::multimap<double, std::string, std::greater<>> in_order;
  double sum = 0;
  for (const auto& [name, amount] : amounts) sum += in_order.emplace(std::max(amount, 0.0), name)->first;
  Json listed = Json::array();
  for (const auto& [amount, name] : in_order) {
    if (amount > kLeastShare * sum && listed.size() < kMostHolders)
      listed.push_back({{"name", name}, {"share", amount / sum}, {"is_remainder", name == kNoRun}});
  }
  return listed;
}

}  // namespace

void StallWatch::RunUse::add(const RunUse& other, double sign) {
  if (!other.name.empty() && sign > 0) {
    name = other.name;
    is_service = other.is_service;
  }
  allowed_cores |= other.allowed_cores;
  waits += sign * other.waits;
  for (const auto& [donor, waited] : other.waits_by_donor) waits_by_donor[donor] += sign * waited;
  for (const auto count : {&RunUse::faults, &RunUse::bytes_in, &RunUse::bytes_out, &RunUse::core_seconds})
    this->*count = std::max(this->*count + (sign * other.*count), 0.0);
}

void StallWatch::Saturation::add(const Saturation& other) {
  pools += other.pools;
  link_in += other.link_in;
  link_out += other.link_out;
  cores += other.cores;
}

StallWatch::StallWatch(Processes& processes, const Sampler& sampler, Pools& pools, const Fleet& fleet,
                       const net::Caller& caller)
    : processes_(processes), sampler_(sampler), pools_(pools), fleet_(fleet), caller_(caller) {
  idle_cores_.measure(period_began_);
}

Instant StallWatch::tick(Instant now) {
  if (now - kUsualLateness > tick_due_) stood_still_ += (now - tick_due_).count();
  const bool is_busy = count_unread_reports(now);
  tick_due_ = clock_now() + (is_busy ? kCountEvery : kCountWhenIdleEvery);
  return tick_due_;
}

// The mean length of a queue is the time that its members spend there each second. Returns whether any
// process has had faults.
bool StallWatch::count_unread_reports(Instant now) {
  const Duration since_last = now - std::exchange(counted_at_, now);
  uint64_t faults = 0;
  size_t all_unread = 0;
  processes_.look_at_each([&](ServedProcess& process) {
    const size_t unread = process.count_unread_reports();
    process.origin().run->terms.waits.add(WaitFor::worker, since_last * static_cast<int64_t>(unread));
    all_unread += unread;
    faults += process.origin().link.channel().statistics.faults;
  });
  return std::exchange(faults_seen_, faults) != faults || all_unread != 0;
}

std::map<channel::RunToken, StallWatch::RunUse> StallWatch::use_since_last_period() {
  const auto earlier_waits = std::exchange(runs_waits_, {});
  auto earlier = std::exchange(by_evictor_, {});
  std::map<channel::RunToken, RunUse> use;
  processes_.look_at_each([&](const ServedProcess& process) {
    const ServedProcess::Origin& origin = process.origin();
    const Run& run = *origin.run;
    const channel::RunSpec spec = processes_.runs().spec_of(run);
    RunUse& waited = runs_waits_[run.record.token];
    waited.name = spec.name.view();
    waited.is_service = run.terms.latency_class;
    for (size_t cause = 0; cause < kWaitNames.size(); ++cause)
      waited.waits[cause] = to_seconds(run.terms.waits.of(static_cast<WaitFor>(cause)));
    for (const auto& [donor, time] : run.terms.waits.by_donor())
      waited.waits_by_donor[donor] = to_seconds(time);

    const uint64_t evictor = origin.replicas->record.client.evictor_inode;
    const channel::Statistics& counts = origin.link.channel().statistics;
    const CoreUse cores = sampler_.core_use(process);
    RunUse& counted = by_evictor_[evictor];
    counted.faults = static_cast<double>(counts.faults);
    counted.bytes_in = static_cast<double>(counts.pages_read * kPageBytes);
    counted.bytes_out = static_cast<double>(counts.pages_written * kPageBytes * spec.copies_wanted());
    counted.core_seconds = to_seconds(cores.used);
    counted.waits[static_cast<size_t>(WaitFor::core)] = to_seconds(cores.waited);
    if (origin.taking_over) earlier.try_emplace(evictor, counted);
    RunUse& before = earlier[evictor];
    if (before.core_seconds == 0) before.core_seconds = counted.core_seconds;
    RunUse added = counted;
    added.add(before, -1);
    added.allowed_cores = cores.allowed;
    use[run.record.token].add(added);
  });

  for (const auto& [token, waited] : runs_waits_) use[token].add(waited);
  for (const auto& [token, waited] : earlier_waits) {
    if (use.contains(token)) use[token].add(waited, -1);
  }
  return use;
}

void StallWatch::close_period(Instant now) {
  Period period{.seconds = to_seconds(now - std::exchange(period_began_, now)),
                .still_seconds = to_seconds(Duration(stood_still_.exchange(0))),
                .runs = use_since_last_period()};
  const double link_rate = caller_.gauge().rate();
  const double idle = idle_cores_.measure(clock_now()) / cores_in_reach();
  period.saturation.cores = std::clamp(1 - idle, 0.0, 1.0) * period.seconds;

  const std::lock_guard lock(mutex_);
  for (const auto& [token, use] : period.runs) {
    if (use.is_service) services_waits_ += use.waits;
    if (link_rate == 0) continue;
    period.saturation.link_in += use.bytes_in / link_rate;
    period.saturation.link_out += use.bytes_out / link_rate;
  }
  for (size_t index = 0; index < kJobs.size(); ++index)
    period.saturation.pools[index] = to_seconds(pools_[kJobs[index]].saturated()) - saturation_.pools[index];
  saturation_.add(period.saturation);
  periods_.push_back(std::move(period));
  if (periods_.size() > kPeriodsKept) periods_.pop_front();
}

Json StallWatch::explain(const Run& run) const {
  Period lately;
  std::unique_lock lock(mutex_);
  for (const Period& period : periods_) {
    if (!period.runs.contains(run.record.token)) continue;
    lately.seconds += period.seconds;
    lately.still_seconds += period.still_seconds;
    lately.saturation.add(period.saturation);
    for (const auto& [token, use] : period.runs) lately.runs[token].add(use);
  }
  lock.unlock();
  if (lately.seconds == 0) return nullptr;
  const RunUse& own = lately.runs.at(run.record.token);
  return {{"seconds", lately.seconds},
          {"faults", own.faults},
          {"core_seconds", own.core_seconds},
          {"wait_seconds", by_name(kWaitNames, own.waits)},
          {"holders", holders_in(lately, own)},
          {"saturation", describe(lately.saturation, lately.seconds)},
          {"daemon_still_seconds", lately.still_seconds},
          {"allowed_cores", own.allowed_cores.count()},
          {"host_cores", cores_allowed_to(0).count()}};
}

// Frames come free as pages are written back, and each class has its own workers.
Json StallWatch::holders_in(const Period& period, const RunUse& own) const {
  std::map<WaitFor, std::map<std::string, double>> amounts;
  // Each is taken to use its cores evenly.
  const auto on_own_cores = [&](double seconds, const CoreSet& cores) {
    return seconds * count_of(cores & own.allowed_cores) / std::max(count_of(cores), 1.0);
  };
  double others_cores = period.saturation.cores * cores_in_reach();
  double own_cores_left = period.seconds * count_of(own.allowed_cores);
  for (const auto& [token, use] : period.runs) {
    amounts[WaitFor::worker][use.name] += use.is_service == own.is_service ? use.faults : 0;
    amounts[WaitFor::frame][use.name] += use.bytes_out;
    amounts[WaitFor::link][use.name] += use.bytes_in + use.bytes_out;
    amounts[WaitFor::core][use.name] += on_own_cores(use.core_seconds, use.allowed_cores);
    own_cores_left -= on_own_cores(use.core_seconds, use.allowed_cores);
    others_cores -= use.core_seconds;
  }
  amounts[WaitFor::core][kNoRun] = std::min(on_own_cores(others_cores, cores_allowed_to(0)), own_cores_left);
  const std::vector<DonorReport> donors = fleet_.report();
  for (const auto& [index, waited] : own.waits_by_donor) {
    if (index < donors.size()) amounts[WaitFor::donor][donors[index].name] += waited;
  }
  Json holders;
  for (size_t cause = 0; cause < kWaitNames.size(); ++cause)
    holders[kWaitNames[cause]] = largest_shares(amounts[static_cast<WaitFor>(cause)]);
  return holders;
}

Json StallWatch::describe(const Saturation& saturation, double per_seconds) {
  Json described = by_name(kJobNames, saturation.pools / per_seconds);
  described["link-in"] = saturation.link_in / per_seconds;
  described["link-out"] = saturation.link_out / per_seconds;
  described["cores"] = saturation.cores / per_seconds;
  return described;
}

Json StallWatch::totals() const {
  const std::lock_guard lock(mutex_);
  return {{"service_wait_seconds", by_name(kWaitNames, services_waits_)},
          {"saturated_seconds", describe(saturation_, 1)}};
}

}  // namespace farfence::host
