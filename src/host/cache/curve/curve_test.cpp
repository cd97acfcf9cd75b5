#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "host/cache/curve/miss_curve.h"

namespace farfence::host {
namespace {

TEST(Curve, HullTurnsACliffIntoASlope) {
  const Curve cliff = Curve::tabulate(std::array{0.0, 50.0, 99.0, 100.0, 200.0},
                                      [](double size) { return size < 100 ? 1 : 0; });
  EXPECT_DOUBLE_EQ(cliff.hull().at(25), 0.75);
  EXPECT_DOUBLE_EQ(cliff.hull().at(1000), 0);
}

TEST(Curve, FallsToZeroBeyondItsLastPoint) {
  const Curve level = Curve::tabulate(std::array{0.0, 100.0}, [](double size) { return 3 - size / 100; });
  const Curve falling = level.falling(200, 400);
  EXPECT_DOUBLE_EQ(falling.at(150), 2);
  EXPECT_DOUBLE_EQ(falling.at(300), 1);
  EXPECT_DOUBLE_EQ(falling.at(500), 0);
}

TEST(ReturnTimes, EstimatesSurvivalThoughWatchesAreCutShort) {
  constexpr double kMeanAge = 100;
  Dice dice(1);
  ReturnTimes times;
  std::multimap<double, Page> returns;
  for (Page page = 0; page < 20'000; ++page) {
    const double clock = page;
    for (auto due = returns.begin(); due != returns.end() && due->first <= clock; due = returns.erase(due)) {
      times.end(due->second, due->first, true);
    }
    times.watch(page, clock, kMeanAge / 4, dice);
    returns.emplace(clock - kMeanAge * std::log1p(-dice.fraction()), page);
    if (page % 50 == 0) times.advance(clock, 1);
  }
  const Survival survival = times.survival(0);
  EXPECT_NEAR(survival.at(kMeanAge).away, std::exp(-1), 0.02);
  EXPECT_NEAR(survival.at(5 * kMeanAge).time_away, kMeanAge, 5);
}

TEST(MissCurve, IsAStraightLineForUniformTouches) {
  // 1,000 of 4,000 pages are resident, and each page is touched once a second.
  const auto constant = [](double hazard) {
    Survival::Bands bands;
    bands.fill(hazard);
    return Survival(bands);
  };
  const Curve misses =
      estimate_misses({1000, 3000, constant(Evidence::kMisses / 3000), constant(Evidence::kSeconds)});
  for (const double pages : {250, 500, 1000, 2000, 4000}) EXPECT_NEAR(misses.at(pages), 4000 - pages, 40);
}

}  // namespace
}  // namespace farfence::host
