#include "bench/scenarios/full_host.h"

#include <csignal>

#include "base/geometry.h"
#include "base/scheduling.h"
#include "bench/floors/crowd.h"
#include "bench/harness/pace.h"
#include "bench/must.h"
#include "bench/scenarios/full_host_verdict.h"

namespace farfence::bench {
namespace {

constexpr unsigned kFullCpus = 32;
constexpr uint64_t kCacheForEachScan = 32 * kMiB;
constexpr Duration kSettle = 700ms;
constexpr Duration kGracePeriod = 3s;  // Repair starts only then.

Floors measure_floors(const Setup& setup, const FullHost& host, const Machines& machines) {
  show_progress("measuring the floors");
  const Duration page_on_the_link = Duration(1s) * kPageBytes * 8 / setup.cluster.link_bits_per_second;
  const Crowd crowd{.machines = machines,
                    .services = host.services,
                    .busy_processes = host.scans,
                    .rate = host.service.rate,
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

std::vector<JobSpec> jobs_of(const FullHost& host) {
  std::vector<JobSpec> specs = scans(host.scans, host.scan_bytes);
  for (size_t i = 0; i < specs.size(); ++i) specs[i].workload.writes = i % 3 == 2 ? 1 : 0;
  for (unsigned i = 0; i < host.services; ++i) {
    specs.insert(specs.begin() + i, {fmt::format("graph-{}", i), host.service, host.service.bytes / 4});
  }
  for (JobSpec& spec : specs) spec.session = Session::own;
  return specs;
}

void size_cluster(ClusterOptions& cluster, const FullHost& host, const Machines& machines) {
  const uint64_t reserved = host.services * (host.service.bytes / 4);
  const uint64_t all = (host.services * host.service.bytes) + (host.scans * host.scan_bytes);
  // Each reservation needs slack for eviction on top of it, and a sixty-fourth of a cache cannot be reserved.
  const uint64_t least_unreserved = (reserved / 16) + ((host.services + 1) * kMiB);
  cluster.cache_bytes = reserved + std::max(host.scans * kCacheForEachScan, least_unreserved);
  cluster.donors = machines.donors.size() >= 4 ? 4 : 3;
  cluster.donor_bytes = all + (all / 4) + ((host.services + host.scans) * 32 * kMiB);
}

}  // namespace

FullHost FullHost::for_this_machine() {
  const unsigned cpus = std::min(usable_cores(), kFullCpus);
  WorkloadOptions service = WorkloadOptions::defaults(Kind::graph);
  service.bytes = 256 * kMiB;
  service.rate = 500;
  service.starts = 3;
  service.warm_up = 8;
  service.sleep = true;
  return {
      .services = 36 * cpus / kFullCpus, .scans = std::max(12 * cpus / kFullCpus, 1U), .service = service};
}

Results run_full_host(Setup setup, const FullHost& host) {
  const Machines machines = Machines::divide();
  const Floors floors = host.floor ? measure_floors(setup, host, machines) : Floors();

  show_progress(fmt::format("filling {} services and {} scans on {} CPUs", host.services, host.scans,
                            machines.host.size()));
  size_cluster(setup.cluster, host, machines);
  const Confinement on_the_host(machines.host);
  const Cluster cluster(setup.cluster);
  const std::vector<pid_t> donors = cluster.pids("donors");
  for (const pid_t donor : donors) confine_process(donor, machines.donors);
  Jobs jobs(cluster, setup.seed);
  jobs.start(jobs_of(host));

  std::vector<Trial> trials;
  for (const std::string phase : kFullHostPhases) {
    if (std::ranges::count(host.phases, phase) == 0) continue;
    for (const Job& job : jobs.all()) job.rest(phase == "alone" && job.spec().workload.kind == Kind::scan);
    jobs.run_for(kSettle);
    const bool killing = phase == "killed";
    show_progress("measuring: " + phase);
    Watch watch(jobs, Grouping::by_kind);
    if (killing) must(kill(donors.front(), SIGKILL), "kill a donor");
    jobs.run_for(setup.duration + (killing ? kGracePeriod : 0s));
    trials.push_back(watch.finish(phase));
  }
  show_progress("tidying up");
  jobs.stop();
  return judge_full_host(setup.seed, host, floors, trials);
}

}  // namespace farfence::bench
