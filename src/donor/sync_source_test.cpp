#include "donor/sync_source.h"

#include <gtest/gtest.h>

namespace farfence::donor {
namespace {

// The rates are in MiB a second.
bool is_found_to_crawl(double credit, double path) {
  constexpr size_t kBytes = kPagesPerPull * kPageBytes;
  const Duration time_of_reply(static_cast<int64_t>(1e9 * kBytes / (path * (1 << 20))));
  SyncSourceLink link;
  int in_flight = 0;
  bool crawls = false;
  Instant next_reply;
  for (Instant now{1h}; now < Instant(1h + 3s); now += 20us) {
    if (in_flight != 0 && now >= next_reply) {
      link.on_reply(100us, credit * (1 << 20));
      link.on_settled(kPagesPerPull, now);
      --in_flight;
      next_reply = now + time_of_reply;
    }
    for (; link.ready_at() <= now; ++in_flight) link.on_send(kBytes, now);
    crawls |= link.crawls();
  }
  return crawls;
}

TEST(SyncSourceLink, CrawlsOnlyIfItsPathIsTooSlowAndCreditIsToSpare) {
  EXPECT_TRUE(is_found_to_crawl(1000, 10));
  EXPECT_FALSE(is_found_to_crawl(1000, 100));
  EXPECT_FALSE(is_found_to_crawl(5, 10));
}

}  // namespace
}  // namespace farfence::donor
