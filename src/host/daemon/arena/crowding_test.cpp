#include "host/daemon/arena/crowding.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

class OnTwentyFourCores : public testing::Test {
 protected:
  bool fits(int threads, int faults_per_second) {
    for (int fault = 0; fault < faults_per_second / 4; ++fault) {
      now += Duration(1s) / faults_per_second;
      crowding.note_fault(5000 + fault % threads, now);
    }
    return crowding.fits(now);
  }

  std::atomic<uint32_t> assistants = 0;
  Crowding crowding{24, assistants};
  Instant now{1h};
};

TEST_F(OnTwentyFourCores, ThreadsThatOnlyMissFitIfTheirWorkersDoToo) {
  EXPECT_TRUE(fits(16, 400'000));
  EXPECT_FALSE(fits(22, 400'000));
}

TEST_F(OnTwentyFourCores, ACrowdFitsWhileItSeldomMisses) {
  EXPECT_FALSE(fits(1000, 400'000));
  EXPECT_TRUE(fits(1000, 20'000));
}

TEST_F(OnTwentyFourCores, OnlyAFewThreadsFitWhileEvictionKeepsFlushing) {
  EXPECT_TRUE(fits(16, 90'000));
  assistants = 3;
  EXPECT_FALSE(fits(16, 90'000));
  EXPECT_TRUE(fits(8, 90'000));
}

}  // namespace
}  // namespace farfence::host
