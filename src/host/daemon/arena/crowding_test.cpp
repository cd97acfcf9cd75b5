#include "host/daemon/arena/crowding.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

class OnTwentyFourCores : public testing::Test {
 protected:
  bool fits(int threads, int faults_per_second) {
    for (int fault = 0; fault < faults_per_second / 4; ++fault) {
      now += Duration(1s) / faults_per_second;
      if (pause.wanted) ++pause.edges;
      crowding.note_fault(5000 + fault % threads, now);
    }
    return crowding.fits(now);
  }

  std::atomic<uint32_t> assistants = 0;
  channel::Pause pause{};
  Crowding crowding{24, assistants, pause};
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

TEST_F(OnTwentyFourCores, OnlyACrowdThatSleepsMayPauseAndItSleepsForAsLongAsItDoes) {
  fits(16, 90'000);
  EXPECT_FALSE(pause.allowed);
  assistants = 3;
  fits(8, 90'000);
  EXPECT_FALSE(pause.allowed);
  fits(16, 90'000);
  EXPECT_TRUE(pause.allowed);
  assistants = 0;
  pause.wanted = true;
  EXPECT_FALSE(fits(16, 90'000));
  pause.wanted = false;
  EXPECT_TRUE(fits(16, 90'000));
  EXPECT_FALSE(pause.allowed);
}

}  // namespace
}  // namespace farfence::host
