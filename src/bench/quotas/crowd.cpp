// Cases with 48 processes. Sizes are in shares, each a 48th of the cache.
#include <cmath>
#include <fstream>
#include <map>

#include "bench/quotas/experiment.h"

namespace farfence::bench {
namespace {

constexpr size_t kCrowd = 48;
constexpr size_t kCrowdServices = 32;  // They come first.
constexpr double kLatencyWeight = 4;
constexpr double kCrowdRate = 30'000;

enum class Load : bool { steady, swinging };

uint32_t shares(const Experiment& experiment, double count) { return experiment.frames(count / kCrowd); }

std::vector<Program> services(const Experiment& experiment, Load load) {
  const auto size = [&](double count) { return shares(experiment, count); };
  const std::vector<Program> kinds = {
      {.name = "graph-4", .shape = Shape::graph, .pages = size(4), .reserve_frames = size(1.25)},
      {.name = "zipf-8", .shape = Shape::zipf, .pages = size(8), .reserve_frames = size(1.25)},
      {.name = "hot-1",
       .shape = Shape::hot_set,
       .pages = size(5),
       .hot = size(1),
       .other_hot = size(2),
       .reserve_frames = size(1.25)},
      {.name = "graph-8", .shape = Shape::graph, .pages = size(8)},
      {.name = "zipf-6", .shape = Shape::zipf, .pages = size(6), .exponent = 1.1},
      {.name = "hot-0.4",
       .shape = Shape::hot_set,
       .pages = size(5),
       .hot = size(0.4),
       .other_hot = size(2.5)},
      {.name = "hot-1.6",
       .shape = Shape::hot_set,
       .pages = size(5),
       .hot = size(1.6),
       .other_hot = size(0.4)},
      {.name = "hot-2.5",
       .shape = Shape::hot_set,
       .pages = size(5),
       .hot = size(2.5),
       .other_hot = size(0.4)},
  };
  std::vector<Program> programs;
  for (size_t i = 0; i < kCrowdServices; ++i) {
    Program& service = programs.emplace_back(kinds[i % kinds.size()]);
    service.rate = kCrowdRate;
    service.writes = 0.05;
    service.latency = true;
    if (load == Load::swinging) service.period = 2 + static_cast<double>(i) / 8;
  }
  return programs;
}

std::vector<Program> crowd(const Experiment& experiment, Load load) {
  std::vector<Program> programs = services(experiment, load);
  const auto add = [&](const char* name, Shape shape, std::initializer_list<double> sizes,
                       uint32_t threads = 1) {
    for (const double size : sizes) {
      programs.push_back({.name = name,
                          .shape = shape,
                          .pages = shares(experiment, size),
                          .rate = shape == Shape::loop ? kCrowdRate / 8 : kCrowdRate,
                          .threads = threads});
    }
  };
  add("scan", Shape::scan, {75, 75, 6, 0.75});  // The first two are 100 GiB when the cache is 64 GiB.
  add("loop", Shape::loop, {0.8, 2, 3, 3, 6});
  add("idle", Shape::idle, {1.5, 1.5, 1.5, 1.5, 1.5, 1.5});
  add("hog", Shape::uniform, {24}, 16);
  return experiment.prepare(programs);
}

Trace run_crowd(const Experiment& experiment, const std::vector<Program>& programs, Duration duration) {
  const Trace trace =
      Experiment::follow(*experiment.start(programs), programs[0], experiment.settling + duration);
  if (!experiment.quota_log.empty()) {
    std::ofstream log(experiment.quota_log);
    trace.write_quotas(log, programs);
  }
  return trace.between(experiment.settling, experiment.settling + duration);
}

// What a reservation takes, with the free frames that eviction keeps on top of it.
uint64_t reserved_frames(const Program& program) { return program.reserve_frames * 33 / 32; }

std::vector<double> miss_ratios_when_split_equally(const Experiment& experiment,
                                                   std::vector<Program> programs) {
  uint64_t left = experiment.host.cache_frames;
  uint64_t unreserved = 0;
  for (const Program& program : programs) {
    left -= reserved_frames(program);
    unreserved += program.reserve_frames == 0 ? 1 : 0;
  }
  for (Program& program : programs)
    program.limit_frames = std::max(reserved_frames(program), left / unreserved);
  return experiment.miss_ratios_at_limits(programs);
}

bool is_worth_frames(const Program& program) {
  return program.shape != Shape::scan && program.shape != Shape::idle;
}

// For each program, its weighted log slowdown with 0, 1, 2... steps of frames. Programs that differ only in
// their seed are measured once.
std::vector<std::vector<double>> measure_costs(const Experiment& experiment,
                                               const std::vector<Program>& programs, uint64_t step,
                                               size_t steps) {
  const auto kind_of = [](const Program& p) { return std::tuple(p.shape, p.pages, p.hot); };
  std::map<decltype(kind_of(programs[0])), size_t> kind_index;
  std::vector<Program> kinds;
  for (const Program& program : programs) {
    if (is_worth_frames(program) && kind_index.emplace(kind_of(program), kinds.size()).second)
      kinds.push_back(program);
  }

  std::vector<std::vector<double>> costs(programs.size(), std::vector<double>(steps + 1, HUGE_VAL));
  for (size_t taken = 1; taken <= steps; ++taken) {
    for (Program& kind : kinds) kind.limit_frames = taken * step;
    const std::vector<double> ratios = experiment.miss_ratios_at_limits(kinds);
    for (size_t i = 0; i < programs.size(); ++i) {
      const Program& program = programs[i];
      if (taken * step < program.reserve_frames) continue;
      const double stall =
          is_worth_frames(program) ? stall_of(program, ratios[kind_index.at(kind_of(program))]) : 0;
      costs[i][taken] = (program.latency ? kLatencyWeight : 1) * std::log1p(stall);
    }
  }
  return costs;
}

// The steps for each program that make the total cost least, by dynamic programming.
std::vector<size_t> cheapest_split(const std::vector<std::vector<double>>& costs, size_t budget) {
  std::vector<double> least(budget + 1, 0);
  std::vector<std::vector<size_t>> choices;
  for (const std::vector<double>& cost : costs) {
    std::vector<double> next(budget + 1, HUGE_VAL);
    std::vector<size_t>& choice = choices.emplace_back(budget + 1);
    for (size_t total = 0; total <= budget; ++total) {
      for (size_t own = 0; own <= std::min(total, cost.size() - 1); ++own) {
        if (least[total - own] + cost[own] >= next[total]) continue;
        next[total] = least[total - own] + cost[own];
        choice[total] = own;
      }
    }
    least = next;
  }
  std::vector<size_t> split(costs.size());
  for (size_t i = costs.size(); i-- > 0; budget -= split[i]) split[i] = choices[i][budget];
  return split;
}

std::vector<double> miss_ratios_when_split_best(const Experiment& experiment, std::vector<Program> programs) {
  constexpr size_t kStepsPerShare = 6;
  const uint64_t step = experiment.host.cache_frames / kCrowd / kStepsPerShare;
  const auto split =
      cheapest_split(measure_costs(experiment, programs, step, 3 * kStepsPerShare), kCrowd * kStepsPerShare);
  for (size_t i = 0; i < programs.size(); ++i) programs[i].limit_frames = split[i] * step;
  return experiment.miss_ratios_at_limits(programs);
}

struct ServiceFigures {
  double slowdown = 1;  // The geometric mean.
  double stall = 0;     // The mean.
};

ServiceFigures service_figures(const std::vector<Program>& programs, const std::vector<double>& miss_ratios) {
  ServiceFigures figures;
  for (size_t i = 0; i < kCrowdServices; ++i) {
    const double stall = stall_of(programs[i], miss_ratios[i]);
    figures.slowdown *= std::pow(1 + stall, 1.0 / kCrowdServices);
    figures.stall += stall / kCrowdServices;
  }
  return figures;
}

// How much slower than under an equal split the unluckiest program is. Scans are meant to lose their frames.
Finding worst_against_equal(const std::vector<Program>& programs, const Trace& trace,
                            const std::vector<double>& equal) {
  Finding worst{.at_most = 1.05};
  for (size_t i = 0; i < programs.size(); ++i) {
    const double ratio =
        (1 + stall_of(programs[i], trace.miss_ratio(i))) / (1 + stall_of(programs[i], equal[i]));
    if (!is_worth_frames(programs[i]) || ratio <= worst.value) continue;
    worst.measure = "worst slowdown against an equal split (" + programs[i].name + ")";
    worst.value = ratio;
  }
  return worst;
}

Finding moved(const Experiment& experiment, const Trace& trace, std::optional<double> at_most) {
  return {"cache moved an epoch, %", 100 * trace.frames_moved() / experiment.frames(1), at_most};
}

double most_reversals(const Experiment& experiment, const Trace& trace) {
  return trace.most_reversals(experiment.host.cache_frames / kCrowd / 16);
}

}  // namespace

Findings steady_crowd(const Experiment& experiment) {
  const Trace trace = run_crowd(experiment, crowd(experiment, Load::steady), experiment.duration);
  return {moved(experiment, trace, 0.1),
          {"most reversals of one process", most_reversals(experiment, trace),
           std::ceil(to_seconds(experiment.duration) / 600)}};
}

Findings swinging_crowd(const Experiment& experiment) {
  const auto programs = crowd(experiment, Load::swinging);
  const Trace trace = run_crowd(experiment, programs, experiment.duration);
  return {moved(experiment, trace, std::nullopt),
          {"most reversals of one process a minute",
           most_reversals(experiment, trace) * 60 / to_seconds(experiment.duration), 2},
          worst_against_equal(programs, trace, miss_ratios_when_split_equally(experiment, programs))};
}

Findings crowd_against_static_splits(const Experiment& experiment) {
  const auto programs = crowd(experiment, Load::steady);
  const Trace trace = run_crowd(experiment, programs, experiment.settling / 2);
  std::vector<double> ratios;
  for (size_t i = 0; i < programs.size(); ++i) ratios.push_back(trace.miss_ratio(i));
  const std::vector<double> equal_ratios = miss_ratios_when_split_equally(experiment, programs);

  const ServiceFigures steered = service_figures(programs, ratios);
  const ServiceFigures equal = service_figures(programs, equal_ratios);
  const ServiceFigures best = service_figures(programs, miss_ratios_when_split_best(experiment, programs));
  return {{"services' slowdown", steered.slowdown},
          {"  against the best static split's", steered.slowdown / best.slowdown, 1.05},
          {"services' stall time against the best static split's", steered.stall / best.stall},
          {"services' stall time against an equal split's", steered.stall / equal.stall, 2.0 / 3},
          worst_against_equal(programs, trace, equal_ratios)};
}

}  // namespace farfence::bench
