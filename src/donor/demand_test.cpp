#include "donor/demand.h"

#include <gtest/gtest.h>

namespace farfence::donor {
namespace {

class DemandTest : public testing::Test {
 protected:
  static constexpr CallerId kHost{1};

  void hear(uint64_t extents, uint64_t unsafe, uint32_t copies_here) {
    demand_.note(kHost, {.unsafe_extents = unsafe, .extents = extents, .largest = {extents}}, copies_here,
                 now_);
  }
  Demand::Extents told_to_another_after(Duration time) {
    demand_.tick(now_ += time);
    return demand_.note({2}, {}, 0, now_);
  }

  Instant now_{1h};
  Demand demand_;
};

TEST_F(DemandTest, ACountFallsAsItsCopiesAreFreed) {
  hear(60, 0, 40);
  demand_.note_copies(kHost, 10);
  EXPECT_EQ(told_to_another_after(1h).committed, 15);
  demand_.note_copies(kHost, 0);
  EXPECT_EQ(told_to_another_after(0s).committed, 0);
  EXPECT_EQ(demand_.largest_beside({2})[0].extents, 0);
}

TEST_F(DemandTest, ACountThatNoCopyBearsOutLastsOnlyWhileItsHostIsHeard) {
  hear(60, 0, 0);
  EXPECT_EQ(told_to_another_after(7s).committed, 60);
  EXPECT_EQ(told_to_another_after(7s).committed, 0);
}

TEST_F(DemandTest, AHostThatIsAwayRepairsNothingButKeepsItsClaimToTheRoom) {
  hear(60, 0, 40);
  demand_.note_loss_of_store(now_);
  hear(60, 0, 40);  // It has yet to notice.
  EXPECT_EQ(told_to_another_after(5s).hosts_to_repair, 1);
  hear(60, 20, 40);
  EXPECT_EQ(told_to_another_after(1h).unsafe, 0);
  EXPECT_EQ(told_to_another_after(0s).hosts_to_repair, 1);
  hear(60, 0, 40);
  EXPECT_EQ(told_to_another_after(0s).hosts_to_repair, 0);
}

}  // namespace
}  // namespace farfence::donor
