// The cases of `farfence bench quotas`, small and simulated, and the controller's other duties.
#include <gtest/gtest.h>

#include "bench/quotas/experiment.h"
#include "sim_host.h"

namespace farfence::cache_sim {
namespace {

using bench::Finding;
using bench::Program;
using bench::Shape;

const bench::Experiment kSmall{
    .make_testbed = make_sim_host, .host = {65536}, .seed = 1, .pace = 0.5, .settling = 20s, .duration = 60s};

void expect_met(const bench::Findings& findings) {
  for (const Finding& finding : findings)
    EXPECT_TRUE(finding.met()) << finding.measure << " is " << finding.value;
}

TEST(Controller, GivesScansFramesToGraphServices) { expect_met(graphs_beside_scans(kSmall)); }
TEST(Controller, IsNotWonOverByAHog) { expect_met(graphs_beside_hog(kSmall)); }
TEST(Controller, SettlesTwinLoops) { expect_met(twin_loops(kSmall)); }
TEST(Controller, HoldsASteadyCrowdStill) { expect_met(steady_crowd(kSmall)); }
TEST(Controller, DoesNotChaseSwings) { expect_met(swinging_crowd(kSmall)); }
TEST(Gauge, PredictsRunsAtOtherQuotas) { expect_met(curve_errors(kSmall)); }
TEST(Replacement, KeepsUpWithLru) { expect_met(replacement_against_lru(kSmall)); }

// A cache of 128 MiB, on which a scan's window and a buffer count for much.
const bench::Experiment kTiny{
    .make_testbed = make_sim_host, .host = {32768}, .seed = 1, .pace = 0.5, .settling = 20s, .duration = 40s};

TEST(Controller, KeepsThePagesOfServicesOfCommonShapes) { expect_met(services_of_common_shapes(kTiny)); }
TEST(Controller, KeepsThePagesOfServicesOfShuffledShapes) { expect_met(services_of_shuffled_shapes(kTiny)); }

TEST(Controller, KeepsThePagesOfServicesAmongManyJobs) {
  bench::Experiment brief = kTiny;
  brief.seed = 2;
  brief.duration = 10s;
  expect_met(services_among_many_jobs(brief));
}

TEST(Controller, FollowsAHotSetThatMoves) {
  bench::Experiment brief = kSmall;
  brief.pace = 1.5;
  brief.settling = 2s;
  brief.duration = 12s;
  expect_met(time_to_settle(brief));
}

TEST(Controller, OscillatesWithoutDamping) {
  bench::Experiment undamped = kSmall;
  undamped.host.damping = false;
  undamped.duration = 20s;
  for (const Finding& finding : steady_crowd(undamped)) EXPECT_FALSE(finding.met()) << finding.measure;
}

// The first program's quota as a share of the cache, some time after the second has joined it.
double share_left(const Program& first, const Program& second, Duration time) {
  const auto programs = kSmall.prepare({first, second});
  const auto testbed = kSmall.start({programs[0]});
  testbed->run_for(3s);
  testbed->start({programs[1]});
  testbed->run_for(time);
  return static_cast<double>(testbed->progress()[0].quota) / kSmall.frames(1);
}

Program program(Shape shape, double share) {
  return {.shape = shape, .pages = kSmall.frames(share), .rate = 200'000, .hot = kSmall.frames(share)};
}

TEST(Controller, RecognisesAScanThatFits) {
  EXPECT_LT(share_left(program(Shape::scan, 0.25), program(Shape::zipf, 4), 15s), 0.03);
}
TEST(Controller, TakesAnIdleProcessesFrames) {
  EXPECT_LT(share_left(program(Shape::idle, 0.75), program(Shape::zipf, 4), 30s), 0.03);
}
TEST(Controller, NeverGivesAnIdleProcessesFramesToAScan) {
  EXPECT_GT(share_left(program(Shape::idle, 0.75), program(Shape::scan, 4), 120s), 0.74);
}
TEST(Controller, KeepsAScanFromAServiceThatFits) {
  EXPECT_GT(share_left(program(Shape::uniform, 0.75), program(Shape::scan, 4), 30s), 0.75);
}
TEST(Controller, SparesAServiceFromAScansFirstPass) {
  const auto programs = kSmall.prepare({program(Shape::uniform, 0.75), program(Shape::scan, 4)});
  const auto testbed = kSmall.start({programs[0]});
  testbed->run_for(3s);
  testbed->start({programs[1]});
  testbed->run_for(3s);
  EXPECT_LT(testbed->progress()[0].fetched, 1500);  // Probes and one trial.
}
TEST(Controller, KeepsAHogFromAServiceThatFits) {
  EXPECT_GT(share_left(program(Shape::uniform, 0.75), program(Shape::uniform, 8), 30s), 0.74);
}

Program service(Shape shape, double share) {
  Program service = program(shape, share);
  service.latency = true;
  return service;
}

TEST(Controller, GivesAJobThatGainsItsShareOfAServicesFrames) {
  Program slow = program(Shape::uniform, 0.4);
  slow.rate = 20'000;
  EXPECT_LT(share_left(service(Shape::uniform, 2), slow, 30s), 0.62);
}
TEST(Controller, KeepsThePagesOfAServiceThatHasLittleWork) {
  Program quiet = service(Shape::uniform, 0.7);
  quiet.rate = 1000;
  EXPECT_GT(share_left(quiet, program(Shape::uniform, 3), 60s), 0.69);
}
TEST(Controller, KeepsThePagesOfAServiceThatIsTooQuietForProbes) {
  Program quiet = service(Shape::uniform, 0.7);
  quiet.rate = 10;
  Program job = program(Shape::uniform, 3);
  job.rate = 10'000;
  EXPECT_GT(share_left(quiet, job, 5min), 0.69);
}
TEST(Controller, TakesAnIdleServicesFrames) {
  EXPECT_LT(share_left(service(Shape::idle, 0.75), program(Shape::zipf, 4), 40s), 0.03);
}

}  // namespace
}  // namespace farfence::cache_sim
