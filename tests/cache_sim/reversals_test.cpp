// The controller alone, on a host where the time of a miss swings, and every floor with it.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/dice.h"
#include "host/cache/control/controller.h"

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

// In five minutes, after one to settle.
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

}  // namespace
}  // namespace farfence::cache_sim
