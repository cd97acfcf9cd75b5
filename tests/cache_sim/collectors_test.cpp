// A service's queries beside its own allocator and collector.
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

#include "base/dice.h"
#include "bench/must.h"
#include "sim_process.h"

namespace farfence::cache_sim {
namespace {

using bench::must;

constexpr uint32_t kServiceFrames = 16384;
constexpr uint32_t kHeapPages = 4 * kServiceFrames;
constexpr Toucher kQuery{.site = 1};
constexpr Toucher kMarker{.site = 2};
constexpr Toucher kAllocator{.site = 3, .writes = true};

class CollectorsTest : public testing::Test {
 protected:
  // Threads that each take the next part of a range, and go through its pages at their own pace.
  class Parts {
   public:
    Parts(std::vector<Page> firsts, uint32_t pages_each, size_t threads)
        : firsts_(std::move(firsts)), pages_each_(pages_each), left_(threads) {}

    Page next(Dice& dice) {
      std::vector<Page>& left = left_[dice.below(left_.size())];
      if (left.empty()) {
        left.resize(pages_each_);
        std::iota(left.begin(), left.end(), firsts_[taken_++ % firsts_.size()]);
        std::ranges::shuffle(left, std::minstd_rand(dice.next()));
      }
      const Page page = left.back();
      left.pop_back();
      return page;
    }

   private:
    std::vector<Page> firsts_;
    uint32_t pages_each_;
    std::vector<std::vector<Page>> left_;
    size_t taken_ = 0;
  };

  CollectorsTest() {
    for (Page page = 0; page < kHeapPages; ++page) touch(page, kAllocator);
  }

  static std::vector<Page> every(uint32_t pages, PageRange range) {
    std::vector<Page> firsts;
    for (Page first = range.first; first < range.end(); first += pages) firsts.push_back(first);
    return firsts;
  }

  // Returns whether it missed.
  bool touch(Page page, Toucher toucher) {
    const uint64_t misses = process_.misses();
    now_ += 1us + process_.touch(page, now_, toucher);
    return process_.misses() != misses;
  }
  // Of the first so many, with a few far busier than the rest.
  Page popular_page(uint32_t pages) {
    return static_cast<Page>(scramble(static_cast<uint64_t>(std::pow(pages, dice_.fraction()))) % pages);
  }
  // One that uses a quarter of the cache, a millisecond after the last.
  bool query() {
    now_ += 1ms;
    return touch(scramble(dice_.below(kServiceFrames / 4)) % (2 * kServiceFrames), kQuery);
  }
  static double share_of(uint32_t steps, const std::function<bool()>& step) {
    uint32_t count = 0;
    for (uint32_t done = 0; done < steps; ++done) count += step() ? 1 : 0;
    return static_cast<double>(count) / steps;
  }

  Instant now_{1h};
  std::unique_ptr<host::Cache> cache_ = must(host::Cache::create({.bytes = 2 * kServiceFrames * kPageBytes}));
  std::unique_ptr<host::CacheRun> run_ = must(cache_->open_run(
      {.reserve_bytes = kServiceFrames * kPageBytes, .limit_bytes = kServiceFrames * kPageBytes}, {}, now_));
  SimProcess process_{*run_, kHeapPages, now_};
  Dice dice_{1};
};

TEST_F(CollectorsTest, AnAllocatorSeldomWaitsAndLeavesTheQueriesTheirPages) {
  constexpr uint32_t kLivePages = kServiceFrames * 3 / 4;
  Parts garbage(every(128, {2 * kServiceFrames, 2 * kServiceFrames}), 128, 8);
  double allocators = 0;
  double queries = 0;
  for (int pass = 0; pass < 8; ++pass) {
    queries = 0;
    allocators = share_of(2 * kServiceFrames, [&] {
      queries += touch(dice_.below(kLivePages), kQuery) ? 1.0 / (2 * kServiceFrames) : 0;
      return touch(garbage.next(dice_), kAllocator);
    });
  }
  EXPECT_LT(allocators, 0.04);
  EXPECT_LT(queries, 0.02);
}

TEST_F(CollectorsTest, ASweepOfBlocksInNoOrderSeldomWaits) {
  std::vector<Page> firsts = every(64, {0, kHeapPages});
  std::ranges::shuffle(firsts, std::minstd_rand(1));
  Parts sweep(firsts, 64, 4);
  const uint64_t fetched = process_.fetched();
  const double m = share_of(kHeapPages, [&] { return touch(sweep.next(dice_), kMarker); });
  EXPECT_LT(m, 0.15);
  EXPECT_LT(process_.fetched() - fetched, kHeapPages * 1.1);
}

TEST_F(CollectorsTest, MissesAtRandomFetchNoBlocks) {
  for (const bool writes : {false, true}) {
    for (const double times_cache : {1.02, 1.1, 1.5, 4.0}) {
      const auto pages = static_cast<uint32_t>(times_cache * kServiceFrames);
      const auto step = [&] { return touch(dice_.below(pages), {.writes = writes}); };
      share_of(20 * kServiceFrames, step);
      const uint64_t misses = process_.misses();
      const uint64_t fetched = process_.fetched();
      share_of(20 * kServiceFrames, step);
      EXPECT_LT(process_.fetched() - fetched, (process_.misses() - misses) * 1.1) << times_cache << writes;
    }
  }
}

TEST_F(CollectorsTest, MarkingLeavesTheQueriesTheirPages) {
  double after = 0;
  for (int collection = 0; collection < 6; ++collection) {
    const double m =
        share_of(8 * kServiceFrames, [&] { return touch(dice_.below(2 * kServiceFrames), kMarker); });
    after = share_of(kServiceFrames / 4, [&] { return query(); });
    share_of(kServiceFrames, [&] { return query(); });
  }
  EXPECT_LT(after, 0.05);
}

}  // namespace
}  // namespace farfence::cache_sim
