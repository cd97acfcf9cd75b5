// Cases with a few large programs.
#include <fmt/core.h>

#include "bench/quotas/experiment.h"

namespace farfence::bench {
namespace {

constexpr double kGraphRate = 400'000;

Program graph(uint32_t pages) {
  return {.name = "graph", .shape = Shape::graph, .pages = pages, .rate = kGraphRate, .writes = 0.05};
}

double worst_miss_percent(const Trace& trace, size_t first, size_t count) {
  double worst = 0;
  for (size_t i = first; i < first + count; ++i) worst = std::max(worst, 100 * trace.miss_ratio(i));
  return worst;
}

Findings twins_of_shape(const Experiment& experiment, Shape shape, const char* label) {
  const Program loop{.name = "loop", .shape = shape, .pages = experiment.frames(0.75), .rate = 400'000};
  const auto programs = experiment.prepare({loop, loop});
  const auto testbed = experiment.start(programs);
  testbed->run_for(30s);
  const Trace trace = Experiment::follow(*testbed, programs[0], 30s);
  return {{fmt::format("{}: mean misses after 30 s, %", label),
           50 * (trace.miss_ratio(0) + trace.miss_ratio(1)), 55},
          {fmt::format("{}: reversals after 30 s", label),
           static_cast<double>(trace.most_reversals(experiment.frames(1.0 / 64))), 0},
          {fmt::format("{}: cache moved an epoch, %", label),
           100 * trace.frames_moved() / experiment.frames(1), 0.1}};
}

}  // namespace

Findings graphs_beside_scans(const Experiment& experiment) {
  const auto programs = experiment.prepare({
      {.name = "scan", .shape = Shape::scan, .pages = experiment.frames(1.5), .rate = 400'000, .writes = 1},
      {.name = "scan", .shape = Shape::scan, .pages = experiment.frames(0.5), .rate = 400'000},
      {.name = "scan", .shape = Shape::scan, .pages = experiment.frames(0.125), .rate = 400'000},
      graph(experiment.frames(1.5)),
      graph(experiment.frames(1)),
  });
  const std::vector scans(programs.begin(), programs.end() - 2);
  const std::vector graphs(programs.end() - 2, programs.end());

  struct Misses {
    double early, late;
  };
  const auto measure = [&](const std::vector<Program>& neighbours) {
    const auto testbed = experiment.start(neighbours);
    if (!neighbours.empty()) testbed->run_for(5s);
    testbed->start(graphs);
    testbed->run_for(9s);
    const Trace early(*testbed, 1s, 1s);
    testbed->run_for(15s);
    const Trace late(*testbed, 5s, 5s);
    return Misses{worst_miss_percent(early, neighbours.size(), 2),
                  worst_miss_percent(late, neighbours.size(), 2)};
  };
  const Misses alone = measure({});
  const Misses shared = measure(scans);
  return {{"misses without scans in the 10th second, %", alone.early},
          {"points lost to scans in the 10th second", shared.early - alone.early, 0.5},
          {"misses without scans after 25 s, %", alone.late},
          {"points lost to scans after 25 s", shared.late - alone.late, 0.5}};
}

Findings graphs_beside_hog(const Experiment& experiment) {
  auto programs = experiment.prepare({
      {.name = "hog", .shape = Shape::uniform, .pages = experiment.frames(3), .rate = 100'000, .threads = 16},
      graph(experiment.frames(1.5)),
      graph(experiment.frames(1)),
      graph(experiment.frames(0.75)),
  });
  const auto measure = [&] {
    const auto testbed = experiment.start({programs[0]});
    testbed->run_for(5s);
    testbed->start({programs.begin() + 1, programs.end()});
    testbed->run_for(10s);
    return Experiment::follow(*testbed, programs[0], 20s);
  };
  const Trace steered = measure();
  for (Program& program : programs) program.limit_frames = experiment.frames(0.25);
  const Trace equal = measure();

  Findings findings;
  for (size_t i = 1; i < programs.size(); ++i) {
    findings.push_back({programs[i].name + ": misses from 10 s on, %, against an equal split",
                        100 * steered.miss_ratio(i), 100 * equal.miss_ratio(i)});
  }
  return findings;
}

Findings twin_loops(const Experiment& experiment) {
  Findings findings = twins_of_shape(experiment, Shape::loop, "scattered");
  std::ranges::copy(twins_of_shape(experiment, Shape::scan, "in order"), std::back_inserter(findings));
  return findings;
}

}  // namespace farfence::bench
