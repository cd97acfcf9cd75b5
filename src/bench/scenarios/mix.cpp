#include "bench/scenarios/mix.h"

#include <fmt/core.h>

#include "base/scheduling.h"
#include "base/units.h"
#include "bench/harness/pace.h"

namespace farfence::bench {
namespace {

// With fewer CPUs than this, a service that spun between queries would take one that the daemons need.
constexpr unsigned kCpusToSpin = 8;
// On a quiet machine a native query takes tens of microseconds, and a hundredth of a core is stolen.
constexpr Duration kBusyNativeP99 = 1ms;
constexpr double kBusyStolenCores = 0.2;

std::string verdict_on_demo(const std::vector<Trial>& trials) {
  std::string text = "Query p99";
  double stolen = 0;
  for (const Trial& trial : trials) {
    text += fmt::format("{} {} {}", &trial == &trials.front() ? ":" : ";",
                        format_duration(trial.subject().query_p99), trial.name);
    stolen = std::max(stolen, trial.stolen_cores);
  }
  text += fmt::format(".\nThe hypervisor stole up to {:.2f} cores.\n", stolen);
  if (trials.front().subject().query_p99 > kBusyNativeP99 || stolen > kBusyStolenCores)
    text +=
        "This machine is busy, which lengthens every tail. Misses suffer more from that than native "
        "queries.\n";
  return text;
}

}  // namespace

JobSpec graph_service(WorkloadOptions workload) {
  if (usable_cores() < kCpusToSpin) workload.sleep = true;
  return {.name = "graph", .workload = workload, .reserve_bytes = workload.bytes / 4};
}

std::vector<JobSpec> scans(unsigned count, uint64_t bytes) {
  std::vector<JobSpec> specs;
  for (unsigned i = 0; i < count; ++i) {
    WorkloadOptions workload = WorkloadOptions::defaults(Kind::scan);
    workload.bytes = bytes;
    workload.writes = i % 2;
    specs.push_back({fmt::format("scan-{}", i), workload});
  }
  return specs;
}

JobSpec random_reader(unsigned threads) {
  WorkloadOptions workload = WorkloadOptions::defaults(Kind::random);
  workload.threads = threads;
  return {"random", workload};
}

Trial run_trial(const Setup& setup, const std::string& name, const JobSpec& subject,
                const std::vector<JobSpec>& neighbours) {
  show_progress(fmt::format("{}: filling {} and warming up", name, format_size(subject.workload.bytes)));
  ClusterOptions options = setup.cluster;
  options.fit_donors(far_bytes_of({subject}) + far_bytes_of(neighbours));
  const Cluster cluster(options);
  Jobs jobs(cluster, setup.seed);
  jobs.start({subject});
  if (!neighbours.empty()) {
    show_progress(fmt::format("{}: starting the neighbours", name));
    jobs.start(neighbours);
  }
  jobs.run_for(std::min<Duration>(setup.duration / 4, 2s));

  show_progress(fmt::format("{}: measuring for {}", name, format_duration(setup.duration)));
  Watch watch(jobs);
  jobs.run_for(setup.duration);
  Trial trial = watch.finish(name);
  jobs.stop();
  return trial;
}

Results run_demo(const Setup& setup, const JobSpec& service) {
  Setup unfenced = setup;
  unfenced.cluster.fence = false;
  Results results{
      .seed = setup.seed,
      .trials = {run_trial(setup, "native", native_twin(service)), run_trial(setup, "alone", service),
                 run_trial(unfenced, "scans, fence off", service, scans(2)),
                 run_trial(setup, "scans, fence on", service, scans(2))}};
  results.summary = verdict_on_demo(results.trials);
  return results;
}

}  // namespace farfence::bench
