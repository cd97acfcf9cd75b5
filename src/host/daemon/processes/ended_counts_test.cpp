#include "host/daemon/processes/ended_counts.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

PartitionReport with_misses(uint64_t misses) {
  PartitionReport report;
  report.misses = misses;
  return report;
}

TEST(EndedCounts, ARunSoonAfterAnotherAddsToItsCounts) {
  EndedCounts ended;
  const Instant start = clock_now();
  ended.add("scan", nullptr, with_misses(100), start);
  ended.add("scan", nullptr, with_misses(1), start + 9min);
  EXPECT_EQ(ended.read(start + 9min).at("scan").misses, 101);
}

TEST(EndedCounts, CountsThatHaveExpiredDoNotComeBack) {
  EndedCounts ended;
  const Instant start = clock_now();
  ended.add("scan", nullptr, with_misses(100), start);
  EXPECT_TRUE(ended.read(start + 11min).empty());
  ended.add("scan", nullptr, with_misses(1), start + 24h);
  EXPECT_EQ(ended.read(start + 24h).at("scan").misses, 1);
}

}  // namespace
}  // namespace farfence::host
