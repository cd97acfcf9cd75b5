// The system tests use real cgroups.
#include "host/daemon/processes/memory_cgroups.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

constexpr uint64_t kRoom = 64'000;

// Each run takes at once what it may, up to what it wants, but gives frames back slowly.
std::vector<CacheRun::Holding> settle(std::vector<CacheRun::Holding> runs,
                                      const std::vector<uint64_t>& wants) {
  for (int look = 0; look < 200; ++look) {
    const std::vector<uint64_t> parts = divide_room(kRoom, runs);
    uint64_t total = 0;
    for (size_t i = 0; i < runs.size(); ++i) {
      EXPECT_GE(parts[i], runs[i].reserved);
      total += runs[i].held = std::max(std::min(parts[i], wants[i]), runs[i].held * 9 / 10);
    }
    EXPECT_LE(total, kRoom);
  }
  return runs;
}

TEST(DivideRoom, ANewcomerComesToAnEvenShareWithoutOverfillingIt) {
  for (const auto& run : settle({{.held = kRoom}, {}}, {kRoom, kRoom}))
    EXPECT_NEAR(run.held, kRoom / 2.0, 10);
}

TEST(DivideRoom, IdleRunsLeaveMostOfItToABusyOne) {
  std::vector<uint64_t> wants(20, 100);
  wants[0] = kRoom;
  EXPECT_GT(settle(std::vector<CacheRun::Holding>(20), wants)[0].held, kRoom * 9 / 10);
}

TEST(DivideRoom, WhatAScanLooksUpComesAfterAServicesPages) {
  const auto runs =
      settle({{.held = 50'000, .valued = 50'000, .latency = true}, {.valued = 30'000, .scanning = true}},
             {50'000, kRoom});
  EXPECT_EQ(runs[0].held, 50'000);
}

TEST(DivideRoom, AServiceMakesRoomForWhatAScanPins) {
  const auto runs =
      settle({{.held = kRoom, .valued = kRoom, .latency = true}, {.pins = 20'000, .scanning = true}},
             {kRoom, 20'000});
  EXPECT_EQ(runs[1].held, 20'000);
}

TEST(DivideRoom, AnUnusedReservationIsNotLent) {
  EXPECT_LE(settle({{.reserved = 50'000}, {}}, {0, kRoom})[1].held, kRoom - 50'000);
}

TEST(DivideRoom, AReservationThatDoesNotFitYieldsToThoseInUse) {
  std::vector<CacheRun::Holding> runs{{.held = 100, .reserved = 40'000},
                                      {.held = 30'000, .reserved = 30'000}};
  drop_reservations_beyond(kRoom, runs);
  EXPECT_EQ(runs[0].reserved, 0);
  EXPECT_EQ(runs[1].reserved, 30'000);
}

}  // namespace
}  // namespace farfence::host
