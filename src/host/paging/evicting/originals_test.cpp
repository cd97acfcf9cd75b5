#include "host/paging/evicting/originals.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "base/dice.h"
#include "host/paging/evicting/comparing_odds.h"

namespace farfence::host {
namespace {

class OriginalsTest : public testing::Test {
 protected:
  static constexpr uint64_t kQuota = 3000;

  static Seal seal_for(Page page) { return std::bit_cast<Seal>(std::array{scramble(page), scramble(~page)}); }
  void note(Page page) {
    originals_.note(page, seal_for(page), kQuota, [&](Page other) {
      using enum Originals::Need;
      return dirty_.contains(other) ? dirty : clean_.contains(other) ? if_written : none;
    });
  }
  [[nodiscard]] bool has(Page page) const { return originals_.has(page, seal_for(page)); }

  Originals originals_;
  std::set<Page> dirty_;
  std::set<Page> clean_;
};

TEST_F(OriginalsTest, ANoteFitsOnlyItsOwnPageAndSeal) {
  EXPECT_FALSE(originals_.may_have(0) || originals_.has(0, {}));
  note(0);
  EXPECT_TRUE(originals_.may_have(0) && has(0));
  EXPECT_FALSE(originals_.has(1 << 20, seal_for(0)));
  for (size_t index = 0; index < 12; ++index) {
    Seal other = seal_for(0);
    other.at(index) ^= std::byte{1};
    EXPECT_FALSE(originals_.has(0, other));
  }
}

TEST_F(OriginalsTest, AnExtentsNotesAreForgottenUntilItsPagesComeAgain) {
  for (const Page page : {5U, kExtentPages}) note(page);
  originals_.forget(0);
  EXPECT_FALSE(has(5));
  EXPECT_TRUE(has(kExtentPages));
  note(5);
  EXPECT_TRUE(has(5));
}

TEST_F(OriginalsTest, DirtyPagesKeepTheirNotesWhileManyOthersComeAndGo) {
  Dice dice(1);
  while (dirty_.size() < kQuota / 2) note(*dirty_.insert(dice.below(1 << 16)).first);
  std::deque<Page> passing;
  for (uint64_t count = 0; count < 50 * kQuota; ++count) {
    note(*clean_.insert(passing.emplace_back((1 << 16) + dice.below(1 << 20))).first);
    if (passing.size() < kQuota / 2) continue;
    clean_.erase(passing.front());
    passing.pop_front();
  }
  const auto kept = [&](const std::set<Page>& pages) {
    return std::ranges::count_if(pages, [&](Page page) { return has(page); }) * 100 / std::ssize(pages);
  };
  EXPECT_GE(kept(dirty_), 98);
  EXPECT_GE(kept(clean_), 80);
}

// Returns how many of the unchanged ones were compared, and how many in all.
std::pair<int, int> compare(ComparingOdds& odds, int pages, double unchanged_share) {
  Dice dice(1);
  std::pair<int, int> compared;
  for (int page = 0; page < pages; ++page) {
    const bool unchanged = dice.chance(unchanged_share);
    if (!odds.favour_next()) continue;
    odds.note(unchanged);
    compared.first += unchanged ? 1 : 0;
    ++compared.second;
  }
  return compared;
}

TEST(ComparingOdds, FollowAProgramThatChangesItsWays) {
  ComparingOdds odds;
  EXPECT_LT(compare(odds, 100'000, 0).second, 4000);
  EXPECT_GT(compare(odds, 100'000, 0.1).first, 9500);
  EXPECT_LT(compare(odds, 100'000, 0).second, 5000);
}

}  // namespace
}  // namespace farfence::host
