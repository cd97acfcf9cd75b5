#include "host/daemon/door/room_line.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

using channel::Refusal;

class Line : public testing::Test {
 protected:
  // Job `number` asks for so much room, and may wait for a minute.
  Refusal ask(uint64_t number, uint64_t bytes, Duration waited = 0s) {
    const channel::Hello hello{.purpose = channel::Purpose::open_run,
                               .token = {number},
                               .spec = {.reserve_room_bytes = bytes, .room_wait_ms = 60'000},
                               .waited_ms = static_cast<uint64_t>(waited / 1ms)};
    const auto outcome = line.join(hello, 1, now, [&]() -> RoomLine::Outcome {
      ++tries;
      if (bytes > free) return tl::unexpected(Refused{Refusal::capacity, "full"});
      free -= bytes;
      return nullptr;
    });
    return outcome ? Refusal::none : outcome.error().refusal;
  }

  static constexpr uint64_t kFleet = 100;
  uint64_t free = 0;
  bool has_heard_of_it = true;
  int tries = 0;
  Instant now = Instant() + 1h;
  RoomLine line{[this](Reservations::Size size) {
    using enum Reservations::Outlook;
    return size.bytes > kFleet ? never : size.bytes <= free && has_heard_of_it ? fits : later;
  }};
};

TEST_F(Line, ASmallJobDoesNotPassALargeOne) {
  free = 10;
  EXPECT_EQ(ask(1, 50), Refusal::in_line);
  EXPECT_EQ(ask(2, 10), Refusal::in_line);
  free = 60;
  EXPECT_EQ(ask(2, 10), Refusal::in_line);
  EXPECT_EQ(ask(1, 50), Refusal::none);
  EXPECT_EQ(ask(2, 10), Refusal::none);
  EXPECT_TRUE(line.waiters(now).empty());
}

TEST_F(Line, OneThatFallsSilentHoldsNobodyUpAndGetsItsPlaceBack) {
  ask(1, 50);
  ask(2, 10);
  ask(3, 50);
  now += 1500ms;
  EXPECT_EQ(ask(2, 10, 1500ms), Refusal::in_line);
  now += 1500ms;
  free = 10;
  EXPECT_EQ(ask(2, 10, 3s), Refusal::none);
  ask(3, 50, 2s);
  ask(1, 50, 3s);
  EXPECT_EQ(line.waiters(now).front().token[0], 1);
}

TEST_F(Line, ANewDaemonKeepsTheOrderWhoeverComesBackFirst) {
  free = 10;
  line.reopen(now);
  EXPECT_EQ(ask(2, 10, 5s), Refusal::in_line);
  EXPECT_EQ(ask(1, 10, 9s), Refusal::in_line);
  now += 1s;
  EXPECT_EQ(ask(2, 10, 6s), Refusal::in_line);
  EXPECT_EQ(ask(1, 10, 10s), Refusal::none);
}

TEST_F(Line, SoDoesOneThatWasPaused) {
  free = 10;
  ask(1, 50, 50ms);
  ask(2, 10);
  now += 3s;
  EXPECT_EQ(ask(2, 10, 90ms), Refusal::in_line);  // Both were sent as the pause began.
  EXPECT_EQ(ask(1, 50, 60ms), Refusal::in_line);
  now += 100ms;
  EXPECT_EQ(ask(1, 50, 3150ms), Refusal::in_line);
  now += 1s;
  EXPECT_EQ(ask(2, 10, 4100ms), Refusal::in_line);
  free = 60;
  EXPECT_EQ(ask(1, 50, 4150ms), Refusal::none);
  EXPECT_EQ(ask(2, 10, 4100ms), Refusal::none);
}

TEST_F(Line, TheWaitEndsWithARefusal) {
  ask(1, 50);
  ask(2, 10);
  EXPECT_EQ(ask(2, 10, 60s), Refusal::capacity);
  EXPECT_EQ(ask(1, 50, 61s), Refusal::capacity);
  EXPECT_TRUE(line.waiters(now).empty());
}

TEST_F(Line, WhatCouldNeverFitIsRefusedAtOnce) {
  ask(1, 50);
  EXPECT_EQ(ask(2, kFleet + 1), Refusal::capacity);
  EXPECT_EQ(line.waiters(now).size(), 1);
}

TEST_F(Line, DonorsAreAskedSeldomButStaleNewsDoesNotLast) {
  has_heard_of_it = false;
  for (int step = 0; step < 100; ++step, now += 100ms) ASSERT_EQ(ask(1, 50), Refusal::in_line);
  EXPECT_EQ(tries, 2);
  free = 50;
  EXPECT_EQ(ask(1, 50), Refusal::none);
}

}  // namespace
}  // namespace farfence::host
