#include "bench/harness/trial.h"

namespace farfence::bench {
namespace {

constexpr Duration kSamplePeriod = 5ms;

}  // namespace

std::optional<double> Trial::cores() const {
  if (!host_cores) return std::nullopt;
  return *host_cores + donor_cores.value_or(0) + added_cores.value_or(0);
}

Duration Trial::longest(Duration Report::* figure) const {
  Duration worst{};
  for (const JobResult& job : jobs) worst = std::max(worst, job.report.*figure);
  return worst;
}

std::optional<double> Trial::scan_gib_per_second() const {
  std::optional<double> total;
  for (const JobResult& job : jobs) {
    if (job.spec.workload.kind == Kind::scan) total = total.value_or(0) + job.report.gib_per_second();
  }
  return total;
}

Watch::Watch(const Jobs& jobs)
    : hosts_(jobs.cluster().pids("hosts")),
      donors_(jobs.cluster().pids("donors")),
      added_(jobs.pids(), CpuUse::of_added_threads) {
  followed_.reserve(jobs.all().size());
  for (const Job& job : jobs.all()) followed_.push_back({job, Recording(job.meter(), clock_now())});
  thread_ = std::jthread([this](const std::stop_token& stop) { follow(stop); });
}

void Watch::follow(const std::stop_token& stop) {
  for (Instant sampled = clock_now(); !stop.stop_requested();) {
    std::this_thread::sleep_for(kSamplePeriod);
    const Instant before = std::exchange(sampled, clock_now());
    for (Followed& one : followed_) {
      one.recording.tick(clock_now());
      const uint64_t reserved = one.job.spec().reserve_bytes;
      if (reserved > 0 && one.job.resident_bytes() < reserved) one.below_reservation += sampled - before;
    }
  }
}

Trial Watch::finish(const std::string& name) {
  thread_ = {};
  Trial trial{.name = name,
              .host_cores = hosts_.cores(),
              .donor_cores = donors_.cores(),
              .added_cores = added_.cores()};
  for (const Followed& one : followed_) {
    trial.jobs.push_back({one.job.spec(), one.recording.report(clock_now()), one.below_reservation});
  }
  return trial;
}

}  // namespace farfence::bench
