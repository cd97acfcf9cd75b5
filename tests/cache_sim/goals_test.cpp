// Services that state a slowdown.
#include <gtest/gtest.h>

#include "bench/quotas/experiment.h"
#include "host/cache/control/goal.h"
#include "sim_host.h"

namespace farfence::cache_sim {
namespace {

using bench::Program;
using bench::Shape;
using bench::Trace;

const bench::Experiment kGoalsHost{
    .make_testbed = make_sim_host, .host = {32768}, .seed = 1, .duration = 400s};

Program service_of(Shape shape, double share) {
  return {.name = "service",
          .shape = shape,
          .pages = kGoalsHost.frames(share),
          .rate = 50'000,
          .slowdown = 1.05,
          .latency = true};
}

double share_of(const Trace& trace, size_t program) {
  return static_cast<double>(trace.last(program).quota) / kGoalsHost.frames(1);
}

TEST(Goals, HoldInNineteenWindowsOfTwenty) {
  for (const bench::Finding& finding : services_with_goals(kGoalsHost))
    EXPECT_TRUE(finding.met()) << finding.measure << " is " << finding.value;
}

TEST(Goals, TakeAboutTheLeastCacheThatMeetsThem) {
  const auto programs = kGoalsHost.prepare({service_of(Shape::graph, 0.8)});
  const auto testbed = kGoalsHost.start(programs);
  testbed->run_for(200s);
  const Trace trace(*testbed, 60s, 1s);
  EXPECT_LT(trace.slowdown(0, programs[0]), 1.05);
  EXPECT_LE(trace.most_reversals(trace.last(0).quota / 20), 1);

  Program smaller = programs[0];
  smaller.slowdown = 0;
  smaller.limit_frames = trace.last(0).quota * 2 / 3;
  bench::Experiment patient = kGoalsHost;
  patient.settling = 60s;
  EXPECT_GT(stall_of(smaller, patient.miss_ratios_at_limits({smaller})[0]), 0.05);
}

TEST(Goals, AreBoundedByAReservationAndALimit) {
  Program reserved = service_of(Shape::graph, 0.4);
  reserved.reserve_frames = kGoalsHost.frames(0.35);
  Program limited = service_of(Shape::uniform, 0.4);
  limited.limit_frames = kGoalsHost.frames(0.3);
  const auto programs = kGoalsHost.prepare({reserved, limited});
  const auto testbed = kGoalsHost.start(programs);
  const Trace trace(*testbed, 100s, 1s);
  EXPECT_NEAR(share_of(trace, 0), 0.36, 0.01);
  EXPECT_NEAR(share_of(trace, 1), 0.3, 0.01);
  EXPECT_FALSE(testbed->explain(programs[0].name).at("goal").contains("lacking_bytes"));
  const double lacking = testbed->explain(programs[1].name).at("goal").at("lacking_bytes");
  EXPECT_NEAR(lacking / kPageBytes / kGoalsHost.frames(1), 0.1, 0.03);
}

TEST(Goals, GoBeforeTheSharesOfJobsButNotOfOtherServices) {
  const Program job{.name = "job", .shape = Shape::uniform, .pages = kGoalsHost.frames(0.3), .rate = 200'000};
  Program plain = service_of(Shape::uniform, 0.3);
  plain.slowdown = 0;
  const auto programs = kGoalsHost.prepare({job, plain, service_of(Shape::uniform, 0.9)});
  const Trace trace(*kGoalsHost.start(programs), 60s, 1s);
  EXPECT_LT(share_of(trace, 0), 0.05);
  EXPECT_LT(trace.between(50s, 60s).miss_ratio(1), 0.005);
  EXPECT_GT(share_of(trace, 2), 0.6);
}

// It reads all its pages once a minute, as a collector might.
TEST(Goals, LearnToKeepPagesForABurst) {
  host::Goal goal;
  goal.aim_at(1.05);
  constexpr uint64_t kPages = 100'000;
  uint64_t frames = kPages;
  int missed = 0;
  for (Duration time = host::Goal::kStep; time <= 2h; time += host::Goal::kStep) {
    const uint64_t room = std::min(goal.frames().value_or(kPages), kPages);
    const uint64_t misses = time % 1min < 5s ? std::min<uint64_t>(kPages - frames, 1000) : 0;
    frames = std::min(frames + misses, room);
    const double missing = static_cast<double>(misses) * 50e-6;
    goal.follow({.length = host::Goal::kStep,
                 .times = {to_seconds(host::Goal::kStep) - missing, missing, 0, static_cast<double>(misses)},
                 .usual_seconds_per_miss = 50e-6,
                 .frames = frames,
                 .held = frames,
                 .written = kPages});
    if (time > 20min && time % host::Goal::kWindow == 0s) missed += goal.window()->slowdown() > 1.05 ? 1 : 0;
  }
  EXPECT_LE(missed, 600 / 20);
}

}  // namespace
}  // namespace farfence::cache_sim
