#include "client/evictor/pause_judge.h"

#include <gtest/gtest.h>

namespace farfence::client {
namespace {

class PauseJudgeTest : public testing::Test {
 protected:
  struct Load {
    uint64_t moves_per_second = 60'000;
    uint64_t microseconds_each = 45;
    uint32_t moves_until_threads_stop = 8;
    uint32_t moves_in_order = 200;
    bool orders_get_pauses = true;
  };

  // The share of a second's orders for which it wanted a pause.
  double run(Load load) {
    const uint64_t orders = load.moves_per_second / load.moves_in_order;
    double wanted = 0;
    for (uint64_t order = 0; order < orders; ++order) {
      const PauseJudge::OrdersPause pause{judge.wants_pauses(),
                                          judge.wants_pauses() && load.orders_get_pauses};
      MoveTimes times;
      for (uint32_t move = 0; move < load.moves_in_order; ++move) {
        const bool alone = pause.made && move >= load.moves_until_threads_stop;
        times.add((alone ? 2 : load.microseconds_each) * kTicksPerMicrosecond);
      }
      now += 1'000'000 * kTicksPerMicrosecond / orders;
      judge.note_order(times, pause, now);
      wanted += pause.wanted ? 1 : 0;
    }
    return wanted / static_cast<double>(orders);
  }

  PauseJudge judge;
  uint64_t now = 0;
};

TEST_F(PauseJudgeTest, PausesLastWhileTheySaveMuchAndNoLonger) {
  EXPECT_GT(run({}), 0.9);
  EXPECT_EQ(run({}), 1);
  EXPECT_LT(run({.moves_per_second = 5000}), 0.2);
  EXPECT_EQ(run({.moves_per_second = 5000}), 0);
}

TEST_F(PauseJudgeTest, ThereAreNoneWhereInterruptsAreCheap) {
  EXPECT_EQ(run({.moves_per_second = 300'000, .microseconds_each = 10}), 0);
}

TEST_F(PauseJudgeTest, ThreadsThatRunOnAreSeldomAskedToPause) {
  EXPECT_LT(run({.moves_until_threads_stop = 1000}), 0.1);
}

TEST_F(PauseJudgeTest, ShortOrdersAreLeftToAssistants) {
  EXPECT_LT(run({.moves_in_order = 16, .orders_get_pauses = false}), 0.1);
}

}  // namespace
}  // namespace farfence::client
