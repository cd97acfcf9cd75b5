#include "bench/quotas/experiment.h"

#include "bench/workloads/options.h"

namespace farfence::bench {
namespace {

uint64_t far_bytes_of(const std::vector<Program>& programs) {
  uint64_t total = 0;
  for (const Program& program : programs)
    total += (1 + program.workers) * ((program.pages + program.buffer_pages) * kPageBytes + kProgramBytes);
  return total;
}

}  // namespace

uint32_t Experiment::frames(double share) const {
  constexpr uint32_t kGrain = 64;  // Real programs round their memory to this.
  return static_cast<uint32_t>(share * static_cast<double>(host.cache_frames) / kGrain) * kGrain;
}

std::vector<Program> Experiment::prepare(std::vector<Program> programs) const {
  uint64_t index = 0;
  for (Program& program : programs) {
    program.seed = seed * 1000 + index;
    program.name += "-" + std::to_string(index++);
    program.rate *= pace;
  }
  return programs;
}

std::unique_ptr<Testbed> Experiment::start(const std::vector<Program>& programs,
                                           const std::vector<Program>& later) const {
  auto testbed =
      make_testbed({host.cache_frames, host.damping, far_bytes_of(programs) + far_bytes_of(later)});
  testbed->start(programs);
  return testbed;
}

Trace Experiment::follow(Testbed& testbed, const Program& any, Duration duration) {
  const std::chrono::duration<double> epoch(testbed.explain(any.name).at("epoch_seconds").get<double>());
  return {testbed, duration, std::chrono::round<std::chrono::milliseconds>(epoch)};
}

std::vector<double> Experiment::miss_ratios_at_limits(std::vector<Program> programs) const {
  // With most of each limit reserved in a cache that has room to spare, the controller plays no part.
  HostSpec roomy{.cache_frames = 1024, .far_bytes = far_bytes_of(programs)};
  for (Program& program : programs) {
    program.reserve_frames = program.limit_frames * 7 / 8;
    roomy.cache_frames += program.limit_frames * 5 / 4;
  }
  const auto testbed = make_testbed(roomy);
  testbed->start(programs);
  testbed->run_for(settling);
  const Trace trace(*testbed, settling / 2, settling / 2);
  std::vector<double> ratios;
  for (size_t i = 0; i < programs.size(); ++i) ratios.push_back(trace.miss_ratio(i));
  return ratios;
}

const std::vector<QuotaCase>& quota_cases() {
  static const std::vector<QuotaCase> cases = {
      {"scans", "Graph services start while scans hold the cache", graphs_beside_scans},
      {"hog", "Graph services beside a 16-thread random reader", graphs_beside_hog},
      {"shapes", "Services that fit, as people write them, beside jobs that gain little",
       services_of_common_shapes},
      {"shuffled", "Such services and jobs, of shapes and sizes that the seed draws",
       services_of_shuffled_shapes},
      {"varied", "The same with more kinds of service, and up to eight jobs", services_among_many_jobs},
      {"gainers", "Jobs that do gain from frames, beside a service", jobs_that_gain},
      {"turns", "Jobs that fit the cache only one at a time", jobs_that_thrash_together},
      {"goals", "Services that state a slowdown, beside a scan and a job that wants every frame",
       services_with_goals},
      {"settling", "How long quotas take to settle after a start, and after a hot set moves", time_to_settle},
      {"twins", "Two loops that each need three quarters of the cache", twin_loops},
      {"steady", "48 mixed processes under steady load", steady_crowd},
      {"swinging", "48 processes whose working sets swing every few seconds", swinging_crowd},
      {"splits", "48 mixed processes, against an equal split and the best static one",
       crowd_against_static_splits},
      {"curves", "Measured miss curves against runs at fixed quotas", curve_errors},
      {"replacement", "The replacement policy against exact LRU", replacement_against_lru},
  };
  return cases;
}

}  // namespace farfence::bench
