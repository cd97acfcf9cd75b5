#include "donor/credit.h"

#include <gtest/gtest.h>

namespace farfence::donor {
namespace {

constexpr double kLink = 1e9;

// Moves as much as it wants, or as its credit allows. Both are parts of the link.
struct Mover {
  Flow flow;
  double wants;
  double credit = 0.01;

  [[nodiscard]] double rate() const { return std::min(wants, credit); }
};

class CreditTest : public testing::Test {
 protected:
  void run(double urgent = 0) {
    for (int step = 0; step < 200; ++step, now += 1ms) {
      pool.spend_urgent(static_cast<size_t>(urgent * kLink / 1000));
      for (size_t i = 0; i < movers.size(); ++i) {
        const CallerId id{static_cast<uint8_t>(i), static_cast<uint8_t>(i >> 8)};
        const auto bytes = static_cast<size_t>(movers[i].rate() * kLink / 1000);
        if (bytes > 0) movers[i].credit = pool.spend(id, movers[i].flow, bytes, now) / kLink;
      }
    }
  }

  [[nodiscard]] double total(Flow flow) const {
    double sum = 0;
    for (const Mover& mover : movers) sum += mover.flow == flow ? mover.rate() : 0;
    return sum;
  }

  CreditPool pool{kLink};
  Instant now = Instant() + 1h;
  std::vector<Mover> movers;
};

TEST_F(CreditTest, WhatModestCallersLeaveGoesToTheRest) {
  movers = {{Flow::paging, 0.1}, {Flow::paging, 1}, {Flow::paging, 1}};
  run();
  EXPECT_NEAR(movers[0].rate(), 0.1, 0.01);
  EXPECT_NEAR(movers[1].rate(), 0.4, 0.01);
  movers[2].wants = 0;
  run();
  EXPECT_NEAR(movers[1].rate(), 0.8, 0.01);
}

TEST_F(CreditTest, RepairKeepsItsShareAgainstAFleetOfWriters) {
  movers.assign(300, {Flow::paging, 1});
  movers.push_back({Flow::repair, 1});
  run();
  EXPECT_NEAR(total(Flow::repair), 0.3, 0.01);
  EXPECT_NEAR(total(Flow::paging), 0.6, 0.01);
}

TEST_F(CreditTest, RepairAloneLeavesHalfTheLink) {
  movers.assign(39, {Flow::repair, 1});
  run();
  EXPECT_NEAR(total(Flow::repair), 0.5, 0.01);
}

TEST_F(CreditTest, DemandReadsComeOffTheTop) {
  movers = {{Flow::paging, 1}};
  run(0.25);
  EXPECT_NEAR(total(Flow::paging), 0.65, 0.01);
}

}  // namespace
}  // namespace farfence::donor
