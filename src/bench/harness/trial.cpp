#include "bench/harness/trial.h"

#include <fmt/core.h>

#include <span>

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

std::optional<double> Trial::neighbours_gib_per_second() const {
  std::optional<double> total;
  for (const JobResult& job : std::span(jobs).subspan(1)) {
    if (job.fetched_gib_per_second) total = total.value_or(0) + *job.fetched_gib_per_second;
  }
  return total;
}

Watch::Watch(const Jobs& jobs, Grouping grouping)
    : cluster_(jobs.cluster()), before_(cluster_), hosts_(before_.hosts), donors_(before_.donors) {
  std::map<Kind, std::vector<const Job*>> kinds;
  for (const Job& job : jobs.all()) {
    if (grouping == Grouping::by_job) {
      add(job.spec(), {&job});
    } else {
      kinds[job.spec().workload.kind].push_back(&job);
    }
  }
  for (const auto& [kind, group] : kinds) {
    add({fmt::format("{} x {}", group.size(), kKindNames.at(static_cast<size_t>(kind))),
         group.front()->spec().workload},
        group);
  }
  thread_ = std::jthread([this](const std::stop_token& stop) { follow(stop); });
}

void Watch::add(const JobSpec& spec, const std::vector<const Job*>& group) {
  Recording::Meters meters;
  std::vector<pid_t> pids;
  std::vector<std::string> runs;
  for (const Job* job : group) {
    meters.push_back(&job->meter());
    pids.push_back(job->pid());
    std::ranges::copy(children_of(job->pid()), std::back_inserter(pids));
    runs.push_back(job->spec().name);
  }
  followed_.push_back({spec, *group.front(), Recording(meters, clock_now()), CpuUse(pids),
                       CpuUse(pids, CpuUse::of_added_threads), runs});
}

void Watch::follow(const std::stop_token& stop) {
  for (Instant sampled = clock_now(); !stop.stop_requested();) {
    std::this_thread::sleep_for(kSamplePeriod);
    const Instant before = std::exchange(sampled, clock_now());
    for (Followed& one : followed_) {
      one.recording.tick(clock_now());
      const uint64_t reserved = one.spec.reserve_bytes;
      if (reserved > 0 && one.first.resident_bytes() < reserved) one.below_reservation += sampled - before;
    }
  }
}

Trial Watch::finish(const std::string& name) {
  thread_ = {};
  Trial trial{.name = name, .stolen_cores = stolen_.cores()};
  for (const Followed& one : followed_) {
    const double added = one.added_threads.cores().value_or(0);
    trial.added_cores = trial.added_cores.value_or(0) + added;
    trial.jobs.push_back({one.spec, one.recording.report(clock_now()), one.below_reservation,
                          one.all_threads.cores().value_or(0) - added});
  }
  const Census after(cluster_);
  for (size_t i = 0; i < followed_.size() && !after.hosts.empty(); ++i) {
    const Paging paging = after.since(before_, followed_[i].runs);
    trial.jobs[i].fetched_gib_per_second = paging.gib_per_second(paging.pages_read);
    trial.jobs[i].written_gib_per_second = paging.gib_per_second(paging.pages_written);
  }
  hosts_.add(after.hosts);
  donors_.add(after.donors);
  trial.host_cores = hosts_.cores();
  trial.donor_cores = donors_.cores();
  for (const pid_t host : after.hosts) trial.host_threads += threads_of(host).size();
  return trial;
}

}  // namespace farfence::bench
