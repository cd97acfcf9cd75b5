// How often quotas change direction on a crowded host.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/dice.h"
#include "host/cache/control/controller.h"
#include "sim_host.h"

namespace farfence::cache_sim {
namespace {

constexpr uint64_t kFrames = 262144;
constexpr size_t kRuns = 48;

struct WatchedRun {
  host::Tenant tenant{.least = 384, .limit = kFrames, .usable = kFrames};
  double hot_frames = 0;
  double stall = 0;
  uint64_t last_quota = 0;
  int direction = 0;
  int reversals = 0;

  void count_reversal() {
    const uint64_t before = std::exchange(last_quota, tenant.quota);
    if (before == tenant.quota) return;
    const int moved = tenant.quota > before ? 1 : -1;
    if (std::exchange(direction, moved) == -moved) ++reversals;
  }
};

// The controller alone, on a host where the time of a miss swings, and every floor with it. In five minutes,
// after one to settle.
int most_reversals(uint64_t seed) {
  host::Controller controller(kFrames, {});
  Dice dice(seed);
  std::vector<WatchedRun> runs(kRuns);
  std::vector<host::Tenant*> tenants;
  for (WatchedRun& run : runs) {
    run.hot_frames = static_cast<double>(2000 + dice.below(8000));
    tenants.push_back(&run.tenant);
  }
  const Instant start{1h};
  for (Instant now = start; now < start + 6min; now += controller.epoch()) {
    for (WatchedRun& run : runs) {
      if (run.stall == 0 || dice.below(20) == 0) run.stall = 0.002 * std::pow(2, dice.below(8));
      run.tenant.measured = host::Curve::tabulate(
          controller.sizes(), [&](double frames) { return run.stall * std::exp(-frames / run.hot_frames); });
    }
    controller.step(tenants, kFrames, now);
    if (now < start + 1min) continue;
    for (WatchedRun& run : runs) run.count_reversal();
  }
  return std::ranges::max(runs, {}, &WatchedRun::reversals).reversals;
}

// Each minute it may turn once as it likes, and once more to get its fair share back.
TEST(Controller, HoldsQuotasWhileFloorsSwing) {
  for (const uint64_t seed : {1, 2}) EXPECT_LE(most_reversals(seed), 2 * 5 + 1) << "seed " << seed;
}

// A move counts once it has gone a twentieth of the share. A rise from below the share is no reversal.
struct WatchedQuota {
  uint64_t furthest = 0;
  int direction = 0;
  int reversals = 0;

  void follow(uint64_t quota, uint64_t share) {
    const int moved = quota > furthest ? 1 : -1;
    if (moved != direction && std::max(quota, furthest) - std::min(quota, furthest) <= share / 20) return;
    if (std::exchange(direction, moved) == -moved && (moved < 0 || furthest >= share)) ++reversals;
    furthest = quota;
  }
};

// In three minutes. Each touches `rate` pages for each second of thinking.
int most_reversals_among_steady_programs(uint32_t runs, double rate) {
  constexpr uint32_t kMebibyte = 256;
  const uint64_t cache = uint64_t{512} * kMebibyte * runs / 48;
  std::vector<bench::Program> programs;
  for (uint32_t i = 0; i < runs; ++i) {
    programs.push_back({.name = std::to_string(i),
                        .shape = bench::Shape::hot_set,
                        .pages = 40 * kMebibyte,
                        .rate = rate,
                        .hot = (6 + i % 6 * 4) * kMebibyte,
                        .seed = i + 1,
                        .latency = i % 3 == 0});
  }
  const auto host = make_sim_host({cache});
  host->start(programs);
  host->run_for(70s);
  std::vector<WatchedQuota> quotas;
  for (const bench::Progress& progress : host->progress()) quotas.push_back({progress.quota});
  for (Duration time{}; time < 3min; time += 100ms) {
    host->run_for(100ms);
    for (size_t i = 0; const bench::Progress& progress : host->progress())
      quotas[i++].follow(progress.quota, cache / runs);
  }
  return std::ranges::max(quotas, {}, &WatchedQuota::reversals).reversals;
}

TEST(Controller, ReversesTheQuotasOf48SteadyProgramsOnceAMinuteAtMost) {
  EXPECT_LE(most_reversals_among_steady_programs(kRuns, 4000), 3);
}

TEST(Controller, NorMoreOftenIfJobsTakeTurns) {
  EXPECT_LE(most_reversals_among_steady_programs(9, 40'000), 3);
}

}  // namespace
}  // namespace farfence::cache_sim
