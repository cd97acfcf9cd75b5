#include "base/histogram.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace farfence {
namespace {

TEST(Histogram, IsZeroWhenEmpty) {
  const Histogram histogram;
  EXPECT_EQ(histogram.count(), 0U);
  EXPECT_EQ(histogram.quantile(0.5), 0ns);
  EXPECT_EQ(histogram.longest(), 0ns);
}

TEST(Histogram, QuantilesAreAtMostOneBucketAboveTheTruth) {
  std::mt19937_64 random(1);
  std::vector<Duration> samples;
  Histogram histogram;
  for (int i = 0; i < 4096; ++i) {
    const uint64_t shift = 22 + (random() % 42);
    histogram.record(samples.emplace_back(random() >> shift));
  }
  std::ranges::sort(samples);
  for (size_t rank = 1; rank <= samples.size(); ++rank) {
    const Duration exact = samples[rank - 1];
    const Duration estimate = histogram.quantile(static_cast<double>(rank) / 4096);
    ASSERT_GE(estimate, exact);
    ASSERT_LE(estimate, exact + exact / 64);
  }
}

TEST(Histogram, ClampsWhatIsOutOfRange) {
  Histogram histogram;
  histogram.record(-1s);
  histogram.record(Duration::max());
  EXPECT_EQ(histogram.quantile(0), 0ns);
  EXPECT_EQ(histogram.longest(), Histogram::kLimit);
}

TEST(Histogram, SubtractingAnEarlierStateLeavesTheInterval) {
  Histogram histogram;
  histogram.record(1s);
  const Histogram earlier = histogram;
  histogram.record(100ns);
  histogram -= earlier;
  EXPECT_EQ(histogram.count(), 1U);
  EXPECT_EQ(histogram.longest(), 100ns);
  histogram += earlier;
  EXPECT_GE(histogram.longest(), 1s);
}

}  // namespace
}  // namespace farfence
