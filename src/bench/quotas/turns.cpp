// Cases with jobs that have a fixed amount of work.
#include "bench/quotas/experiment.h"

namespace farfence::bench {
namespace {

constexpr double kTurnTakersRate = 2'000'000;
constexpr Duration kLook = 100ms;
constexpr double kTarget = 1.3;
constexpr double kPatience = 4;  // Times the jobs' time in sequence.

// From when their memory is filled. Each has as much work as it would do in `duration` without a miss.
double seconds_to_finish(const Experiment& experiment, std::vector<Program> jobs, double at_most) {
  const auto testbed = experiment.start(jobs);
  double seconds = 0;
  while (!jobs.empty() && seconds < at_most) {
    testbed->run_for(kLook);
    seconds += to_seconds(kLook);
    const std::vector<Progress> progress = testbed->progress();
    for (size_t i = jobs.size(); i-- > 0;) {
      if (static_cast<double>(progress[i].touches) < jobs[i].rate * to_seconds(experiment.duration)) continue;
      testbed->end(jobs[i].name);
      jobs.erase(jobs.begin() + static_cast<ptrdiff_t>(i));
    }
  }
  return seconds;
}

Finding against_sequence(const Experiment& experiment, const std::string& label, std::vector<Program> jobs) {
  jobs = experiment.prepare(std::move(jobs));
  double in_sequence = 0;
  for (const Program& job : jobs) in_sequence += seconds_to_finish(experiment, {job}, HUGE_VAL);
  return {label + ": time against a sequence",
          seconds_to_finish(experiment, jobs, kPatience * in_sequence) / in_sequence, kTarget};
}

}  // namespace

Findings jobs_that_thrash_together(const Experiment& experiment) {
  const auto job = [&](Shape shape, double share) {
    return Program{.name = "job", .shape = shape, .pages = experiment.frames(share), .rate = kTurnTakersRate};
  };
  const auto random = [&](double share) { return job(Shape::uniform, share); };
  const Program loop = job(Shape::loop, 0.75);
  Program skewed = job(Shape::zipf, 0.9);
  skewed.exponent = 0.6;
  return {
      against_sequence(experiment, "two at random over 0.8", {random(0.8), random(0.8)}),
      against_sequence(experiment, "two loops over 0.75", {loop, loop}),
      against_sequence(experiment, "Zipf over 0.9, random over 0.7", {skewed, random(0.7)}),
      against_sequence(experiment, "four of 0.4 to 0.85", {random(0.85), random(0.4), loop, random(0.5)})};
}

}  // namespace farfence::bench
