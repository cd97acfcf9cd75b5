// Frames that a run gains are filled without waiting for its misses.
#include <gtest/gtest.h>

#include "base/dice.h"
#include "bench/quotas/experiment.h"
#include "sim_host.h"
#include "sim_process.h"

namespace farfence::cache_sim {
namespace {

using bench::Program;
using bench::Shape;

const bench::Experiment kWarmingHost{.make_testbed = make_sim_host, .host = {32768}, .seed = 1};

Program random_job(double share) {
  return {.name = "job", .shape = Shape::uniform, .pages = kWarmingHost.frames(share), .rate = 500'000};
}

TEST(Warming, GivesAJobItsPagesSoonAfterANeighbourHasEnded) {
  Program neighbour = random_job(0.8);
  neighbour.reserve_frames = neighbour.pages;
  const auto programs = kWarmingHost.prepare({neighbour, random_job(0.8)});
  const auto testbed = kWarmingHost.start(programs);
  testbed->run_for(1s);
  testbed->end(programs[0].name);
  testbed->run_for(10s + 500ms);  // Its reservation is held for ten seconds.
  EXPECT_LT(bench::Trace(*testbed, 100ms, 100ms).miss_ratio(0), 0.005);
}

TEST(Warming, BeginsWithThePagesThatWereMissed) {
  constexpr Page kPages = 16384;
  constexpr Page kStride = 8;
  const auto cache = host::Cache::create({.bytes = 128 << 20});
  Instant now{1h};
  const auto terms = [](uint64_t bytes) {
    return channel::RunSpec{.reserve_bytes = bytes, .limit_bytes = bytes};
  };
  const auto run = (*cache)->open_run(terms(4 << 20), {}, now);
  SimProcess process(**run, kPages, now);
  for (Page page = 0; page < kPages; ++page) now += process.touch(page, now);
  Dice dice(1);
  for (int i = 0; i < 20'000; ++i) now += process.touch(dice.below(kPages / kStride) * kStride, now);

  ASSERT_TRUE((*run)->change(terms(12 << 20), now));
  EXPECT_FALSE((*run)->explain().at("warm"));
  for (int i = 0; i < 100; ++i, now += 10ms) {
    (*cache)->tick(now);
    process.tend(now);
  }
  EXPECT_TRUE((*run)->explain().at("warm"));
  EXPECT_NEAR(process.held(), 12.0 * (1 << 20) / kPageBytes, 128);
  int resident = 0;
  for (Page page = 0; page < kPages; page += kStride) resident += process.is_resident(page) ? 1 : 0;
  EXPECT_GT(resident, kPages / kStride * 95 / 100);
}

}  // namespace
}  // namespace farfence::cache_sim
