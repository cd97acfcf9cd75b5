#include "host/cache/policy/page_queues.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace farfence::host {
namespace {

// So few pages that generations wrap often, which may disturb the order but never the membership.
TEST(PageQueues, AgreeWithAModel) {
  PageQueues queues;
  std::map<Page, Place> model;
  Dice dice(1);
  for (int step = 0; step < 200'000; ++step) {
    const auto page = static_cast<Page>(kArenaPages - 1 - dice.below(40));
    const auto place = static_cast<Place>(dice.below(static_cast<uint32_t>(Place::main) + 1));
    queues.move(page, place);
    model[page] = place;
    if (place < Place::ghost) continue;
    ASSERT_EQ(queues.size(place),
              std::ranges::count(model, place, [](const auto& entry) { return entry.second; }));
    if (step % 1000 != 0) continue;
    for (const Page found : {queues.oldest(place), queues.newest(place), queues.any(place, dice)}) {
      ASSERT_EQ(model.at(found), place);
    }
  }
}

TEST(PageQueues, APageThatMovesLosesItsTurn) {
  PageQueues queues;
  for (const Page page : {1, 2, 3, 1}) queues.move(page, Place::main);
  EXPECT_EQ(queues.oldest(Place::main), 2);
  EXPECT_EQ(queues.newest(Place::main), 1);
}

}  // namespace
}  // namespace farfence::host
