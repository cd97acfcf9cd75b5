#include "host/daemon/arena/spin_allowance.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

class SpinAllowanceTest : public testing::Test {
 protected:
  struct Period {
    double cores = 0;
    double spinning = 0;  // Its part of the time.
  };

  // 100 ms of a process that would take so many cores with and without spinning.
  Period live(double spinning_cores, double sleeping_cores) {
    constexpr int kReviews = 100ms / SpinAllowance::kReviewEvery;
    Period period;
    for (int review = 0; review < kReviews; ++review) {
      const double cores = spins_ ? spinning_cores : sleeping_cores;
      period.cores += cores / kReviews;
      period.spinning += spins_ ? 1.0 / kReviews : 0;
      now_.time += SpinAllowance::kReviewEvery;
      now_.used += std::chrono::duration_cast<Duration>(cores * SpinAllowance::kReviewEvery);
      spins_ = allowance_.review(now_);
    }
    return period;
  }

  SpinAllowance::Reading now_;
  SpinAllowance allowance_{0.7, now_};
  bool spins_ = false;
};

TEST_F(SpinAllowanceTest, SpinsThroughoutWhileTheQuotaHasRoom) {
  live(0.55, 0.3);
  EXPECT_NEAR(live(0.55, 0.3).spinning, 1, 0.01);
}

TEST_F(SpinAllowanceTest, OnlyTheFirstPeriodOfABurstOverdrawsTheQuota) {
  for (int period = 0; period < 50; ++period) live(0, 0);
  EXPECT_LT(live(1, 0.4).cores, 0.76);
  for (int period = 0; period < 50; ++period) {
    const Period lived = live(1, 0.4);
    EXPECT_LT(lived.cores, 0.7);
    EXPECT_GT(lived.spinning, 0.2);
  }
}

TEST_F(SpinAllowanceTest, ThrottlingThatItsOwnUseExplainsCostsNoRest) {
  live(1, 1);
  ++now_.periods_throttled;
  live(0.2, 0.1);
  EXPECT_GT(live(0.2, 0.1).spinning, 0.9);
}

TEST_F(SpinAllowanceTest, RestsIfOthersSpendTheQuota) {
  live(0.2, 0.1);
  ++now_.periods_throttled;
  live(0.2, 0.1);
  for (int period = 0; period < 99; ++period) EXPECT_EQ(live(0.2, 0.1).spinning, 0);
  live(0.2, 0.1);
  EXPECT_GT(live(0.2, 0.1).spinning, 0.9);
}

}  // namespace
}  // namespace farfence::host
