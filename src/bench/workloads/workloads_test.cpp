#include <gtest/gtest.h>

#include <list>
#include <map>
#include <set>

#include "bench/workloads/driver.h"
#include "bench/workloads/graph.h"
#include "bench/workloads/random_reader.h"
#include "bench/workloads/scan.h"

namespace farfence::bench {
namespace {

constexpr uint32_t kPages = kMiB / kPageBytes;

std::span<std::byte> memory_of(const Graph& graph) { return std::as_writable_bytes(graph.vertices()); }
std::span<std::byte> memory_of(const CheckedPages& workload) {
  return std::as_writable_bytes(workload.pages());
}

// A checker that cannot fail proves nothing, so each is shown the faults that a pager can commit.
template <typename Subject>
class Checks : public testing::Test {
 protected:
  uint64_t wrong_reads_in_queries() {
    const uint64_t before = meter_[0].wrong_reads;
    for (int i = 0; i < 200; ++i) workload_.query(worker_);
    return meter_[0].wrong_reads - before;
  }
  uint64_t wrong_reads_in_reread() {
    const uint64_t before = meter_[0].wrong_reads;
    workload_.reread(worker_);
    return meter_[0].wrong_reads - before;
  }

  MappedArray<Meter> meter_{1, Place::local};
  Worker worker_{meter_[0], 0, 7};
  Subject workload_{WorkloadOptions{.bytes = kMiB, .seed = 7, .writes = 0.5, .hints = true}};
  std::span<std::byte> memory_ = memory_of(workload_);
};

using Subjects = testing::Types<Graph, Scan, RandomReader>;
TYPED_TEST_SUITE(Checks, Subjects);

TYPED_TEST(Checks, PassOnSoundMemory) {
  EXPECT_EQ(this->wrong_reads_in_queries(), 0U);
  EXPECT_EQ(this->wrong_reads_in_reread(), 0U);
}

TYPED_TEST(Checks, CatchAStaleCopy) {
  const std::vector<std::byte> old(this->memory_.begin(), this->memory_.end());
  ASSERT_EQ(this->wrong_reads_in_queries(), 0U);
  std::ranges::copy(old, this->memory_.begin());
  EXPECT_GT(this->wrong_reads_in_queries(), 0U);
}

TYPED_TEST(Checks, CatchAPageOfZeros) {
  std::ranges::fill(this->memory_.first(kPageBytes), std::byte{});
  EXPECT_GT(this->wrong_reads_in_queries(), 0U);
}

TYPED_TEST(Checks, CatchAPageInTheWrongPlace) {
  std::ranges::copy(this->memory_.last(kPageBytes), this->memory_.begin());
  EXPECT_GT(this->wrong_reads_in_queries(), 0U);
}

TYPED_TEST(Checks, CatchOneFlippedBitWhenRereading) {
  this->memory_.back() ^= std::byte{1};
  EXPECT_EQ(this->wrong_reads_in_reread(), 1U);
}

TEST(ScanOrder, VisitsEveryPageOnceAPass) {
  for (const Order order : {Order::forward, Order::backward, Order::columns, Order::strided}) {
    std::set<Page> seen;
    for (uint32_t step = 0; step < kPages; ++step) seen.insert(scan_page(order, step, kPages));
    EXPECT_EQ(seen.size(), kPages);
    EXPECT_EQ(*seen.rbegin(), kPages - 1);
  }
}

TEST(ScanOrder, StepsAsNamed) {
  EXPECT_EQ(scan_page(Order::backward, 1, kPages), kPages - 2);
  EXPECT_EQ(scan_page(Order::columns, kScanColumns + 1, kPages), (kPages / kScanColumns) + 1);
  EXPECT_EQ(scan_page(Order::strided, 3, kPages), 3 * kScanStride);
}

TEST(Popularity, GivesAbout97PercentHitsUnderLruAtAnySize) {
  for (const uint32_t pages : {2000U, 16384U}) {
    const Popularity popularity(pages);
    Dice dice(1);
    std::list<Page> recent;
    std::map<Page, std::list<Page>::iterator> cached;
    const uint32_t draws = 40 * pages;
    double late_misses = 0;
    for (uint32_t i = 0; i < 2 * draws; ++i) {
      const Page page = popularity.draw(dice) / kPageVertices;
      ASSERT_LT(page, pages);
      if (cached.contains(page)) {
        recent.erase(cached[page]);
      } else if (i >= draws) {
        ++late_misses;
      }
      cached[page] = recent.insert(recent.begin(), page);
      if (cached.size() > pages / 4) {
        cached.erase(recent.back());
        recent.pop_back();
      }
    }
    EXPECT_NEAR(late_misses / draws, 0.03, 0.01);
  }
}

TEST(Driver, SendsNoMoreQueriesThanItsRateAndChecksThemAll) {
  const MappedArray<Meter> meter(1, Place::local);
  const Report report = run_workload({.kind = Kind::random,
                                      .bytes = kMiB,
                                      .threads = 4,
                                      .writes = 0.5,
                                      .rate = 1000,
                                      .warm_up = 1,
                                      .sleep = true,
                                      .reread = true},
                                     500ms, meter[0]);
  EXPECT_GT(report.queries, 0U);
  EXPECT_LT(report.per_second(report.queries), 1500);
  EXPECT_EQ(report.wrong_reads, 0U);
}

TEST(Zipf, DrawsRanksByItsLaw) {
  constexpr uint32_t kRanks = 1000;
  constexpr int kDraws = 400'000;
  for (const double exponent : {0.0, 0.5, 0.99}) {
    const Zipf zipf(kRanks, exponent);
    Dice dice(1);
    std::vector<double> drawn(kRanks);
    for (int i = 0; i < kDraws; ++i) drawn.at(zipf.draw(dice)) += 1.0 / kDraws;
    double whole = 0;
    for (uint32_t rank = 1; rank <= kRanks; ++rank) whole += std::pow(rank, -exponent);
    double excess = 0;
    for (uint32_t rank = 1; rank <= kRanks; ++rank) {
      excess += drawn[rank - 1] - (std::pow(rank, -exponent) / whole);
      ASSERT_NEAR(excess, 0, 0.02) << "up to rank " << rank << " with exponent " << exponent;
    }
  }
}

}  // namespace
}  // namespace farfence::bench
