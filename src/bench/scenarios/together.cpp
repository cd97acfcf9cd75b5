#include "bench/scenarios/together.h"

#include <fmt/core.h>

#include "bench/harness/pace.h"
#include "bench/workloads/join.h"

namespace farfence::bench {
namespace {

// A job's work is its warm-up, which runs at full speed.
std::vector<JobSpec> jobs_with_work(const Together& together, uint64_t seed) {
  std::vector<JobSpec> specs;
  for (unsigned i = 0; i < together.jobs; ++i) {
    WorkloadOptions work{.kind = i % 4 == 3 ? Kind::random : Kind::scan,
                         .bytes = together.bytes,
                         .seed = seed + i,
                         .writes = i % 4 == 1 ? 1.0 : 0.0,
                         .rate = 1e-6,
                         .warm_up = together.passes,
                         .sleep = true};
    if (!together.engine.empty()) {
      work.kind = Kind::join;
      work.engine = together.engine;
      work.warm_up *= static_cast<double>(Join::kSlices * kPageBytes) / static_cast<double>(together.bytes);
    }
    if (work.kind == Kind::random) work.zipf = together.zipf;
    specs.push_back({.name = fmt::format("job-{}", i), .workload = work, .session = Session::own});
  }
  return specs;
}

// From the first one's start to the last one's end.
Duration time_to_finish(const Cluster& cluster, std::span<const JobSpec> waiting, size_t at_once) {
  show_progress(fmt::format("{} at a time", at_once));
  const Instant start = clock_now();
  std::list<Job> running;
  while (!waiting.empty() || !running.empty()) {
    for (; !waiting.empty() && running.size() < at_once; waiting = waiting.subspan(1))
      running.emplace_back(cluster, waiting.front());
    pause_for(2ms);
    running.remove_if([](Job& job) {
      if (job.meter().warm) job.ask_to_stop();
      return job.has_ended();
    });
  }
  return clock_now() - start;
}

}  // namespace

Results run_together(Setup setup, const Together& together) {
  const std::vector<JobSpec> specs = jobs_with_work(together, setup.seed);
  setup.cluster.fit_donors(far_bytes_of(specs));
  const DividedCluster cluster(setup.cluster);
  Results results{.seed = setup.seed};
  // The best order runs about as many at a time as fit.
  const uint64_t job_bytes = together.bytes * (together.engine.empty() ? 1 : 2);
  const size_t fitting = std::clamp<size_t>(setup.cluster.cache_bytes / job_bytes, 1, specs.size());
  double best = HUGE_VAL;
  for (size_t at_once = std::max<size_t>(fitting, 3) - 2; at_once <= std::min(fitting + 1, specs.size());
       ++at_once) {
    const double seconds = to_seconds(time_to_finish(cluster, specs, at_once));
    results.figures.push_back({"in order", fmt::format("{} at a time", at_once), Unit::seconds, seconds});
    best = std::min(best, seconds);
  }
  results.figures.push_back({"together", "time", Unit::seconds,
                             to_seconds(time_to_finish(cluster, specs, specs.size())), "best order", best,
                             at_most(best < 10 ? 3 : 1.5)});
  results.summary = figures_summary(results.figures);
  return results;
}

}  // namespace farfence::bench
