#include "net/mark_finder.h"

#include <gtest/gtest.h>

#include "base/dice.h"

namespace farfence::net {
namespace {

constexpr double kLink = 25e9 / 8;

// A path through two queues, which are ten times as long while marks are thought to work.
class TwoQueues : public testing::Test {
 protected:
  TwoQueues() { finder.set_wanted(true); }

  // The part of the time for which they were.
  double run(Duration time, int queues_that_obey) {
    Duration trusted{};
    for (const Instant end = now + time; now < end; now += 1ms) {
      if (finder.marks_work()) trusted += 1ms;
      if (const auto pair = finder.take_pair(kLink, now)) {
        for (const MarkFinder::Ping ping : *pair)
          finder.on_echo(ping, transit(ping.marked != 0 ? 2 - queues_that_obey : 2));
      }
    }
    return to_seconds(trusted) / to_seconds(time);
  }

  Duration transit(int queues) {
    Duration total = 15us + 1us * dice.below(4);
    for (; queues > 0; --queues) total += 1us * dice.below(finder.marks_work() ? 100 : 10);
    return total;
  }

  MarkFinder finder;
  Dice dice{1};
  Instant now{1h};
};

TEST_F(TwoQueues, MarksThatAreIgnoredAreNotTrusted) { EXPECT_LT(run(1000s, 0), 0.001); }

TEST_F(TwoQueues, NorAreThoseThatOnlyOneQueueObeys) { EXPECT_LT(run(1000s, 1), 0.005); }

TEST_F(TwoQueues, TheVerdictFollowsTheNetwork) {
  EXPECT_GT(run(100s, 2), 0.99);
  run(4s, 0);
  EXPECT_FALSE(finder.marks_work());
  run(4s, 2);
  EXPECT_TRUE(finder.marks_work());
}

TEST(MarkFinder, NoPingIsSentUnlessItIsWanted) { EXPECT_FALSE(MarkFinder().take_pair(kLink, Instant{1h})); }

}  // namespace
}  // namespace farfence::net
