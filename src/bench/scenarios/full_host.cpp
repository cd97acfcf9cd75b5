#include "bench/scenarios/full_host.h"

#include <csignal>

#include "base/geometry.h"
#include "base/scheduling.h"
#include "bench/floors/crowd.h"
#include "bench/harness/copies.h"
#include "bench/harness/pace.h"
#include "bench/must.h"
#include "bench/scenarios/full_host_verdict.h"

namespace farfence::bench {
namespace {

constexpr unsigned kFullCpus = 32;
constexpr uint64_t kCacheForEachScan = 32 * kMiB;
constexpr uint64_t kCacheForEachJoin = 96 * kMiB;
constexpr unsigned kFloodThreads = 256;
constexpr Duration kSettle = 700ms;
constexpr Duration kGracePeriod = 3s;  // Repair starts only then.

Floors measure_floors(const Setup& setup, const FullHost& host, const Machines& machines) {
  show_progress("measuring the floors");
  const Duration page_on_the_link = Duration(1s) * kPageBytes * 8 / setup.cluster.link_bits_per_second;
  const Crowd crowd{.machines = machines,
                    .services = host.services * host.service.threads,
                    .busy_processes = host.jobs,
                    .rate = host.service.rate / host.service.threads,
                    .round_trip = (2 * setup.cluster.latency) + page_on_the_link,
                    .duration = setup.duration / 3,
                    .seed = setup.seed};
  Floors floors;
  for (const Wait wait : {Wait::asleep, Wait::nudged, Wait::hinted}) {
    if (const auto times = bare_misses(crowd, wait)) {
      floors[wait] = {times->quantile(0.5), times->quantile(0.67), times->quantile(0.99)};
    }
  }
  return floors;
}

JobSpec neighbour_of(const FullHost& host, unsigned index) {
  JobSpec spec;
  if (host.neighbours == Neighbours::scans) {
    spec.workload = WorkloadOptions::defaults(Kind::scan);
    spec.workload.writes = index % 3 == 2 || (index == 1 && host.jobs == 2) ? 1 : 0;
  } else if (host.neighbours == Neighbours::joins) {
    spec.workload = WorkloadOptions::defaults(Kind::join);
    spec.workload.engine = host.engine;
  } else {
    const bool flood = host.neighbours == Neighbours::flood;
    spec = random_reader(flood ? kFloodThreads : 4);
    spec.workload.writes = 0.3;
    spec.reserve_bytes = flood ? host.job_bytes / 16 : 0;
  }
  spec.name = fmt::format("{}-{}", host.steady_phase(), index);
  spec.workload.bytes = host.job_bytes;
  return spec;
}

// Services and neighbours are each dealt out to the hosts in turn.
std::vector<JobSpec> jobs_of(const FullHost& host, unsigned hosts) {
  std::vector<JobSpec> specs;
  const auto add = [&](JobSpec spec, unsigned index) {
    spec.session = Session::own;
    spec.host = index % hosts;
    specs.push_back(spec);
  };
  for (unsigned i = 0; i < host.services; ++i) {
    add({fmt::format("graph-{}", i), host.service, host.service.bytes / 4}, i);
  }
  for (unsigned i = 0; i < host.jobs; ++i) add(neighbour_of(host, i), i);
  return specs;
}

// The first host has the most of everything.
uint64_t cache_for(const std::vector<JobSpec>& specs) {
  uint64_t reserved = 0;
  uint64_t reservations = 0;
  uint64_t for_batch = 0;
  for (const JobSpec& spec : specs) {
    if (spec.host != 0) continue;
    if (spec.reserve_bytes > 0) {
      reserved += spec.reserve_bytes;
      ++reservations;
    } else {
      for_batch += spec.workload.kind == Kind::join ? kCacheForEachJoin : kCacheForEachScan;
    }
  }
  // Each reservation needs slack for eviction on top of it, and a sixty-fourth of a cache cannot be reserved.
  return reserved + std::max(for_batch, (reserved / 16) + ((reservations + 1) * kMiB));
}

Trial measure(const std::string& phase, Jobs& jobs, const Setup& setup, const FullHost& host) {
  for (const Job& job : jobs.all()) job.rest(phase == "alone" && job.spec().workload.kind != Kind::graph);
  jobs.run_for(kSettle);
  if (phase == "alone") jobs.await_rest();
  show_progress("measuring: " + phase);
  const Cluster& cluster = jobs.cluster();
  const bool killing = phase == "killed";
  const pid_t victim = cluster.pids(killing ? "donors" : "hosts").front();
  Watch watch(jobs, Grouping::by_kind);
  const Instant start = clock_now();
  std::optional<Duration> repair;
  if (phase == "restarted") {
    repair = restart_host(jobs, victim, SIGKILL) - start;
  } else if (killing) {
    must(kill(victim, SIGKILL), "kill a donor");
    if (host.until_repaired) {
      await_single_copies(jobs);
      repair = await_two_copies(jobs) - start;
    }
  }
  jobs.run_for(start + setup.duration + (killing ? kGracePeriod : 0s) - clock_now());
  Trial trial = watch.finish(phase);
  trial.repair = repair;
  return trial;
}

Trial measure_natively(const Cluster& idle, const std::vector<JobSpec>& specs, const Setup& setup,
                       const FullHost& host) {
  std::vector<JobSpec> twins;
  std::ranges::transform(std::span(specs).first(host.services), std::back_inserter(twins), native_twin);
  Jobs jobs(idle, setup.seed);
  jobs.start(twins);
  Trial trial = measure("native", jobs, setup, host);
  jobs.stop();
  return trial;
}

unsigned in_proportion(unsigned on_a_full_machine) {
  return std::max(on_a_full_machine * std::min(usable_cores(), kFullCpus) / kFullCpus, 1U);
}

}  // namespace

FullHost FullHost::for_this_machine() {
  WorkloadOptions service = WorkloadOptions::defaults(Kind::graph);
  service.bytes = 256 * kMiB;
  service.rate = 500;
  service.starts = 3;
  service.warm_up = 8;
  service.sleep = true;
  return {.services = in_proportion(36),
          .service = service,
          .jobs = in_proportion(12),
          .donors = Machines::divide().donors.size() >= 4 ? 4U : 3U};
}

void FullHost::choose(Neighbours chosen) {
  neighbours = chosen;
  if (chosen == Neighbours::joins) jobs = in_proportion(4);
  if (chosen == Neighbours::flood) jobs = 1;
}

void FullHost::enlarge() {
  services = 3;
  service.bytes = 4 * kGiB;
  service.threads = in_proportion(12);
  service.rate *= service.threads;
  jobs = 2;
  job_bytes = 10 * kGiB;
  donors = 8;
  until_repaired = true;
}

Results run_full_host(Setup setup, const FullHost& host) {
  const Machines machines = Machines::divide();
  const Floors floors = host.floor ? measure_floors(setup, host, machines) : Floors();

  const std::vector<JobSpec> specs = jobs_of(host, setup.cluster.hosts);
  setup.cluster.cache_bytes = cache_for(specs);
  setup.cluster.donors = host.donors;
  setup.cluster.fit_donors(far_bytes_of(specs));
  const DividedCluster cluster(setup.cluster);
  const auto wanted = [&](const std::string& phase) {
    return host.only.empty() ? phase != "restarted" : std::ranges::count(host.only, phase) > 0;
  };
  std::vector<Trial> trials;
  if (wanted("native")) trials.push_back(measure_natively(cluster, specs, setup, host));

  show_progress(fmt::format("filling {} services and {} {} on {} CPUs", host.services, host.jobs,
                            host.steady_phase(), machines.host.size()));
  Jobs jobs(cluster, setup.seed);
  jobs.start(specs);
  for (const std::string& phase : host.phases()) {
    if (phase != "native" && wanted(phase)) trials.push_back(measure(phase, jobs, setup, host));
  }
  show_progress("tidying up");
  jobs.stop();
  return judge_full_host(setup, host, floors, trials);
}

}  // namespace farfence::bench
