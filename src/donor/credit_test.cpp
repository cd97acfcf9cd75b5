#include "donor/credit.h"

#include <gtest/gtest.h>

#include <cmath>
#include <vector>

namespace farfence::donor {
namespace {

constexpr double kLink = 1e9;
constexpr size_t kMessageBytes = 32 << 10;
constexpr Duration kStep = 10us;
constexpr Duration kSettling = 300ms;
constexpr Duration kMeasured = 1s;

// Spaces its messages by what it wants, or by the last credit that it heard. Both are parts of the link.
struct Mover {
  Flow flow;
  double wants;
  double uses = 1;  // Of its credit.
  double credit = 1;
  Instant due{};
  double rate = 0;  // As measured.
};

class CreditTest : public testing::Test {
 protected:
  void run(double urgent = 0) {
    run_for(kSettling, urgent);
    for (Mover& mover : movers) mover.rate = 0;
    run_for(kMeasured, urgent);
  }

  void run_for(Duration time, double urgent) {
    for (const Instant end = now + time; now < end; now += kStep) {
      pool.spend_urgent(static_cast<size_t>(urgent * kLink * to_seconds(kStep)));
      for (size_t i = 0; i < movers.size(); ++i) {
        Mover& mover = movers[i];
        if (now < mover.due || mover.wants == 0) continue;
        const Duration gap(
            std::llround(1e9 * kMessageBytes / kLink / std::min(mover.wants, mover.uses * mover.credit)));
        mover.due = std::max(mover.due, now - kStep) + gap;
        mover.rate += kMessageBytes / kLink / to_seconds(kMeasured);
        const CallerId id{static_cast<uint8_t>(i), static_cast<uint8_t>(i >> 8)};
        mover.credit = pool.spend(id, mover.flow, kMessageBytes, now) / kLink;
      }
    }
  }

  [[nodiscard]] double total(Flow flow) const {
    double sum = 0;
    for (const Mover& mover : movers) sum += mover.flow == flow ? mover.rate : 0;
    return sum;
  }

  CreditPool pool{kLink};
  Instant now = Instant() + 1h;
  std::vector<Mover> movers;
};

TEST_F(CreditTest, WhatModestCallersLeaveGoesToTheRest) {
  movers = {{Flow::paging, 0.1}, {Flow::paging, 1}, {Flow::paging, 1}};
  run();
  EXPECT_NEAR(movers[0].rate, 0.1, 0.01);
  EXPECT_NEAR(movers[1].rate, 0.325, 0.02);
  movers[2].wants = 0;
  run();
  EXPECT_NEAR(movers[1].rate, 0.65, 0.02);
}

TEST_F(CreditTest, RepairAndAFleetOfWritersBothKeepTheirShares) {
  movers.assign(300, {Flow::paging, 1});
  movers.push_back({Flow::repair, 1});
  run();
  EXPECT_NEAR(total(Flow::repair), 0.4, 0.02);
  EXPECT_NEAR(total(Flow::paging), 0.35, 0.02);
  run(0.25);
  EXPECT_NEAR(total(Flow::repair), 0.35, 0.02);
  EXPECT_NEAR(total(Flow::paging), 0.15, 0.02);
}

TEST_F(CreditTest, ALoneWriterThatBeginsDuringARepairGetsItsShare) {
  movers.assign(39, {Flow::repair, 1});
  run();
  movers.push_back({Flow::paging, 1});
  run();
  EXPECT_NEAR(total(Flow::paging), 0.5, 0.02);
}

TEST_F(CreditTest, RepairAloneTakesWhatServicesLeave) {
  movers.assign(39, {Flow::repair, 1});
  run();
  EXPECT_NEAR(total(Flow::repair), 0.8, 0.01);
  run(0.25);
  EXPECT_NEAR(total(Flow::repair), 0.55, 0.01);
}

TEST_F(CreditTest, RepairThatLosesTimeOnItsPathStillRampsUpToItsShare) {
  movers = {{Flow::repair, 1, 0.6}};
  run();
  EXPECT_NEAR(movers[0].credit, 0.8, 0.01);
}

TEST_F(CreditTest, OnlyTheBurstsOfSeveralCallersAreHeld) {
  const auto burst = [&](uint8_t callers) {
    now += 1s;
    for (uint8_t i = 0; i < 40; ++i)
      pool.spend({static_cast<uint8_t>(i % callers)}, Flow::paging, kMessageBytes, now);
    return to_seconds(std::max(pool.busy_until(), now) - now) * kLink / kMessageBytes;
  };
  EXPECT_EQ(burst(1), 0);
  EXPECT_NEAR(burst(4), 38 / 0.85, 1);
}

TEST_F(CreditTest, BurstsLeaveRoomForServicesReadsOnlyOnAFastLink) {
  constexpr int kMessages = 100;
  movers.assign(4, {Flow::paging, 0.05});
  for (const auto& [speed, share] : {std::pair(1.0, 0.55), std::pair(0.5, 0.85)}) {
    pool.set_link_rate(speed * kLink);
    run(0.3 * speed);
    for (uint8_t i = 0; i < kMessages; ++i) pool.spend({i}, Flow::paging, kMessageBytes, now);
    EXPECT_NEAR(kMessages * kMessageBytes / to_seconds(pool.busy_until() - now) / (speed * kLink), share,
                0.02);
  }
}

TEST(Credit, HostsWhoseBatchRunsMissShareTheBudget) {
  constexpr int kHosts = 4;
  CreditPool pool(kLink);
  double bytes = 0;
  Instant now{1h};
  for (uint8_t turn = 0; now < Instant{1h} + kMeasured; ++turn, bytes += 4096) {
    pool.spend_on_batch_miss({static_cast<uint8_t>(turn / 3 % kHosts)}, 4096, now);
    now += Duration(static_cast<int64_t>(1e9 * 4096 / (kHosts * pool.share(Flow::paging))));
  }
  EXPECT_NEAR(bytes / kLink, 0.75, 0.02);
}

TEST_F(CreditTest, BatchMissesThatFillTheLinkShutNoWriteOut) {
  for (int miss = 0; miss < 100'000; ++miss, now += 4us)
    pool.spend_on_batch_miss({static_cast<uint8_t>(miss % 3)}, 4096, now);
  EXPECT_LE(pool.busy_until(), now);
}

TEST_F(CreditTest, DemandReadsComeOffTheTop) {
  movers = {{Flow::paging, 1}};
  run(0.25);
  EXPECT_NEAR(total(Flow::paging), 0.65, 0.01);
}

}  // namespace
}  // namespace farfence::donor
