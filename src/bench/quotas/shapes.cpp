// Cases with one service of the latency class, which has no reservation, and a few batch jobs.
#include <fmt/core.h>

#include <array>

#include "base/dice.h"
#include "bench/quotas/experiment.h"

namespace farfence::bench {
namespace {

constexpr double kShapedServiceRate = 40'000;
constexpr double kJobRate = 400'000;
constexpr double kMostMissPercent = 5;  // Percent, in any second.
constexpr double kDeadBand = 1.0 / 64;
constexpr int kShuffledScenes = 8;

enum class Arrival : uint8_t { service_first, jobs_first, jobs_first_and_stopped };

struct Scene {
  std::string label;
  Program service;
  std::vector<Program> jobs;
  Arrival order{};
};

Program service_of(uint32_t pages) {
  return {.name = "service",
          .shape = Shape::uniform,
          .pages = pages,
          .rate = kShapedServiceRate,
          .latency = true};
}

Program job_of(Shape shape, uint32_t pages, uint32_t columns = 1) {
  return {.name = "job", .shape = shape, .pages = pages, .rate = kJobRate, .columns = columns};
}

struct Outcome {
  Trace trace;
  size_t service = 0;  // Its place in the trace.
  size_t first_job = 0;
};

// A service that comes first is watched from the start of the jobs, and one that comes last after settling.
Outcome play(const Experiment& experiment, Scene scene) {
  scene.jobs.push_back(scene.service);
  std::vector<Program> jobs = experiment.prepare(scene.jobs);
  const std::vector<Program> service{jobs.back()};
  jobs.pop_back();

  const bool service_first = scene.order == Arrival::service_first;
  const auto testbed = service_first ? experiment.start(service, jobs) : experiment.start(jobs, service);
  testbed->run_for(5s);
  if (scene.order == Arrival::jobs_first_and_stopped) {
    for (const Program& job : jobs) testbed->stop(job.name);
  }
  testbed->start(service_first ? jobs : service);
  if (!service_first) testbed->run_for(experiment.settling);
  return {Trace(*testbed, experiment.duration, 1s), service_first ? 0 : jobs.size(), service_first ? 1U : 0U};
}

Findings judge_services(const Experiment& experiment, const std::vector<Scene>& scenes) {
  Findings findings;
  unsigned reversals = 0;
  for (const Scene& scene : scenes) {
    const Outcome outcome = play(experiment, scene);
    double worst = 0;
    for (Duration second{}; second + 1s <= experiment.duration; second += 1s)
      worst = std::max(worst, outcome.trace.between(second, second + 1s).miss_ratio(outcome.service));
    findings.push_back({scene.label + ": worst second's misses, %", 100 * worst, kMostMissPercent});
    reversals = std::max(reversals, outcome.trace.most_reversals(experiment.frames(kDeadBand)));
  }
  findings.push_back({"most reversals of one quota", static_cast<double>(reversals)});
  return findings;
}

// The service fits the cache, and each job is larger than the cache.
Scene draw_scene(const Experiment& experiment, Dice& dice) {
  const auto between = [&](double least, double most) { return std::lerp(least, most, dice.fraction()); };
  const auto workers = static_cast<uint32_t>(dice.chance(0.5) ? 1 + dice.below(4) : 0);
  const double share = between(0.2, 0.7);
  Scene scene{.service = service_of(experiment.frames(share / (1 + workers))),
              .order = dice.chance(0.5) ? Arrival::service_first : Arrival::jobs_first};
  scene.service.workers = workers;
  scene.service.rate *= between(0.5, 4);
  scene.service.buffer_pages = dice.chance(0.5) ? 16U << dice.below(6) : 0;
  scene.label =
      fmt::format("{:.0f}% in {}, buffers of {}, {}", 100 * share, 1 + workers, scene.service.buffer_pages,
                  scene.order == Arrival::service_first ? "before" : "after");

  constexpr std::array<std::pair<Shape, const char*>, 4> kJobs{{{Shape::scan, "scan"},
                                                                {Shape::columns, "columns"},
                                                                {Shape::loop, "loop"},
                                                                {Shape::uniform, "random"}}};
  for (uint64_t left = 1 + dice.below(3); left > 0; --left) {
    const auto [shape, name] = kJobs.at(dice.below(kJobs.size()));
    const uint32_t pages = experiment.frames(between(1.2, 3));
    scene.jobs.push_back(job_of(shape, pages, 2 + dice.below(200)));
    scene.label += fmt::format(" {}", name);
  }
  return scene;
}

// Also draws how the service reads, whether it has a small reservation, and up to eight jobs with threads,
// workers or buffers. Those that sweep in order may be of any size.
Scene draw_wider_scene(const Experiment& experiment, Dice& dice) {
  Scene scene = draw_scene(experiment, dice);
  constexpr std::array<std::pair<Shape, const char*>, 5> kServices{{{Shape::uniform, "random"},
                                                                    {Shape::zipf, "Zipf"},
                                                                    {Shape::graph, "graph"},
                                                                    {Shape::loop, "loop"},
                                                                    {Shape::zipf_and_scan, "sweeping"}}};
  const auto [shape, name] = kServices.at(dice.below(kServices.size()));
  Program& service = scene.service;
  service.shape = shape;
  service.hot = service.pages / 2;
  service.rate = kShapedServiceRate * std::exp2(4 * dice.fraction() - 2);
  if (service.workers == 0 && dice.chance(0.5)) service.reserve_frames = service.pages / 4;

  for (uint64_t more = dice.below(6); more > 0; --more) {
    scene.jobs.push_back(dice.chance(0.5) ? draw_scene(experiment, dice).jobs.front()
                                          : job_of(Shape::scan, experiment.frames(0.05 + dice.fraction())));
  }
  for (Program& job : scene.jobs) {
    if (job.shape == Shape::uniform) job.threads = 1U << dice.below(4);
    if (dice.chance(0.2)) job.workers = 2;
    if (dice.chance(0.2)) job.buffer_pages = 256;
  }
  scene.label = fmt::format("{}{} {} +{}", service.reserve_frames > 0 ? "reserved " : "", name, scene.label,
                            scene.jobs.size());
  return scene;
}

}  // namespace

Findings services_of_common_shapes(const Experiment& experiment) {
  const Program small = service_of(experiment.frames(0.16));
  Program forking = small;
  forking.workers = 3;
  const auto with_buffers = [&](uint32_t pages) {
    Program service = small;
    service.buffer_pages = pages;
    return service;
  };
  const Program scan = job_of(Shape::scan, experiment.frames(1));
  const Program wide = job_of(Shape::columns, experiment.frames(1.56), 48);
  const Program random = job_of(Shape::uniform, experiment.frames(1.25));
  return judge_services(
      experiment,
      {{"forked workers", forking, {scan, scan}},
       {"48 columns", service_of(experiment.frames(0.7)), {wide, wide, wide}},
       {"buffers of 256 KiB", with_buffers(64), {random}},
       {"buffers of 4 MiB", with_buffers(1024), {random}},
       {"a stopped job", service_of(experiment.frames(0.4)), {random}, Arrival::jobs_first_and_stopped}});
}

Findings services_of_shuffled_shapes(const Experiment& experiment) {
  Dice dice(experiment.seed);
  std::vector<Scene> scenes(kShuffledScenes);
  std::ranges::generate(scenes, [&] { return draw_scene(experiment, dice); });
  return judge_services(experiment, scenes);
}

Findings services_among_many_jobs(const Experiment& experiment) {
  Dice dice(experiment.seed);
  std::vector<Scene> scenes(kShuffledScenes);
  std::ranges::generate(scenes, [&] { return draw_wider_scene(experiment, dice); });
  return judge_services(experiment, scenes);
}

Findings jobs_that_gain(const Experiment& experiment) {
  const Program fitting = service_of(experiment.frames(0.7));
  Program greedy = service_of(experiment.frames(2));
  greedy.rate = kJobRate;
  Program mostly_cold = service_of(experiment.frames(0.8));
  mostly_cold.shape = Shape::hot_set;
  mostly_cold.hot = experiment.frames(0.1);
  const auto job = [&](Shape shape, double share) {
    return std::vector{job_of(shape, experiment.frames(share))};
  };
  Program slow = job_of(Shape::uniform, experiment.frames(0.4));
  slow.rate = kShapedServiceRate / 2;
  const std::vector<Scene> scenes{
      {"random over 0.4, service of 0.7", fitting, job(Shape::uniform, 0.4)},
      {"random over 0.8, service of 0.7", fitting, job(Shape::uniform, 0.8)},
      {"random over 1.5, service of 0.7", fitting, job(Shape::uniform, 1.5)},
      {"Zipf over 2, service of 0.7", fitting, job(Shape::zipf, 2)},
      {"random over 0.4, service of 2", greedy, job(Shape::uniform, 0.4)},
      {"slow, over 0.4, service of 2", greedy, {slow}},
      {"random over 1.5, service of 2", greedy, job(Shape::uniform, 1.5)},
      {"Zipf over 2, service of 2", greedy, job(Shape::zipf, 2)},
      {"loop over 0.75, service mostly cold", mostly_cold, job(Shape::loop, 0.75)}};
  Findings findings;
  for (const Scene& scene : scenes) {
    const Outcome outcome = play(experiment, scene);
    const Trace settled = outcome.trace.between(experiment.duration / 2, experiment.duration);
    findings.push_back({scene.label + ": job's misses, %", 100 * settled.miss_ratio(outcome.first_job)});
    findings.push_back({"  the service's misses, %", 100 * settled.miss_ratio(outcome.service)});
    findings.push_back(
        {"  reversals", static_cast<double>(settled.most_reversals(experiment.frames(kDeadBand)))});
  }
  return findings;
}

}  // namespace farfence::bench
