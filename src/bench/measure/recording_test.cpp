#include "bench/measure/recording.h"

#include <gtest/gtest.h>

#include <memory>

namespace farfence::bench {
namespace {

class RecordingTest : public testing::Test {
 protected:
  RecordingTest() { meter_->thread_count = 2; }

  void read(size_t thread, int times, Duration took) {
    for (int i = 0; i < times; ++i) meter_->threads.at(thread).timings.reads.record(took);
  }

  std::unique_ptr<Meter> meter_ = std::make_unique<Meter>();
  Instant start_;
};

TEST_F(RecordingTest, CoversEveryThreadButOnlyItsOwnInterval) {
  read(0, 500, 1s);
  meter_->threads[0].process_misses = 500;
  const Recording recording(*meter_, start_);
  read(0, 50, 100ns);
  read(1, 49, 100ns);
  meter_->threads[1].timings.writes.record(120ns);
  meter_->threads[1].process_misses = 503;

  const Report report = recording.report(start_ + 1s);
  EXPECT_EQ(report.accesses, 100U);
  EXPECT_DOUBLE_EQ(report.hit_rate(), 0.97);
  EXPECT_EQ(report.longest_read, 100ns);
  EXPECT_EQ(report.longest_write, 120ns);
}

TEST_F(RecordingTest, FindsABadSecondThatTheWholeRunHides) {
  Recording recording(*meter_, start_);
  for (int second = 1; second <= 10; ++second) {
    read(0, 1000, 10ns);
    if (second == 4) read(0, 50, 120ns);
    recording.tick(start_ + second * 1s);
  }
  const Report report = recording.report(start_ + 10s);
  EXPECT_EQ(report.access_p99, 10ns);
  EXPECT_EQ(report.worst_second_p99, 120ns);
}

TEST_F(RecordingTest, CountsASecondWithoutAccessesAsAStall) {
  Recording recording(*meter_, start_);
  recording.tick(start_ + 1s);
  read(0, 1000, 10ns);
  EXPECT_EQ(recording.report(start_ + 2s).worst_second_p99, 1s);
}

}  // namespace
}  // namespace farfence::bench
