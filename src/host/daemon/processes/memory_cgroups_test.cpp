// The system tests use real cgroups.
#include <gtest/gtest.h>

#include "host/daemon/processes/cgroup_plan.h"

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

TEST(DivideRoom, AJobHasOnlyWhatItHasProvenAtAServicesCost) {
  const auto left_to_service = [](uint64_t proven) {
    return settle({{.held = 50'000, .valued = 50'000, .latency = true}, {.valued = kRoom, .proven = proven}},
                  {50'000, kRoom})[0]
        .held;
  };
  EXPECT_EQ(left_to_service(0), 50'000);
  EXPECT_NEAR(left_to_service(kRoom / 2), kRoom / 2.0, 10);
}

CgroupPlan plan_for(std::vector<CacheRun::Holding> runs, uint64_t local = 0,
                    std::vector<uint64_t> kept_before = {}) {
  uint64_t used = local;
  for (CacheRun::Holding& run : runs) {
    used += run.allowance = run.held;
    run.processes = std::max<uint64_t>(run.processes, 1);
  }
  kept_before.resize(runs.size());
  return plan_cgroup({.limit = kRoom, .used = used, .holdings = runs, .kept_before = kept_before});
}

TEST(PlanCgroup, AReservationThatDoesNotFitYieldsToThoseInUse) {
  const CgroupPlan plan = plan_for({{.held = 100, .reserved = 40'000}, {.held = 30'000, .reserved = 30'000}});
  EXPECT_EQ(plan.rooms[0].reserved, 0);
  EXPECT_TRUE(plan.rooms[0].is_short);
  EXPECT_EQ(plan.rooms[1].reserved, 30'000);
}

TEST(PlanCgroup, WhatWasKeptGoesBeforeANewcomerAndBeforeARaise) {
  for (const uint64_t before : {0, 20'000}) {
    const CgroupPlan plan =
        plan_for({{.held = 30'000, .reserved = 40'000}, {.reserved = 20'000}}, 0, {before, 20'000});
    EXPECT_EQ(plan.rooms[0].reserved, before);
    EXPECT_EQ(plan.rooms[1].reserved, 20'000);
  }
}

TEST(PlanCgroup, OfThoseThatStopFittingTheConfiguredOrElseTheOlderStays) {
  const auto is_kept_beside_a_full_one = [](uint64_t turn, bool standing, uint64_t before) {
    const CgroupPlan plan = plan_for({{.held = 25'000, .reserved = 25'000, .turn = 2},
                                      {.held = 100, .reserved = 25'000, .turn = turn, .standing = standing}},
                                     20'000, {before, before});
    EXPECT_NE(plan.rooms[0].is_short, plan.rooms[1].is_short);
    return !plan.rooms[1].is_short;
  };
  EXPECT_TRUE(is_kept_beside_a_full_one(1, false, 25'000));
  EXPECT_FALSE(is_kept_beside_a_full_one(3, false, 25'000));
  EXPECT_TRUE(is_kept_beside_a_full_one(3, true, 25'000));
  EXPECT_FALSE(is_kept_beside_a_full_one(1, false, kUnlimited)) << "a restart has moved a reservation";
}

TEST(PlanCgroup, AReservationMustFitBesideLocalMemory) {
  EXPECT_FALSE(plan_for({{.reserved = 50'000}}, 5000).rooms[0].is_short);
  EXPECT_LT(plan_for({{.reserved = 50'000}}, 15'000).rooms[0].now, kRoom - 15'000);
}

TEST(PlanCgroup, ANewReservationAwaitsWhatNeighboursStillHold) {
  const CgroupPlan plan = plan_for({{.held = 50'000}, {.reserved = 30'000}});
  EXPECT_LT(plan.left.all, kRoom - 50'000);
  EXPECT_EQ(plan.left.unreserved, 0);
  EXPECT_EQ(plan.awaited, 30'000 - plan.left.all);
}

TEST(PlanCgroup, AReservationThatIsKeptCanBeFilled) {
  for (uint64_t local = 5000; local < 15'000; local += 250) {
    const CgroupPlan plan = plan_cgroup(
        {.limit = kRoom, .used = local, .holdings = {{.reserved = 50'000}}, .kept_before = {50'000}});
    EXPECT_EQ(plan.awaited, 0) << local;
    EXPECT_LT(local + plan.left.all + plan.rooms[0].loose, kRoom) << local;
  }
}

TEST(PlanCgroup, PagesOnTheirWayHideNoLocalMemory) {
  const CacheRun::Holding run{.held = 30'000, .unmapped = 4000, .allowance = 30'000, .reserved = 50'000};
  const CgroupPlan plan =
      plan_cgroup({.limit = kRoom, .used = 26'000 + 13'000, .holdings = {run}, .kept_before = {0}});
  EXPECT_EQ(plan.rooms[0].reserved, 0);
}

TEST(PlanCgroup, AnOutboxDoesNotGrowIntoAReservationThatHasYetToLeave) {
  const Room room = plan_for({{.held = 49'000, .reserved = 50'000, .processes = 4}}, 13'000).rooms[0];
  EXPECT_LE(49'000 + 13'000 + 4 * room.loose, kRoom);
}

TEST(PlanCgroup, AReservationStaysWhileAQuarterOfTheMarginIsLeft) {
  const Room room = plan_for({{.held = 50'000, .reserved = 50'000}}, 11'800, {50'000}).rooms[0];
  EXPECT_FALSE(room.is_short);
  EXPECT_EQ(room.loose, 200);
}

TEST(PlanCgroup, WhatIsPromisedCountsOnce) {
  const uint64_t left = plan_for({{.empty = 1000, .free_to_copy = 500}}).left.all;
  EXPECT_EQ(left + 1500, plan_for({{.empty = 0}}).left.all);
}

TEST(PlanCgroup, WorkersOutboxesFitBesideTheReservation) {
  const Room room = plan_for({{.held = 50'000, .reserved = 50'000, .processes = 13}}).rooms[0];
  EXPECT_LE(room.now + 13 * room.loose, usable_frames(kRoom));
}

}  // namespace
}  // namespace farfence::host
