// Read-ahead for programs that read many short runs.
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "bench/must.h"
#include "sim_process.h"

namespace farfence::cache_sim {
namespace {

using bench::must;
using Sweep = std::vector<PageRange>;

constexpr uint32_t kRunFrames = 16384;
constexpr uint32_t kRunPages = 10 * kRunFrames;

// Runs of `pages`, each `apart` from the last.
Sweep blocks(uint32_t pages, uint32_t apart, Page first = 0) {
  Sweep runs;
  for (; first + pages <= kRunPages; first += apart) runs.push_back({first, pages});
  return runs;
}

// A process that has filled many times its cache.
class RunsTest : public testing::Test {
 protected:
  // For each page read.
  struct Counts {
    double misses;
    double fetched;
    double reported_waste;
    double waits;  // Misses whose next page had not been fetched either.
  };

  RunsTest() { read({{0, kRunPages}}); }

  Sweep shuffled(Sweep runs) {
    std::ranges::shuffle(runs, random_);
    return runs;
  }

  // Reads `width` runs side by side, four pages at a time.
  Counts read(const Sweep& runs, size_t width = 1) {
    const uint64_t misses = process_.misses();
    const uint64_t fetched = process_.fetched();
    const uint64_t wasted = process_.policy().read_ahead_totals().wasted;
    double pages = 0;
    double waits = 0;
    Sweep open(width);
    for (size_t next = 0; next < runs.size() || std::ranges::any_of(open, &PageRange::count);) {
      for (PageRange& run : open) {
        if (run.count == 0 && next < runs.size()) run = runs[next++];
        for (int step = 0; step < 4 && run.count != 0; ++step, ++run.first, --run.count, ++pages) {
          if (run.count > 1 && !process_.is_resident(run.first) && !process_.is_resident(run.first + 1))
            ++waits;
          now_ += 1us + process_.touch(run.first, now_);
        }
      }
      if (now_ >= next_tick_) next_tick_ = cache_->tick(now_);
    }
    return {static_cast<double>(process_.misses() - misses) / pages,
            static_cast<double>(process_.fetched() - fetched) / pages,
            static_cast<double>(process_.policy().read_ahead_totals().wasted - wasted) / pages,
            waits / pages};
  }

  // The third of three passes.
  Counts learn(const Sweep& runs, size_t width = 1) {
    read(shuffled(runs), width);
    read(shuffled(runs), width);
    return read(shuffled(runs), width);
  }

