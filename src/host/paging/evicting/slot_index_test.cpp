#include "host/paging/evicting/slot_index.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <ranges>

namespace farfence::host {
namespace {

TEST(SlotIndex, AgreesWithAMapAsItFillsAndEmpties) {
  SlotIndex index;
  std::map<Page, uint32_t> slots;
  std::vector<uint32_t> free(channel::kOutboxSlots);
  std::iota(free.begin(), free.end(), 0);
  Dice dice(1);
  for (int step = 0; step < 100'000; ++step) {
    const Page page = dice.below(3 * channel::kOutboxSlots) * (step % 2 == 0 ? 1 : kExtentPages);
    if (const auto known = slots.extract(page)) {
      ASSERT_EQ(index.at(page), known.mapped());
      ASSERT_EQ(free.emplace_back(index.extract(page)), known.mapped());
    } else if (!free.empty()) {
      index.insert(page, slots[page] = free.back());
      free.pop_back();
    }
    ASSERT_EQ(index.size(), slots.size());
  }
  std::vector<Page> pages = index.pages();
  std::ranges::sort(pages);
  EXPECT_TRUE(std::ranges::equal(pages, slots | std::views::keys));
}

}  // namespace
}  // namespace farfence::host
