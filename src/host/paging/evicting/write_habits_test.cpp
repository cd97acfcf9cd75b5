#include "host/paging/evicting/write_habits.h"

#include <gtest/gtest.h>

#include <functional>

#include "base/dice.h"

namespace farfence::host {
namespace {

class WriteHabitsTest : public testing::Test {
 protected:
  static constexpr Page kPages = 8192;
  static constexpr int kLives = 4 * kPages;

  struct Shares {
    double of_written = 0;
    double of_unwritten = 0;
  };

  // Random pages are missed, used and evicted. Returns the shares that were guessed at.
  Shares live(const std::function<bool(Page)>& writes) {
    std::array<double, 2> lives{};
    std::array<double, 2> guesses{};
    for (int life = 0; life < kLives; ++life) {
      const Page page = dice_.below(kPages);
      const bool guessed = habits_.expects_write(page);
      const bool written = writes(page);
      habits_.on_departure(page, guessed || written);
      ++lives.at(written ? 1 : 0);
      guesses.at(written ? 1 : 0) += guessed ? 1 : 0;
    }
    return {guesses[1] / std::max(lives[1], 1.0), guesses[0] / std::max(lives[0], 1.0)};
  }

  WriteHabits habits_;
  Dice dice_{1};
};

TEST_F(WriteHabitsTest, LearnsNothingFromFillingMemory) {
  for (Page page = 0; page < kPages; ++page) habits_.on_departure(page, true);
  EXPECT_EQ(live([](Page) { return false; }).of_unwritten, 0);
}

TEST_F(WriteHabitsTest, MakesNoGuessesForAServiceThatSeldomWrites) {
  EXPECT_EQ(live([&](Page) { return dice_.chance(0.1); }).of_unwritten, 0);
}

TEST_F(WriteHabitsTest, TellsAWrittenRegionFromOneThatIsOnlyRead) {
  const Shares guessed = live([](Page page) { return page < kPages / 4; });
  EXPECT_GT(guessed.of_written, 0.85);
  EXPECT_LT(guessed.of_unwritten, 0.01);
}

TEST_F(WriteHabitsTest, TellsWrittenPagesFromTheirNeighbours) {
  const auto every_fourth = [](Page page) { return page % 4 == 0; };
  live(every_fourth);
  const Shares guessed = live(every_fourth);
  EXPECT_GT(guessed.of_written, 0.85);
  EXPECT_LT(guessed.of_unwritten, 0.01);
}

TEST_F(WriteHabitsTest, StopsGuessingSoonAfterTheWritesStop) {
  EXPECT_GT(live([](Page) { return true; }).of_written, 0.9);
  EXPECT_LT(live([](Page) { return false; }).of_unwritten, 0.1);
  EXPECT_LT(live([](Page) { return false; }).of_unwritten, 0.01);
}

class WriteSitesTest : public WriteHabitsTest {
 protected:
  static constexpr uint64_t kLookUp = 0x401000, kUpdate = 0x401200;

  // Returns the share that was guessed at.
  double miss(uint64_t site, double writes, int times) {
    int guesses = 0;
    for (int time = 0; time < times; ++time) {
      const Page page = dice_.below(kPages);
      const bool guessed = habits_.expects_write(page, site);
      if (!guessed && dice_.chance(writes)) habits_.on_first_write(page);
      guesses += guessed ? 1 : 0;
    }
    return static_cast<double>(guesses) / times;
  }
};

TEST_F(WriteSitesTest, TellsSitesApartBeforeAnyPageHasLeft) {
  EXPECT_GT(miss(kUpdate, 1, 1000), 0.9);
  EXPECT_LT(miss(kLookUp, 0.3, 1000), 0.01);
}

TEST_F(WriteSitesTest, FollowsASiteThatChangesItsWays) {
  miss(kUpdate, 1, 1000);
  miss(kUpdate, 0, 1000);
  EXPECT_EQ(miss(kUpdate, 0, 1000), 0);
  miss(kUpdate, 1, 2000);
  EXPECT_GT(miss(kUpdate, 1, 1000), 0.9);
}

}  // namespace
}  // namespace farfence::host