  Instant now_{1h};
  Instant next_tick_;
  std::unique_ptr<host::Cache> cache_ = must(host::Cache::create({.bytes = kRunFrames * kPageBytes}));
  std::unique_ptr<host::CacheRun> run_ = must(cache_->open_run({}, {}, now_));
  SimProcess process_{*run_, kRunPages, now_};
  std::mt19937 random_{1};
};

TEST_F(RunsTest, AreFetchedWholeAtTheirFirstMiss) {
  // The third kind begins within a page, which it shares with its neighbour.
  for (const auto& [pages, apart] : {std::pair(16U, 16U), {64, 64}, {74, 73}, {128, 160}}) {
    const Counts counts = learn(blocks(pages, apart));
    EXPECT_LT(counts.misses, 1.4 / pages) << pages;
    EXPECT_LT(counts.fetched, 1.08) << pages;
  }
}

TEST_F(RunsTest, OfFourMiB) {
  const Counts counts = learn(blocks(1024, 1024));
  EXPECT_LT(counts.misses, 0.004);
  EXPECT_LT(counts.fetched, 1.1);
}

TEST_F(RunsTest, SideBySide) {
  const Counts counts = learn(blocks(64, 64), 100);
  EXPECT_LT(counts.misses, 1.4 / 64);
  EXPECT_LT(counts.fetched, 1.08);
}

TEST_F(RunsTest, AmongLoneMissesAreFetchedAtTheirSecond) {
  Sweep sweep = blocks(64, 80);
  std::ranges::copy(blocks(1, 80, 70), std::back_inserter(sweep));
  const Counts counts = learn(sweep);
  EXPECT_LT(counts.misses, 3.6 / 65);
  EXPECT_LT(counts.fetched, 1.1);
}

TEST_F(RunsTest, MakeAScan) {
  learn(blocks(64, 64));
  EXPECT_EQ(run_->explain().at("behaviour"), "scanning");
}

TEST_F(RunsTest, ThatAreShortMakeNoScan) {
  learn(blocks(8, 16));
  EXPECT_NE(run_->explain().at("behaviour"), "scanning");
}

TEST_F(RunsTest, AreNoLongerGuessedOnceMissesComeAlone) {
  learn(blocks(64, 64));
  const Counts counts = read(shuffled(blocks(1, 1)));
  EXPECT_LT((counts.fetched - counts.misses) * kRunPages, kRunFrames);
  const Counts later = read(shuffled(blocks(1, 1)));
  EXPECT_LT(later.fetched, 1.005 * later.misses);
}

TEST_F(RunsTest, GiveWayToAFlatScan) {
  learn(blocks(64, 64));
  EXPECT_LT(read({{0, kRunPages}}).misses, 0.004);
}

TEST_F(RunsTest, LeaveAReaderThatComesDownToAStream) {
  constexpr uint32_t kDescent = 4096;
  Sweep runs = blocks(8, 16, 2 * kDescent);
  learn(runs);
  runs = shuffled(runs);
  Sweep both;
  for (Page page = kDescent; page-- > 0;) both.insert(both.end(), {runs[page], {page, 1}});
  EXPECT_LT(read(both).misses, 1.6 / 9);  // Two for each nine pages, if each of its pages missed.
}

TEST_F(RunsTest, InARepeatedOrderAreFetchedBeforeTheyBegin) {
  const Sweep sweep = shuffled(blocks(64, 64));
  for (int pass = 0; pass < 2; ++pass) read(sweep, 16);
  const Counts counts = read(sweep, 12);  // As threads do, it keeps only roughly to its order.
  EXPECT_LT(counts.waits, 0.2 / 64);
  EXPECT_LT(counts.fetched, 1.05);
}

TEST_F(RunsTest, ThatLoopOverTwiceTheCacheKeepPartOfIt) {
  Sweep sweep = blocks(64, 64);
  sweep.resize(2 * kRunFrames / 64);
  sweep = shuffled(sweep);
  constexpr int kPasses = 16;
  double fetched = 0;
  for (int pass = 0; pass < kPasses; ++pass) fetched += read(sweep, 4).fetched / kPasses;
  EXPECT_LT(fetched, 0.9);
}

TEST_F(RunsTest, AreNoLongerFollowedOnceTheOrderChanges) {
  const Sweep sweep = shuffled(blocks(64, 64));
  for (int pass = 0; pass < 3; ++pass) read(sweep);
  const Counts counts = read(shuffled(sweep));
  EXPECT_LT(counts.fetched, 1.1);
  EXPECT_GT(counts.reported_waste, 0.01);
}

// Small record batches, roughly in order, each of eight columns of which the first few are read.
class BatchesTest : public RunsTest {
 protected:
  Counts read_columns(uint32_t columns) {
    Sweep sweep;
    for (const PageRange group : blocks(256, 256)) {
      Sweep runs;
      for (Page batch = group.first; batch < group.end(); batch += 64) {
        for (uint32_t column = 0; column < columns; ++column) runs.push_back({batch + 8 * column, 8});
      }
      std::ranges::copy(shuffled(runs), std::back_inserter(sweep));
    }
    return read(sweep, 4);
  }
};

TEST_F(BatchesTest, AreFetchedByTheRegionFromTheFirstPassIfAllColumnsAreRead) {
  const Counts counts = read_columns(8);
  EXPECT_LT(counts.misses, 0.04);
  EXPECT_LT(counts.fetched, 1.1);
  EXPECT_LT(read_columns(8).misses, 0.01);
}

TEST_F(BatchesTest, AreFetchedByTheRegionOnlyWhileAllColumnsAreRead) {
  read_columns(8);
  const Counts all = read_columns(8);
  EXPECT_LT(all.misses, 0.02);
  EXPECT_LT(all.fetched, 1.1);
  const Counts changed = read_columns(2);
  EXPECT_GT(changed.reported_waste, 0.1);
  EXPECT_LT(changed.fetched, 1.5);
  EXPECT_LT(read_columns(2).fetched, 1.25);
}

TEST_F(BatchesTest, OfSomeColumnsAreFetchedAsTheyWereTheLastTime) {
  for (const uint32_t columns : {6U, 3U}) {
    for (int pass = 0; pass < 2; ++pass) read_columns(columns);
    const Counts counts = read_columns(columns);
    EXPECT_LT(counts.misses, 0.04) << columns;  // A miss for each run would be 0.125.
    EXPECT_LT(counts.fetched, 1.15) << columns;
  }
}

}  // namespace
}  // namespace farfence::cache_sim
