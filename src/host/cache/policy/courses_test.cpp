#include "host/cache/policy/courses.h"

#include <gtest/gtest.h>

#include <vector>

namespace farfence::host {
namespace {

TEST(LastPass, DropsAStrayVisitButNotARegionsOnlyStep) {
  constexpr Page kFirst = 7 * kRegionPages;
  constexpr Page kSecond = 3 * kRegionPages;
  constexpr Page kThird = 5 * kRegionPages;
  LastPass course;
  for (const Page region : {kFirst, kThird, kSecond, kThird}) course.enter(region);

  EXPECT_EQ(course.enter(kFirst), 0);
  for (const uint64_t step : {1, 2, 3}) course.repeat(step);
  for (const uint64_t step : {1, 2}) course.note_error(step);

  std::vector<Page> next_time;
  for (uint64_t step = 4; step < 10; ++step) {
    if (const auto region = course.region_at(step)) next_time.push_back(*region);
  }
  EXPECT_EQ(next_time, (std::vector{kFirst, kSecond, kThird}));
}

}  // namespace
}  // namespace farfence::host
