// Services that state a slowdown, and are judged by each window of ten seconds.
#include <fmt/core.h>

#include <fstream>

#include "bench/quotas/experiment.h"

namespace farfence::bench {
namespace {

constexpr double kGoal = 1.05;
constexpr double kComputingRate = 50'000;
constexpr Duration kWindow = 10s;

Findings judge(const Trace& trace, Duration length, size_t index, const Program& service) {
  const auto windows = static_cast<int>(length / kWindow);
  const int first_half = windows / 2;
  double over = 0;
  double worst = 0;
  double frames = 0;  // Summed over the second half.
  for (int i = 0; i < windows; ++i) {
    const Trace window = trace.between(i * kWindow, (i + 1) * kWindow);
    const double slowdown = window.slowdown(index, service);
    over += slowdown > service.slowdown ? 1 : 0;
    worst = std::max(worst, slowdown);
    if (i >= first_half) frames += static_cast<double>(window.last(index).quota);
  }
  const Trace second_half = trace.between(first_half * kWindow, windows * kWindow);
  return {{fmt::format("{}: windows over {}, %", service.name, service.slowdown), 100 * over / windows, 5},
          {"  the worst window", worst},
          {"  the second half: slowdown", second_half.slowdown(index, service), service.slowdown},
          {"  and memory saved, %", 100 - 100 * frames / (windows - first_half) / service.pages}};
}

}  // namespace

Findings services_with_goals(const Experiment& experiment) {
  const auto service = [&](const char* name, Shape shape, double share) {
    return Program{.name = name,
                   .shape = shape,
                   .pages = experiment.frames(share),
                   .rate = kComputingRate,
                   .slowdown = kGoal,
                   .latency = true};
  };
  Program tidal = service("tidal", Shape::zipf, 0.2);
  tidal.exponent = 1.2;
  tidal.load_period = to_seconds(experiment.duration) / 6;
  tidal.low_load = 0.1;
  Program moving = service("moving", Shape::moving, 0.2);
  moving.hot = experiment.frames(0.02);
  moving.other_hot = experiment.frames(0.04);
  moving.period = to_seconds(experiment.duration) / 2;
  const auto programs = experiment.prepare({
      {.name = "scan", .shape = Shape::scan, .pages = experiment.frames(0.6), .rate = 50'000},
      {.name = "random", .shape = Shape::uniform, .pages = experiment.frames(0.9), .rate = 10'000},
      service("graph", Shape::graph, 0.3),
      service("uniform", Shape::uniform, 0.1),
      tidal,
      moving,
  });
  const std::vector jobs(programs.begin(), programs.begin() + 2);
  const std::vector services(programs.begin() + 2, programs.end());

  const auto testbed = experiment.start(jobs, services);
  testbed->start(services);
  const Trace trace(*testbed, experiment.duration, 1s);
  if (!experiment.quota_log.empty()) {
    std::ofstream log(experiment.quota_log);
    trace.write_quotas(log, programs);
  }
  Findings findings;
  for (size_t i = jobs.size(); i < programs.size(); ++i)
    std::ranges::copy(judge(trace, experiment.duration, i, programs[i]), std::back_inserter(findings));
  return findings;
}

}  // namespace farfence::bench
