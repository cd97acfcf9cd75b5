#include "net/rate_finder.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

#include "base/dice.h"

namespace farfence::net {
namespace {

constexpr double kGbit = 1e9 / 8;
constexpr size_t kMessageBytes = 16 << 10;

// Messages from two peers in turn, paced at a part of the rate that is found, through one queue of 10 ms at
// most.
class Bottleneck : public testing::Test {
 protected:
  struct Outcome {
    double used = 0;    // Of the link.
    double queued = 0;  // The part of the messages that waited for over 300 µs.
  };

  Outcome run(RateFinder& finder, double capacity, Duration time) {
    const auto time_at = [](double rate) {
      return Duration(static_cast<int64_t>(1e9 * kMessageBytes / rate));
    };
    double messages = 0;
    double queued = 0;
    for (const Instant end = now + time; now < end; ++messages) {
      now = std::max(now + time_at(share * finder.rate()), free_at - 10ms);
      const Duration queue = std::max(free_at, now) - now;
      free_at = now + queue + time_at(capacity);
      queued += queue > 300us ? 1 : 0;
      if (turn % counted_together == 0) finder.count(counted_together * kMessageBytes, 0);
      finder.observe(turn++ % 2, queue + noise(), free_at);
    }
    return {messages * kMessageBytes / capacity / to_seconds(time), queued / messages};
  }

  void add_jitter(uint64_t seed, uint32_t longest_ms = 10) {
    noise = [this, longest_ms, dice = Dice(seed), until = now, delay = Duration{}]() mutable {
      if (now >= until) {
        delay = dice.chance(0.3) ? 4ms * static_cast<int>(dice.below(100)) / 100 : 0ms;
        until = now + 1ms * static_cast<int>(1 + dice.below(longest_ms));
      }
      return delay;
    };
  }

  double share = 0.97;
  size_t counted_together = 1;
  std::function<Duration()> noise = [] { return Duration{}; };
  Instant now{1h};
  Instant free_at{};
  uint64_t turn = 0;
};

TEST_F(Bottleneck, TheRateIsFollowedDownAndUpWithShortQueues) {
  RateFinder finder(2);
  for (const double capacity : {1 * kGbit, 0.2 * kGbit, 40 * kGbit, 1 * kGbit}) {
    run(finder, capacity, 6s);
    const Outcome outcome = run(finder, capacity, 10s);
    EXPECT_GT(outcome.used, 0.8) << capacity / kGbit;
    EXPECT_LT(outcome.queued, 0.03) << capacity / kGbit;
  }
}

TEST_F(Bottleneck, TrafficThatLeavesRoomGoesOnLeavingIt) {
  RateFinder finder(2);
  share = 0.6;
  run(finder, kGbit, 6s);
  const Outcome outcome = run(finder, kGbit, 20s);
  EXPECT_NEAR(outcome.used, 0.6, 0.1);
  EXPECT_LT(outcome.queued, 0.01);
}

TEST_F(Bottleneck, TheFirstProbeEndsAsSoonAsLaterOnes) {
  RateFinder finder(2);
  share = 0.5;
  EXPECT_LT(run(finder, 25 * kGbit, 300ms).queued, 0.1);
}

TEST_F(Bottleneck, ACeilingHolds) {
  RateFinder finder(2, kGbit);
  run(finder, 10 * kGbit, 1s);
  EXPECT_EQ(finder.rate(), kGbit);
}

TEST_F(Bottleneck, DelaysThatComeAndGoDoNotRatchetTheRateDown) {
  RateFinder finder(2);
  share = 0.6;
  add_jitter(1);
  run(finder, kGbit, 5s);
  EXPECT_GT(run(finder, kGbit, 30s).used, 0.5);
}

TEST_F(Bottleneck, NorDoLongerOnesPassForAFullLink) {
  for (const double ceiling : {0.0, kGbit}) {
    RateFinder finder(2, ceiling);
    share = 0.6;
    add_jitter(1, 30);
    run(finder, kGbit, 5s);
    EXPECT_GT(run(finder, kGbit, 30s).used, ceiling != 0 ? 0.59 : 0.5);
  }
}

TEST_F(Bottleneck, NorDoTheyKeepItFromRising) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    RateFinder finder(2);
    share = 0.6;
    add_jitter(seed);
    run(finder, 0.2 * kGbit, 10s);
    run(finder, kGbit, 40s);
    EXPECT_GT(run(finder, kGbit, 30s).used, 0.5) << seed;
  }
}

