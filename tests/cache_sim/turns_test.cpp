// Jobs that do not fit the cache together.
#include "host/cache/control/turns.h"

#include <gtest/gtest.h>

#include "bench/quotas/experiment.h"
#include "host/cache/control/controller.h"
#include "sim_host.h"

namespace farfence::cache_sim {
namespace {

using bench::Program;
using bench::Shape;
using bench::Trace;

const bench::Experiment kHost{
    .make_testbed = make_sim_host, .host = {32768}, .seed = 1, .pace = 0.1, .duration = 30s};

Program job(double share) {
  return {.name = "job", .shape = Shape::uniform, .pages = kHost.frames(share), .rate = 2'000'000};
}

bool takes_turns(const bench::Testbed& testbed, const Program& program) {
  return testbed.explain(program.name).contains("jobs_ahead");
}

bool ever_take_turns(const Program& twin) {
  const auto programs = kHost.prepare({twin, twin});
  const auto testbed = kHost.start(programs);
  testbed->run_for(10s);
  for (int second = 0; second < 20 && !takes_turns(*testbed, programs[0]); ++second) testbed->run_for(1s);
  return takes_turns(*testbed, programs[0]);
}

TEST(Turns, FinishJobsNearlyAsSoonAsASequence) {
  for (const bench::Finding& finding : jobs_that_thrash_together(kHost))
    EXPECT_TRUE(finding.met()) << finding.measure << " is " << finding.value;
}

TEST(Turns, ComeToEachOfThreeJobsThatNeverEnd) {
  const Trace trace(*kHost.start(kHost.prepare({job(0.8), job(0.8), job(0.8)})), 180s, 1s);
  for (size_t i = 0; i < trace.programs(); ++i) {
    int good_seconds = 0;
    for (Duration time{}; time < 180s; time += 1s)
      good_seconds += trace.between(time, time + 1s).miss_ratio(i) < 0.01 ? 1 : 0;
    EXPECT_GE(good_seconds, 45) << "job " << i;
  }
}

TEST(Turns, DoNotLetTheNextInLineFollowEveryChangeOfThePool) {
  host::Tenant first{.limit = 1000, .stall_now = 1, .turn = host::Turn{.place = 0, .need = 600}};
  host::Tenant next = first;
  next.turn->place = 1;
  const auto left_of = [&](uint64_t frames, Duration time) {
    host::arrange_turns(std::array{&first, &next}, frames, Instant(time));
    return next.turn->frames;
  };
  EXPECT_EQ(left_of(1000, 1s), 400);
  EXPECT_EQ(left_of(900, 2s), 300);
  EXPECT_EQ(left_of(1000, 3s), 300);
  EXPECT_EQ(left_of(1200, 4s), 600);
  EXPECT_EQ(left_of(900, 5s), 300);
  EXPECT_EQ(left_of(1000, 61s), 600);
}

TEST(Turns, DoNotLetAQuotaFollowAPoolThatKeepsSwinging) {
  host::Controller controller(1000, {});
  host::Tenant first{
      .limit = 1000, .stall_now = 1, .epochs = 100, .turn = host::Turn{.place = 0, .need = 600}};
  host::Tenant next = first;
  next.turn->place = 1;
  int falls = 0;
  for (Duration time = 1h; time < 1h + 55s; time += 1s) {
    const uint64_t before = next.quota;
    controller.step(std::array{&first, &next}, time % 2s == 0s ? 1200 : 900, Instant(time));
    falls += next.quota < before ? 1 : 0;
  }
  EXPECT_EQ(falls, 2);
}

TEST(Turns, BeginWithinASecond) {
  const auto programs = kHost.prepare({job(0.8), job(0.8)});
  const auto testbed = kHost.start(programs);
  testbed->run_for(900ms);
  EXPECT_TRUE(takes_turns(*testbed, programs[0]));
}

TEST(Turns, AreTakenByScansThatFitOnlyOneAtATime) {
  const Program scan{.name = "scan", .shape = Shape::scan, .pages = kHost.frames(0.6), .rate = 2'000'000};
  const auto testbed = kHost.start(kHost.prepare({scan, scan, scan}));
  testbed->run_for(5s);
  EXPECT_LT(Trace(*testbed, 5s, 1s).miss_ratio(0), 0.01);
}

TEST(Turns, AreNotForJobsThatWouldNotFitAlone) { EXPECT_FALSE(ever_take_turns(job(3))); }

TEST(Turns, AreNotForJobsWhoseManyThreadsEachWaitALittle) {
  Program wide = job(0.8);
  EXPECT_TRUE(ever_take_turns(wide));
  wide.threads = 64;
  EXPECT_FALSE(ever_take_turns(wide));
}

TEST(Turns, EndWhenAServiceNeedsTheFrames) {
  Program service = job(0.3);
  service.latency = true;
  const auto programs = kHost.prepare({job(0.95), job(0.95), service, service});
  const auto testbed = kHost.start({programs[0], programs[1]});
  testbed->run_for(10s);
  ASSERT_TRUE(takes_turns(*testbed, programs[0]));
  testbed->start({programs[2], programs[3]});
  testbed->run_for(10s);
  const Trace trace(*testbed, 20s, 1s);
  EXPECT_LT(std::max(trace.miss_ratio(2), trace.miss_ratio(3)), 0.005);
  EXPECT_FALSE(takes_turns(*testbed, programs[0]));
}

}  // namespace
}  // namespace farfence::cache_sim
