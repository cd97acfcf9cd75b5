#include "host/daemon/arena/wake_rounds.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

class WakeRoundsTest : public testing::Test {
 protected:
  // Reads a backlog, in which so many threads take turns. Returns how often all were to be woken.
  int read_backlog(size_t reports, size_t threads) {
    int wakes = 0;
    for (size_t report = 0; report < reports; ++report) {
      const Fault fault{.thread = static_cast<int>(1 + report % threads)};
      wakes += rounds_.on_read({&fault, 1}, /*more=*/true) ? 1 : 0;
    }
    return wakes;
  }
  bool read_nothing() { return rounds_.on_read({}, /*more=*/false); }

  WakeRounds rounds_;
};

TEST_F(WakeRoundsTest, FewThreadsAreWokenOneByOneHoweverLongTheBacklog) {
  EXPECT_EQ(read_backlog(3 * WakeRounds::kLongestBacklog / 2, WakeRounds::kCrowd - 1), 0);
  EXPECT_EQ(rounds_.current(), 0U);
  EXPECT_FALSE(read_nothing());
}

TEST_F(WakeRoundsTest, ACrowdIsWokenWhenItsBacklogEnds) {
  EXPECT_EQ(read_backlog(500, 500), 0);
  EXPECT_NE(rounds_.current(), 0U);
  EXPECT_TRUE(read_nothing());
  EXPECT_EQ(rounds_.current(), 0U);
  EXPECT_FALSE(read_nothing());
}

TEST_F(WakeRoundsTest, ACrowdThatQueuesForFramesIsWokenOneByOne) {
  rounds_.suspend(true);
  read_backlog(500, 500);
  EXPECT_EQ(rounds_.current(), 0U);
  EXPECT_FALSE(read_nothing());
}

TEST_F(WakeRoundsTest, ABacklogThatNeverEndsStillWakesThem) {
  EXPECT_EQ(read_backlog(3 * WakeRounds::kLongestBacklog, 500), 3);
}

TEST_F(WakeRoundsTest, RoundsBeginAtOnceUntilTheCrowdHasGone) {
  read_backlog(500, 500);
  const uint64_t first = rounds_.current();
  read_nothing();
  read_backlog(1, 1);
  EXPECT_GT(rounds_.current(), first);
  EXPECT_TRUE(read_nothing());
  read_backlog(1, 1);
  EXPECT_EQ(rounds_.current(), 0U);
}

}  // namespace
}  // namespace farfence::host
