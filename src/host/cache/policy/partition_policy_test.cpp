#include <gtest/gtest.h>

#include <set>

#include "base/dice.h"
#include "host/cache/cache.h"

namespace farfence::host {
namespace {

class PartitionPolicyTest : public testing::Test {
 protected:
  static constexpr Page kHot = 1'000'000;

  explicit PartitionPolicyTest(const channel::RunSpec& spec = {}) : run_(*cache_->open_run(spec, {}, now_)) {
    member_.frames->ask(8192);
  }

  void miss(Page page, Absence absence = Absence::remote) {
    ahead_ = {};
    policy_.on_absent(page, absence, false, now_, ahead_);
    policy_.admit(page, Arrival::demanded);
  }

  void read(Page page, Absence absence = Absence::remote) {
    if (!mapped_.insert(page).second) return;
    miss(page, absence);
    for (const PageRange range : ahead_.ranges) {
      for (Page next = range.first; next < range.end(); ++next) {
        mapped_.insert(next);
        if (ahead_.for_write) dirty_.insert(next);
        if (next != late_) policy_.admit(next, Arrival::ahead);
      }
    }
  }

  // Reads pages in order, and then writes to those before `written`. Returns the faults that the writes took.
  int scan(Page end, Page written = 0) {
    int write_faults = 0;
    for (Page page = 0; page < end; ++page) {
      read(page);
      if (page >= written || !dirty_.insert(page).second) continue;
      policy_.on_first_write(page);
      ++write_faults;
    }
    return write_faults;
  }

  bool leaves_before_hot_page(Page page) {
    while (const auto victim = policy_.choose_victim()) {
      if (*victim == page || *victim == kHot) return *victim == page;
    }
    return false;
  }

  Instant now_{1h};
  std::unique_ptr<Cache> cache_ = *Cache::create({.bytes = 64 << 20});
  std::unique_ptr<CacheRun> run_;
  MemberRecord record_;
  Membership member_ = run_->join(0, 0, record_, [] {}, now_);
  PagePolicy& policy_ = *member_.policy;
  ReadAhead ahead_;
  std::set<Page> mapped_;
  std::set<Page> dirty_;
  std::optional<Page> late_;  // Mapped with its batch, but not admitted.
};

TEST_F(PartitionPolicyTest, AWriterThatGoesFarAmongShortRunsIsStreamed) {
  constexpr Page kWritten = 1024;
  Page next_run = kHot;
  const auto read_short_run = [&] {
    for (Page page = next_run; page < next_run + 6; ++page) read(page);
    next_run += 5000;
  };
  for (int run = 0; run < 200; ++run) read_short_run();
  int misses = 0;
  for (Page page = 0; page < kWritten; ++page) {
    misses += mapped_.contains(page) ? 0 : 1;
    read(page);
    if (dirty_.insert(page).second) policy_.on_first_write(page);
    read_short_run();
  }
  EXPECT_LT(misses, 40);
}

TEST_F(PartitionPolicyTest, ReadAheadFitsTheFramesBeyondAReservation) {
  constexpr Page kReserved = 8192;
  ASSERT_TRUE(
      run_->change({.reserve_bytes = kReserved * kPageBytes, .limit_bytes = kReserved * kPageBytes}, now_));
  cache_->tick(now_);
  ASSERT_EQ(member_.frames->reserved(), kReserved);
  scan(2 * kReserved);
  EXPECT_LE(*mapped_.rbegin(), 2 * kReserved + eviction_slack(kReserved));
  EXPECT_GT(*mapped_.rbegin(), 2 * kReserved);
}

TEST_F(PartitionPolicyTest, AScansPageGainsNothingByWaitingToLeave) {
  miss(kHot);
  scan(2000);
  const Page victim = policy_.choose_victim().value_or(kHot);
  policy_.put_back(victim);
  EXPECT_TRUE(leaves_before_hot_page(victim));
}

TEST_F(PartitionPolicyTest, AScansPageGainsNothingByBeingAdmittedAfterItsUse) {
  constexpr Page kLate = 500;
  miss(kHot);
  late_ = kLate;
  scan(2000);
  policy_.admit(kLate, Arrival::ahead);
  EXPECT_TRUE(leaves_before_hot_page(kLate));
}

TEST_F(PartitionPolicyTest, AScanThatRewritesIsSparedMostWriteFaults) {
  EXPECT_LT(scan(50'000, 50'000), 200);
}

TEST_F(PartitionPolicyTest, AScanThatStopsWritingStopsComingInDirty) {
  scan(50'000, 100);
  EXPECT_LT(dirty_.size(), 1000);
}

TEST_F(PartitionPolicyTest, AReaderThatPassesWhereAWriterStoppedComesInClean) {
  scan(2000, 2000);
  for (const Page page : std::exchange(mapped_, {})) policy_.forget(page);
  dirty_.clear();
  now_ += 300ms;
  scan(4000);
  EXPECT_EQ(dirty_.size(), 0);
}

TEST_F(PartitionPolicyTest, ThePagesThatMissedFirstDoNotAllLeaveTogether) {
  constexpr Page kApart = 4099;  // Too far for a stream.
  for (Page rank = 0; rank < 4000; ++rank) miss(rank * kApart);
  int hottest = 0;
  for (int i = 0; i < 800; ++i) hottest += policy_.choose_victim() < 400 * kApart ? 1 : 0;
  EXPECT_LT(hottest, 160);
}

// Short runs, roughly in order, as small record batches are read.
TEST_F(PartitionPolicyTest, ASweepGetsItsRegionsWritableOnlyWhileItWrites) {
  constexpr Page kPass = 100'000;
  const auto sweep = [&](Page first, bool writes) {
    Page write_faults = 0;
    for (Page step = first; step < first + kPass; ++step) {
      const Page page = step ^ 0b101'0000 ^ (step << 1 & 0b11'0000);
      read(page);
      if (!writes || !dirty_.insert(page).second) continue;
      policy_.on_first_write(page);
      ++write_faults;
    }
    return write_faults;
  };
  sweep(0, false);
  EXPECT_TRUE(dirty_.empty());
  EXPECT_LT(sweep(kPass, true), kPass / 10);
  sweep(2 * kPass, false);
  EXPECT_LT(dirty_.size(), kPass + kPass / 10);
}

class ServicesPolicyTest : public PartitionPolicyTest {
 protected:
  ServicesPolicyTest() : PartitionPolicyTest({.reserve_bytes = 32 << 20}) {}

  // Clears new memory, and then misses at random with no frame to spare. Returns how many of those pages
  // left.
  size_t evicted_after_clearing(Page pages) {
    Dice dice(1);
    const auto miss_at_random = [&] { read(kHot + static_cast<Page>(dice.below(10'000'000))); };
    for (int count = 0; count < 4000; ++count) miss_at_random();
    for (Page page = 0; page < pages; ++page) read(page, Absence::fresh);
    size_t evicted = 0;
    now_ += 2s;
    for (int count = 0; count < 3000; ++count) {
      miss_at_random();
      evicted += policy_.choose_victim() < pages ? 1 : 0;
    }
    return evicted;
  }
};

TEST_F(ServicesPolicyTest, ANewSlabStaysUntilItIsUsed) { EXPECT_LE(evicted_after_clearing(256), 32U); }

TEST_F(ServicesPolicyTest, ALongFillLeavesFirst) { EXPECT_GE(evicted_after_clearing(2048), 2000U); }

}  // namespace
}  // namespace farfence::host
