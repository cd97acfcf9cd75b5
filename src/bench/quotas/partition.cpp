// Cases about one partition at a fixed quota, which is a 32nd of the cache.
#include <fmt/core.h>

#include <list>

#include "bench/quotas/experiment.h"

namespace farfence::bench {
namespace {

constexpr double kRate = 100'000;

uint32_t quotas(const Experiment& experiment, double count) { return experiment.frames(count / 32); }

std::vector<Program> at_one_quota(const Experiment& experiment, std::vector<Program> programs) {
  for (Program& program : programs) {
    program.rate = kRate;
    program.limit_frames = quotas(experiment, 1);
  }
  return experiment.prepare(programs);
}

double miss_ratio_under_lru(const Program& program) {
  std::list<Page> recent;
  std::vector<std::list<Page>::iterator> places(program.pages, recent.end());
  const Pattern pattern = make_pattern(program, 0);
  const uint64_t warm_up = 50 * program.limit_frames;
  uint64_t misses = 0;
  for (uint64_t touch = 0; touch < 4 * warm_up; ++touch) {
    const Page page = pattern({});
    if (places[page] != recent.end()) {
      recent.splice(recent.begin(), recent, places[page]);
      continue;
    }
    misses += touch >= warm_up ? 1 : 0;
    places[page] = recent.insert(recent.begin(), page);
    if (recent.size() <= program.limit_frames) continue;
    places[recent.back()] = recent.end();
    recent.pop_back();
  }
  return static_cast<double>(misses) / static_cast<double>(3 * warm_up);
}

double predicted_misses_per_second(const nlohmann::json& curve, uint64_t frames) {
  const auto bytes = static_cast<double>(frames * kPageBytes);
  const auto right = std::find_if(curve.begin() + 1, curve.end() - 1,
                                  [&](const auto& point) { return point.at("bytes") >= bytes; });
  const nlohmann::json& left = right[-1];
  const double from = left.at("bytes");
  return std::lerp(left.at("estimated_misses_per_second").get<double>(),
                   right->at("estimated_misses_per_second").get<double>(),
                   (bytes - from) / (right->at("bytes").get<double>() - from));
}

}  // namespace

Findings replacement_against_lru(const Experiment& experiment) {
  const auto size = [&](double count) { return quotas(experiment, count); };
  const auto programs = at_one_quota(
      experiment,
      {
          {.name = "Zipf 0.8", .shape = Shape::zipf, .pages = size(10), .exponent = 0.8},
          {.name = "Zipf 0.99", .shape = Shape::zipf, .pages = size(10)},
          {.name = "Zipf 1.1", .shape = Shape::zipf, .pages = size(10), .exponent = 1.1},
          {.name = "graph", .shape = Shape::graph, .pages = size(4)},
          {.name = "hot set", .shape = Shape::hot_set, .pages = size(10), .hot = size(0.7)},
          {.name = "Zipf and scan", .shape = Shape::zipf_and_scan, .pages = size(30), .hot = size(10)},
          {.name = "drifting", .shape = Shape::drifting, .pages = size(20), .hot = size(0.7)},
          {.name = "jumping", .shape = Shape::jumping, .pages = size(20), .hot = size(0.7)},
          {.name = "scattered loop 1.1", .shape = Shape::loop, .pages = size(1.1)},
          {.name = "scattered loop 2", .shape = Shape::loop, .pages = size(2)},
          {.name = "ordered loop 1.1", .shape = Shape::scan, .pages = size(1.1)},
          {.name = "ordered loop 2", .shape = Shape::scan, .pages = size(2)},
      });
  const std::vector<double> ratios = experiment.miss_ratios_at_limits(programs);
  Findings findings;
  for (size_t i = 0; i < programs.size(); ++i) {
    const Program& program = programs[i];
    const double lru = 100 * miss_ratio_under_lru(program);
    std::optional<double> bound = 1.15 * lru;
    if (program.shape == Shape::zipf) bound = lru;
    if (program.shape == Shape::drifting || program.shape == Shape::jumping) bound.reset();  // Not steady.
    if (program.shape == Shape::loop || program.shape == Shape::scan) {
      bound = 100 * (1 - 0.75 * static_cast<double>(program.limit_frames) / program.pages);  // No cliff.
    }
    findings.push_back(
        {fmt::format("{}: misses, % (LRU {:.2f})", program.name, lru), 100 * ratios[i], bound});
  }
  return findings;
}

Findings curve_errors(const Experiment& experiment) {
  const auto size = [&](double count) { return quotas(experiment, count); };
  auto programs = at_one_quota(
      experiment, {
                      {.name = "Zipf 0.8", .shape = Shape::zipf, .pages = size(10), .exponent = 0.8},
                      {.name = "Zipf 1.1", .shape = Shape::zipf, .pages = size(10), .exponent = 1.1},
                      {.name = "graph", .shape = Shape::graph, .pages = size(4)},
                      {.name = "hot set 0.7", .shape = Shape::hot_set, .pages = size(10), .hot = size(0.7)},
                      {.name = "hot set 2", .shape = Shape::hot_set, .pages = size(10), .hot = size(2)},
                      {.name = "uniform 3", .shape = Shape::uniform, .pages = size(3)},
                      {.name = "scattered loop 1.5", .shape = Shape::loop, .pages = size(1.5)},
                  });

  // An idle neighbour fills the rest of the cache, so that frames are contested as on a busy host.
  auto testbed =
      experiment.start({{.name = "idle", .shape = Shape::idle, .pages = experiment.frames(1)}}, programs);
  testbed->start(programs);
  testbed->run_for(experiment.settling);
  const std::vector<Progress> before = testbed->progress();
  testbed->run_for(5s);
  const std::vector<Progress> after = testbed->progress();
  std::vector<nlohmann::json> curves;
  for (const Program& program : programs) curves.push_back(testbed->explain(program.name).at("curve"));
  testbed.reset();

  constexpr std::array kMultiples = {0.25, 0.5, 0.75, 1.5, 2.0, 4.0};
  std::vector<std::array<double, 2>> errors(programs.size());
  for (const double multiple : kMultiples) {
    for (Program& program : programs) program.limit_frames = size(multiple);
    const std::vector<double> truth = experiment.miss_ratios_at_limits(programs);
    for (size_t i = 0; i < programs.size(); ++i) {
      const double touch_rate = static_cast<double>(after[i + 1].touches - before[i + 1].touches) / 5;
      const double predicted = predicted_misses_per_second(curves[i], size(multiple)) / touch_rate;
      errors[i][multiple > 1 ? 1 : 0] += 100 * std::abs(predicted - truth[i]) / (kMultiples.size() / 2.0);
    }
  }

  Findings findings;
  double mean = 0;
  for (size_t i = 0; i < programs.size(); ++i) {
    findings.push_back({programs[i].name + ": error below the quota, points", errors[i][0]});
    findings.push_back({programs[i].name + ": error above the quota, points", errors[i][1]});
    mean += (errors[i][0] + errors[i][1]) / 2 / static_cast<double>(programs.size());
  }
  findings.push_back({"mean error, points", mean, 3});
  return findings;
}

}  // namespace farfence::bench
