#include "base/spinner.h"

#include <gtest/gtest.h>

namespace farfence {
namespace {

TEST(LostTime, ASliceNowAndThenCallsForNoRest) {
  LostTime lost;
  for (Instant now{1h}; now < Instant{1h + 1min}; now += 250ms) {
    lost.add(4ms, now);
    ASSERT_FALSE(lost.calls_for_rest(now));
  }
}

TEST(LostTime, IsTwoPercentOnACoreThatIsAlwaysWanted) {
  LostTime lost;
  Duration total{};
  for (Instant now{1h}; now < Instant{1h + 1min}; now += 4ms) {
    if (lost.calls_for_rest(now)) continue;
    lost.add(4ms, now);
    total += 4ms;
  }
  EXPECT_NEAR(to_seconds(total), 1.2, 0.02);
}

}  // namespace
}  // namespace farfence
