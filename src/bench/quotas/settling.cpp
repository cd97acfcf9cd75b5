// Large services with no reservation start beside jobs, and later one's hot set moves.
#include "bench/quotas/experiment.h"

namespace farfence::bench {
namespace {

constexpr double kServiceRate = 1'000'000;
constexpr double kTargetSeconds = 60;
constexpr double kQuotaTolerance = 0.02;  // Of the cache.
constexpr double kMostMisses = 0.05;
constexpr double kMissTolerance = 0.01;

// The time after which every service's figure for each second stays near its last.
template <typename Figure>
double seconds_to_settle(const Trace& trace, Duration length, size_t first_service, double tolerance,
                         Figure&& figure) {
  const Trace last = trace.between(length - 1s, length);
  for (Duration end = length; end >= 1s; end -= 1s) {
    const Trace second = trace.between(end - 1s, end);
    for (size_t i = first_service; i < trace.programs(); ++i) {
      if (std::abs(figure(second, i) - figure(last, i)) > tolerance) return to_seconds(end);
    }
  }
  return 0;
}

Findings judge(const Experiment& experiment, const Trace& trace, size_t first_service,
               const std::string& event) {
  const auto quota = [&](const Trace& second, size_t i) {
    return static_cast<double>(second.last(i).quota) / experiment.frames(1);
  };
  const auto misses = [](const Trace& second, size_t i) { return second.miss_ratio(i); };
  const auto excess = [&](const Trace& second, size_t i) { return std::max(misses(second, i), kMostMisses); };
  // The last seconds are left out, as a real program's clock is not quite the trace's.
  const Duration length = experiment.duration - 2s;
  double worst = 0;
  for (size_t i = first_service; i < trace.programs(); ++i)
    worst = std::max(worst, trace.between(length - 1s, length).miss_ratio(i));
  return {
      {event + ": quotas settle, s", seconds_to_settle(trace, length, first_service, kQuotaTolerance, quota),
       kTargetSeconds},
      {"  all miss under 5%, s", seconds_to_settle(trace, length, first_service, 0, excess), kTargetSeconds},
      {"  hit rates settle, s", seconds_to_settle(trace, length, first_service, kMissTolerance, misses),
       kTargetSeconds},
      {"  the worst service's misses then, %", 100 * worst, 100 * kMostMisses}};
}

}  // namespace

Findings time_to_settle(const Experiment& experiment) {
  const auto service = [&](const char* name, Shape shape, double share, double hot = 0) {
    return Program{.name = name,
                   .shape = shape,
                   .pages = experiment.frames(share),
                   .rate = kServiceRate,
                   .hot = experiment.frames(hot),
                   .threads = 16,
                   .latency = true};
  };
  Program moving = service("moving", Shape::moving, 0.45, 0.08);
  moving.other_hot = experiment.frames(0.27);
  moving.period = to_seconds(experiment.duration);
  const auto programs = experiment.prepare({
      {.name = "scan", .shape = Shape::scan, .pages = experiment.frames(0.6), .rate = 200'000},
      {.name = "random",
       .shape = Shape::uniform,
       .pages = experiment.frames(1),
       .rate = 400'000,
       .threads = 4},
      service("uniform", Shape::uniform, 0.25),
      service("graph", Shape::graph, 0.3),
      service("hot", Shape::hot_set, 0.4, 0.12),
      moving,
  });
  const std::vector jobs(programs.begin(), programs.begin() + 2);
  const std::vector services(programs.begin() + 2, programs.end());

  const auto testbed = experiment.start(jobs, services);
  testbed->run_for(experiment.settling);
  testbed->start(services);
  Findings findings = judge(experiment, Trace(*testbed, experiment.duration, 1s), jobs.size(),
                            "after the services have loaded");
  std::ranges::copy(judge(experiment, Trace(*testbed, experiment.duration, 1s), jobs.size(),
                          "after a hot set moves and grows"),
                    std::back_inserter(findings));
  return findings;
}

}  // namespace farfence::bench
