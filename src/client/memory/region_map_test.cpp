#include "client/memory/region_map.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace farfence::client {
namespace {

constexpr Usage kUsed{Usage::Kind::far, PROT_READ, true};

TEST(RegionMap, AgreesWithAnArrayAndJoinsEqualNeighbours) {
  constexpr uint32_t kPages = 200;
  const std::array<Usage, 3> usages{Usage{}, kUsed, Usage{Usage::Kind::foreign}};
  for (const Page origin : {Page{0}, kArenaPages - kPages}) {
    std::mt19937 random(origin + 1);
    RegionMap map;
    std::vector<Usage> model(kPages);
    for (int step = 0; step < 5000; ++step) {
      const uint32_t first = random() % kPages;
      const uint32_t count = 1 + (random() % std::min(30U, kPages - first));
      const Usage usage = usages.at(random() % usages.size());
      map.assign({origin + first, count}, usage);
      std::fill_n(model.begin() + first, count, usage);

      std::vector<Usage> seen;
      map.for_each({origin, kPages}, [&](const Region& region) {
        EXPECT_TRUE(seen.empty() || seen.back() != region.usage);
        seen.insert(seen.end(), region.pages.count, region.usage);
      });
      ASSERT_EQ(seen, model) << "step " << step;
      ASSERT_TRUE(map.all_free(map.find_free(count).value()));
    }
    map.assign({origin, kPages}, {});
    EXPECT_EQ(map.size(), 1);
  }
}

TEST(RegionMap, TakesTheTopOfTheSmallestHoleThatFits) {
  RegionMap map;
  map.assign({0, kArenaPages}, kUsed);
  map.assign({100, 50}, {});
  map.assign({200, 10}, {});
  EXPECT_EQ(map.find_free(4).value().first, 206);
  EXPECT_EQ(map.find_free(11).value().first, 139);
  EXPECT_FALSE(map.find_free(51));
}

TEST(RegionMap, AlignsWholeExtents) {
  RegionMap map;
  map.assign(map.find_free(1).value(), kUsed);
  EXPECT_EQ(map.find_free(2 * kExtentPages).value().first, kArenaPages - (3 * kExtentPages));
}

}  // namespace
}  // namespace farfence::client