TEST_F(Bottleneck, ThreadsThatCountLateDoNotRaiseTheRate) {
  RateFinder finder(2);
  share = 0.6;
  counted_together = 8;
  run(finder, kGbit, 6s);
  const Outcome outcome = run(finder, kGbit, 20s);
  EXPECT_NEAR(outcome.used, 0.6, 0.05);
  EXPECT_LT(outcome.queued, 0.01);
}

TEST(RateFinder, WhatIsSentAndDroppedHasNotPassed) {
  RateFinder finder(2, 4 * kGbit);
  const Duration gap(static_cast<int64_t>(1e9 * kMessageBytes / kGbit));
  uint64_t turn = 0;
  for (Instant now{1h}; finder.rate() == 4 * kGbit; now += gap) {
    for (int sent = 0; sent < 4; ++sent) finder.count(0, kMessageBytes);
    finder.count(100, 0);
    finder.observe(turn++ % 2, 10ms, now);
  }
  EXPECT_LE(finder.rate(), kGbit);
}

TEST(RateFinder, AQueueThatOverflowsIsNotTakenForAHoldUp) {
  RateFinder finder(2, 25 * kGbit);
  const Duration gap(static_cast<int64_t>(1e9 * kMessageBytes / kGbit));
  uint64_t turn = 0;
  for (Instant now{1h}; now < Instant{1h} + 40ms; now += gap, ++turn) {
    finder.count(kMessageBytes, 0);
    finder.count_lost(turn % 2, 1);
    finder.observe(turn % 2, 2ms, now);
  }
  EXPECT_LE(finder.rate(), kGbit);
}

TEST_F(Bottleneck, NeitherLateThreadsNorOneSlowPeerLowerTheRate) {
  RateFinder finder(2, 25 * kGbit);
  Dice dice(1);
  noise = [&] { return dice.chance(0.3) ? 5ms : 0ms; };
  EXPECT_GT(run(finder, 25 * kGbit, 1s).used, 0.96);
  noise = [&] { return turn % 2 == 0 ? 5ms : 0ms; };
  EXPECT_GT(run(finder, 25 * kGbit, 1s).used, 0.96);
}

// Messages from two peers, paced as above, through a token bucket that has no queue.
class Policer : public testing::Test {
 protected:
  struct Outcome {
    double passed = 0;   // In bytes a second.
    double policed = 0;  // The part of the messages.
  };

  Outcome run(double capacity, Duration time) {
    double messages = 0;
    double policed = 0;
    for (const Instant end = now + time; now < end; ++messages) {
      const double seconds = kMessageBytes / (share * finder.rate());
      now += Duration(static_cast<int64_t>(1e9 * seconds));
      tokens = std::min(tokens + seconds * capacity, 1.5e6);
      const uint64_t peer = dice.below(2);
      const bool fits = tokens >= kMessageBytes;
      (fits ? tokens : policed) += fits ? -double{kMessageBytes} : 1;
      if (!fits || dice.chance(random_loss[peer])) {
        finder.count_lost(peer, 1);
      } else {
        finder.count(kMessageBytes, 0);
        finder.observe(peer, {}, now);
      }
    }
    return {(messages - policed) * kMessageBytes / to_seconds(time), policed / messages};
  }

  RateFinder finder{2, 4 * kGbit};
  double share = 0.97;
  std::array<double, 2> random_loss{};
  Dice dice{1};
  Instant now{1h};
  double tokens = 0;
};

TEST_F(Policer, ItsRateIsFollowedDownAndUpWithFewLosses) {
  for (const double part : {0.97, 0.6}) {
    for (const double capacity : {0.4 * kGbit, 2 * kGbit, 0.2 * kGbit, 4 * kGbit}) {
      share = part;
      run(capacity, 12s);
      const Outcome outcome = run(capacity, 20s);
      EXPECT_GT(outcome.passed, 0.8 * share * capacity) << capacity / kGbit;
      EXPECT_LT(outcome.policed, 0.01) << capacity / kGbit;
    }
  }
}

TEST_F(Policer, RandomLossesCostLittleOfTheRate) {
  for (const double loss : {0.01, 0.03, 0.05, 0.3}) {
    random_loss = {loss, loss};
    EXPECT_GT(run(4 * kGbit, 20s).passed, 0.9 * 4 * kGbit) << loss;
  }
}

TEST_F(Policer, ItIsFoundAmidRandomLosses) {
  random_loss = {0.02, 0.02};
  run(0.4 * kGbit, 5s);
  EXPECT_LT(run(0.4 * kGbit, 20s).policed, 0.02);
}

}  // namespace
}  // namespace farfence::net
