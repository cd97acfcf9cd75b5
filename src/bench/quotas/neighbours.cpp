// Cases with a few large programs.
#include <fmt/core.h>

#include <cmath>

#include "bench/quotas/experiment.h"

namespace farfence::bench {
namespace {

constexpr double kGraphRate = 400'000;

Program graph(uint32_t pages) {
  return {.name = "graph", .shape = Shape::graph, .pages = pages, .rate = kGraphRate, .writes = 0.05};
}

// The worst of the services, which come last in `shared`, each against its own run in `alone`.
//
// A service that the scans slow down is also less far into its warming, which the target does not forgive.
// The figure at equal work shows how much of the loss that is.
Findings losses_to_scans(const Trace& alone, const Trace& shared, Duration from, Duration to,
                         const char* when) {
  const Trace own = alone.between(from, to);
  const Trace beside = shared.between(from, to);
  double misses = 0;
  double lost = -1;
  double lost_at_equal_work = -1;
  double work = HUGE_VAL;
  for (size_t i = 0, j = shared.programs() - alone.programs(); i < alone.programs(); ++i, ++j) {
    misses = std::max(misses, own.miss_ratio(i));
    lost = std::max(lost, beside.miss_ratio(j) - own.miss_ratio(i));
    const double at_equal_work = alone.miss_ratio(i, beside.first(j).touches, beside.last(j).touches);
    lost_at_equal_work = std::max(lost_at_equal_work, beside.miss_ratio(j) - at_equal_work);
    work = std::min(work,
                    static_cast<double>(beside.last(j).touches) / static_cast<double>(own.last(i).touches));
  }
  return {{fmt::format("misses without scans {}, %", when), 100 * misses},
          {fmt::format("points lost to scans {}", when), 100 * lost, 0.5},
          {"  work done by then, against the run without scans", work},
          {"  points lost at equal work", 100 * lost_at_equal_work}};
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

  const auto measure = [&](const std::vector<Program>& neighbours) {
    const auto testbed = experiment.start(neighbours, graphs);
    if (!neighbours.empty()) testbed->run_for(5s);
    testbed->start(graphs);
    return Trace(*testbed, 30s, 125ms);
  };
  const Trace alone = measure({});
  const Trace shared = measure(scans);
  Findings findings = losses_to_scans(alone, shared, 9s, 10s, "in the 10th second");
  std::ranges::copy(losses_to_scans(alone, shared, 25s, 30s, "after 25 s"), std::back_inserter(findings));
  return findings;
}

Findings graphs_beside_hog(const Experiment& experiment) {
  auto programs = experiment.prepare({
      {.name = "hog", .shape = Shape::uniform, .pages = experiment.frames(3), .rate = 100'000, .threads = 16},
      graph(experiment.frames(1.5)),
      graph(experiment.frames(1)),
      graph(experiment.frames(0.75)),
  });
  const auto measure = [&] {
    const auto testbed = experiment.start({programs[0]}, {programs.begin() + 1, programs.end()});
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
