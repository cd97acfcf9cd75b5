#include <gtest/gtest.h>

#include "base/dice.h"
#include "bench/must.h"
#include "sim_process.h"

namespace farfence::cache_sim {
namespace {

using bench::must;

constexpr uint32_t kScanFrames = 8192;
constexpr uint32_t kScanPages = 16 * kScanFrames;

// A process that has filled many times its cache.
class ReadAheadTest : public testing::Test {
 protected:
  struct Counts {
    double misses;  // For each touch.
    double fetched;
  };

  ReadAheadTest() {
    play(kScanPages, [](uint32_t step) { return step; });
  }

  Counts play(uint32_t steps, const std::function<Page(uint32_t)>& page_at) {
    const uint64_t misses = process_.misses();
    const uint64_t fetched = process_.fetched();
    for (uint32_t step = 0; step < steps; ++step) now_ += 1us + process_.touch(page_at(step), now_);
    return {static_cast<double>(process_.misses() - misses) / steps,
            static_cast<double>(process_.fetched() - fetched) / steps};
  }
  void expect_streamed(uint32_t steps, const std::function<Page(uint32_t)>& page_at) {
    const Counts counts = play(steps, page_at);
    EXPECT_LT(counts.misses, 0.02);
    EXPECT_LT(counts.fetched, 1.2);
  }

  Instant now_{1h};
  std::unique_ptr<host::Cache> cache_ = must(host::Cache::create({.bytes = kScanFrames * kPageBytes}));
  std::unique_ptr<host::CacheRun> run_ = must(cache_->open_run({}, {}, now_));
  SimProcess process_{*run_, kScanPages, now_};
  Dice dice_{1};
};

TEST_F(ReadAheadTest, Forward) {
  expect_streamed(kScanPages, [](uint32_t step) { return step; });
}
TEST_F(ReadAheadTest, Backward) {
  expect_streamed(kScanPages, [](uint32_t step) { return kScanPages - 1 - step; });
}
TEST_F(ReadAheadTest, Strided) {
  expect_streamed(kScanPages / 8, [](uint32_t step) { return step * 8; });
}
TEST_F(ReadAheadTest, Columns) {
  expect_streamed(kScanPages, [](uint32_t step) { return step % 8 * (kScanPages / 8) + step / 8; });
}

TEST_F(ReadAheadTest, AsManyStridedStreamsAsAreFollowed) {
  constexpr uint32_t kStreams = 32;
  constexpr uint32_t kSpan = kScanPages / kStreams - 300;
  std::array<Page, kStreams> starts{};
  for (uint32_t index = 0; index < kStreams; ++index) starts[index] = index * kSpan + dice_.below(700);
  const auto page_at = [&](uint32_t step) { return starts[step % kStreams] + step / kStreams * 7; };
  EXPECT_LT(play(kStreams * 100, page_at).misses, 0.3);
}

TEST_F(ReadAheadTest, FinishedPassesLeaveTheWindowToTheNext) {
  const auto pass = [](uint32_t step) { return step; };
  const double first = play(kScanPages, pass).misses;
  for (int again = 0; again < 3; ++again) EXPECT_LT(play(kScanPages, pass).misses, 1.5 * first);
}

TEST_F(ReadAheadTest, TheWasteIsEstimated) {
  constexpr uint32_t kRead = 100;  // Of every 256 pages.
  constexpr uint32_t kSteps = kScanPages / 256 * kRead;
  const Counts counts =
      play(kSteps, [](uint32_t step) { return step / kRead * 77 * 256 % kScanPages + step % kRead; });
  const auto [used, wasted] = process_.policy().read_ahead_totals();
  EXPECT_NEAR(static_cast<double>(wasted) / kSteps, counts.fetched - 1, 0.1);
  EXPECT_NEAR(static_cast<double>(used + wasted) / kSteps, counts.fetched - counts.misses, 0.15);
}

TEST_F(ReadAheadTest, RecordsThatAreNotWholePages) {
  EXPECT_LT(play(kScanPages / 3, [](uint32_t step) { return step * 10'000 / kPageBytes; }).misses, 0.02);
}

TEST_F(ReadAheadTest, RandomFaultsFetchLittleElse) {
  for (const uint32_t pages : {kScanPages, 2 * kScanFrames, kScanFrames + 1024}) {
    const Counts counts = play(100'000, [&](uint32_t) { return dice_.below(pages); });
    EXPECT_LT(counts.fetched, counts.misses * 1.03) << pages;
  }
}

TEST_F(ReadAheadTest, OwnScanSparesTheHotPages) {
  const auto hot = [&](uint32_t) { return dice_.below(kScanFrames / 2); };
  play(200'000, hot);
  play(kScanPages - kScanFrames, [](uint32_t step) { return kScanFrames + step; });
  EXPECT_LT(play(10'000, hot).misses, 0.01);
}

TEST_F(ReadAheadTest, LoopThatFitsDisplacesDeadPages) {
  play(200'000, [&](uint32_t) { return kScanFrames + dice_.below(2 * kScanFrames); });
  const auto loop = [](uint32_t step) { return step % (kScanFrames / 2); };
  play(30 * kScanFrames, loop);
  EXPECT_LT(play(kScanFrames, loop).fetched, 0.05);
}

TEST(FirstTouches, AreFilledAheadOnlyWhereTheyAreDense) {
  const Instant now{1h};
  const auto cache = must(host::Cache::create({.bytes = uint64_t{1} << 30}));
  const auto run = must(cache->open_run({}, {}, now));
  Dice dice(1);

  SimProcess dense(*run, kScanPages, now);
  uint32_t faults = 0;
  for (uint32_t touch = 0; touch < 4 * kScanPages; ++touch)
    faults += dense.touch(dice.below(kScanPages), now) > 0s ? 1 : 0;
  EXPECT_LT(faults, kScanPages / 15);

  SimProcess sparse(*run, 1 << 24, now);
  for (int touch = 0; touch < 1000; ++touch) sparse.touch(dice.below(1 << 24), now);
  EXPECT_LT(sparse.held(), 1500);

  // One page in 33. Until here, a table that is to be filled looks just the same.
  SimProcess scattered(*run, 1 << 16, now);
  for (int touch = 0; touch < 2000; ++touch) scattered.touch(dice.below(1 << 16), now);
  EXPECT_LT(scattered.held(), 6000);
}

}  // namespace
}  // namespace farfence::cache_sim
