#include <gtest/gtest.h>

#include <set>

#include "host/cache/cache.h"

namespace farfence::host {
namespace {

class PartitionPolicyTest : public testing::Test {
 protected:
  static constexpr Page kHot = 1'000'000;

  PartitionPolicyTest() { member_.frames->ask(8192); }

  void miss(Page page) {
    ahead_ = {};
    policy_.on_absent(page, Absence::remote, false, now_, ahead_);
    policy_.admit(page, Arrival::demanded);
  }

  // Reads pages in order. The `late` one is mapped with the others, but not admitted.
  void scan(Page end, std::optional<Page> late = {}) {
    std::set<Page> mapped;
    for (Page page = 0; page < end; ++page) {
      if (mapped.contains(page)) continue;
      miss(page);
      for (const PageRange range : ahead_.ranges) {
        for (Page next = range.first; next < range.end(); ++next) {
          mapped.insert(next);
          if (next != late) policy_.admit(next, Arrival::ahead);
        }
      }
    }
  }

  bool leaves_before_hot_page(Page page) {
    while (const auto victim = policy_.choose_victim()) {
      if (*victim == page || *victim == kHot) return *victim == page;
    }
    return false;
  }

  Instant now_{1h};
  std::unique_ptr<Cache> cache_ = *Cache::create({.bytes = 64 << 20});
  std::unique_ptr<CacheRun> run_ = *cache_->open_run({}, now_);
  Membership member_ = run_->join(0, 0, [] {}, now_);
  PagePolicy& policy_ = *member_.policy;
  ReadAhead ahead_;
};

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
  scan(2000, kLate);
  policy_.admit(kLate, Arrival::ahead);
  EXPECT_TRUE(leaves_before_hot_page(kLate));
}

TEST_F(PartitionPolicyTest, ThePagesThatMissedFirstDoNotAllLeaveTogether) {
  constexpr Page kApart = 4099;  // Too far for a stream.
  for (Page rank = 0; rank < 4000; ++rank) miss(rank * kApart);
  int hottest = 0;
  for (int i = 0; i < 800; ++i) hottest += policy_.choose_victim() < 400 * kApart ? 1 : 0;
  EXPECT_LT(hottest, 160);
}

}  // namespace
}  // namespace farfence::host
