#include "host/daemon/processes/namesakes.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/dice.h"

namespace farfence::host {
namespace {

constexpr uint64_t kFramesInMiB = 256;
constexpr uint64_t kReservation = 96 * kFramesInMiB;

std::optional<size_t> holder_among(const std::vector<Namesake>& runs) {
  return rightful_holder(runs, kReservation);
}

TEST(Namesakes, ALeftoverShellYieldsButASmallServiceDoesNot) {
  EXPECT_EQ(holder_among({{.has_it = true, .is_detached = true, .held = kFramesInMiB}, {}}), 1);
  EXPECT_EQ(holder_among({{.has_it = true, .is_detached = true, .held = 12 * kFramesInMiB}, {}}), 0);
}

TEST(Namesakes, AServiceGetsItBackWhenItGrowsThoughItHasNoCache) {
  EXPECT_EQ(holder_among({{.is_detached = true, .committed = 90 * kFramesInMiB}, {.has_it = true}}), 0);
}

TEST(Namesakes, ARunThatUsesItKeepsIt) {
  EXPECT_EQ(holder_among({{.is_detached = true, .held = 90 * kFramesInMiB},
                          {.has_it = true, .held = 30 * kFramesInMiB}}),
            1);
}

TEST(Namesakes, NoRunGivesUpALargerOneOfItsOwn) {
  EXPECT_EQ(holder_among({{.own_reservation = kReservation + 1}}), std::nullopt);
}

TEST(Namesakes, ItComesToRestWhileNoRunChanges) {
  Dice dice(1);
  for (int trial = 0; trial < 100'000; ++trial) {
    std::vector<Namesake> runs(1 + dice.below(4));
    for (Namesake& run : runs)
      run = {.is_detached = dice.chance(0.7), .held = dice.below(32 * kFramesInMiB) >> dice.below(5)};
    for (size_t move = 0; move < runs.size(); ++move) {
      const size_t heir = holder_among(runs).value();
      for (Namesake& run : runs) run.has_it = &run == &runs[heir];
    }
    ASSERT_TRUE(runs[holder_among(runs).value()].has_it) << trial;
  }
}

}  // namespace
}  // namespace farfence::host
