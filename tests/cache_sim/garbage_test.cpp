// A service's queries beside its own allocator.
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/dice.h"
#include "bench/must.h"
#include "sim_process.h"

namespace farfence::cache_sim {
namespace {

constexpr uint32_t kServiceFrames = 16384;
constexpr uint32_t kHeapPages = 4 * kServiceFrames;
constexpr PageRange kFreeHalf{kHeapPages / 2, kHeapPages / 2};

// Threads that each take the next part of a heap, and fill its pages in no order, as Go's do.
class Allocator {
 public:
  explicit Allocator(PageRange heap) : heap_(heap) {}

  Page next(Dice& dice) {
    constexpr uint32_t kPartPages = 128;
    std::vector<Page>& left = left_[dice.below(left_.size())];
    if (left.empty()) {
      left.resize(kPartPages);
      std::iota(left.begin(), left.end(), heap_.first + (parts_++ * kPartPages % heap_.count));
      std::ranges::shuffle(left, std::minstd_rand(dice.next()));
    }
    const Page page = left.back();
    left.pop_back();
    return page;
  }

 private:
  PageRange heap_;
  std::array<std::vector<Page>, 8> left_;
  uint32_t parts_ = 0;
};

class GarbageTest : public testing::Test {
 protected:
  struct Counts {
    double misses;  // For each step.
    double fetched;
  };

  GarbageTest() {
    for (Page page = 0; page < kHeapPages; ++page) touch(page, Access::write);
  }

  // Returns whether it missed.
  bool touch(Page page, Access access) {
    const uint64_t misses = process_.misses();
    now_ += 1us + process_.touch(page, now_, access);
    return process_.misses() != misses;
  }
  Counts play(uint32_t steps, const std::function<void()>& step) {
    const uint64_t misses = process_.misses();
    const uint64_t fetched = process_.fetched();
    for (uint32_t done = 0; done < steps; ++done) step();
    return {static_cast<double>(process_.misses() - misses) / steps,
            static_cast<double>(process_.fetched() - fetched) / steps};
  }
  void allocate() { touch(allocator_.next(dice_), Access::write); }

  Instant now_{1h};
  std::unique_ptr<host::Cache> cache_ =
      bench::must(host::Cache::create({.bytes = 2 * kPageBytes * kServiceFrames}));
  std::unique_ptr<host::CacheRun> run_ = bench::must(cache_->open_run(
      {.reserve_bytes = kPageBytes * kServiceFrames, .limit_bytes = kPageBytes * kServiceFrames}, {}, now_));
  SimProcess process_{*run_, kHeapPages, now_};
  Dice dice_{1};
  Allocator allocator_{kFreeHalf};
};

TEST_F(GarbageTest, AnAllocatorSeldomWaits) {
  const Counts counts = play(4 * kFreeHalf.count, [&] { allocate(); });
  EXPECT_LT(counts.misses, 0.04);
  EXPECT_LT(counts.fetched, 1.1);
}

TEST_F(GarbageTest, QueriesKeepTheirPages) {
  uint32_t queries_misses = 0;
  const auto serve = [&] {
    queries_misses += touch(dice_.below(kServiceFrames * 3 / 4), Access::read) ? 1 : 0;
    allocate();
  };
  play(2 * kFreeHalf.count, serve);
  queries_misses = 0;
  play(4 * kFreeHalf.count, serve);
  EXPECT_LT(queries_misses, 0.02 * 4 * kFreeHalf.count);
}

TEST_F(GarbageTest, WritesAtRandomFetchNoBlocksEvenAfterAnAllocator) {
  for (const double times_cache : {1.1, 1.25, 1.5, 2.0, 4.0}) {
    play(kFreeHalf.count, [&] { allocate(); });
    const auto pages = static_cast<uint32_t>(times_cache * kServiceFrames);
    const auto write = [&] { touch(dice_.below(pages), Access::write); };
    play(10 * kServiceFrames, write);
    const Counts counts = play(10 * kServiceFrames, write);
    EXPECT_LT(counts.fetched, 1.05 * counts.misses) << times_cache;
  }
}

// Its few absent pages lie together, and so pass for garbage now and then. With no blocks it would fetch
// 0.015.
TEST_F(GarbageTest, WritesAtRandomThatNearlyFitAreFooledOnlyForAWhile) {
  play(kFreeHalf.count, [&] { allocate(); });
  const auto write = [&] { touch(dice_.below(kServiceFrames * 102 / 100), Access::write); };
  play(10 * kServiceFrames, write);
  EXPECT_LT(play(100 * kServiceFrames, write).fetched, 0.03);
}

TEST_F(GarbageTest, AWriterInOrderIsStillAStreamAfterAnAllocator) {
  play(kFreeHalf.count, [&] { allocate(); });
  Page page = 0;
  const Counts counts = play(2 * kHeapPages, [&] { touch(page++ % kHeapPages, Access::write); });
  EXPECT_LT(counts.misses, 0.02);
  EXPECT_LT(counts.fetched, 1.1);
}

}  // namespace
}  // namespace farfence::cache_sim
