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

TEST(PageQueues, ShedStaleEntriesAFewAtATime) {
  constexpr Page kPages = 100'000;
  PageQueues queues;
  for (Page page = 0; page < kPages; ++page) queues.move(page, Place::main);
  for (Page page = kPages; page-- != 0;) {
    const uint64_t before = queues.entries(Place::main);
    if (page % 100 != 0) queues.move(page, Place::away);
    ASSERT_LE(before - queues.entries(Place::main), 16);
    ASSERT_LE(queues.entries(Place::main), 3 * queues.size(Place::main) + 512);
  }
  for (Page page = 0; page < kPages; page += 100) {
    ASSERT_EQ(queues.oldest(Place::main), page);
    queues.move(page, Place::away);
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
