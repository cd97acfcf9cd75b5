#include "cli/supervisor/hang_watch.h"

#include <gtest/gtest.h>

#include <functional>

namespace farfence::cli {
namespace {

using Runners = HangWatch::Runners;

// How long after the daemon's last word it is found to hang, with a look after each `gap`.
Duration time_to_verdict(const std::function<Runners(Duration)>& runners,
                         Duration gap = HangWatch::kLookEvery) {
  HangWatch watch;
  const Instant start(1h);
  for (Duration time{};; time += gap) {
    if (watch.hangs(start, start + time, [&] { return runners(time); })) return time;
  }
}

TEST(HangWatch, ADaemonThatSleepsOrSpinsHangs) {
  EXPECT_EQ(time_to_verdict([](Duration) { return Runners(); }), HangWatch::kPatience);
  EXPECT_EQ(time_to_verdict([](Duration time) { return Runners{{7, time}}; }), HangWatch::kPatience);
}

TEST(HangWatch, OneThatGetsNoCoreIsLeftForHalfAMinute) {
  EXPECT_EQ(time_to_verdict([](Duration) { return Runners{{7, 5ms}}; }), 30s + HangWatch::kPatience);
}

TEST(HangWatch, OneThatGetsATenthOfACoreHasTenTimesAsLong) {
  const Duration verdict = time_to_verdict([](Duration time) { return Runners{{7, time / 10}, {8, time}}; });
  EXPECT_GT(verdict, 10s);
  EXPECT_LT(verdict, 10 * HangWatch::kPatience);
}

TEST(HangWatch, TheSupervisorsOwnPausesDoNotCount) {
  EXPECT_GT(time_to_verdict([](Duration) { return Runners(); }, 1min), 5min);
}

TEST(HangWatch, EachKillDoublesThePatienceForAWhile) {
  HangWatch watch;
  Instant now(1h);
  const auto hang = [&] {
    const Instant word = now += HangWatch::kLookEvery;
    while (!watch.hangs(word, now, [] { return Runners(); })) now += HangWatch::kLookEvery;
    watch.on_kill();
    return now - word;
  };
  for (const int times : {1, 2, 4}) EXPECT_EQ(hang(), times * HangWatch::kPatience);
  for (const Instant end = now + 31min; now < end; now += HangWatch::kLookEvery)
    ASSERT_FALSE(watch.hangs(now, now, [] { return Runners(); }));
  EXPECT_EQ(hang(), HangWatch::kPatience);
}

TEST(HangWatch, EachWordBeginsTheWaitAgain) {
  HangWatch watch;
  for (Duration time{}; time < 1min; time += HangWatch::kLookEvery) {
    const Instant word(std::chrono::floor<std::chrono::seconds>(time));
    EXPECT_FALSE(watch.hangs(word, Instant(time), [] { return Runners(); }));
  }
}

}  // namespace
}  // namespace farfence::cli
