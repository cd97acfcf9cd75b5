#include "client/evictor/core_offers.h"

#include <gtest/gtest.h>

namespace farfence::client {
namespace {

double share_kept(uint64_t microseconds_lost) {
  const uint64_t lost = microseconds_lost * kTicksPerMicrosecond;
  const uint64_t kept = CoreOffers::ticks_until_next(lost);
  return static_cast<double>(kept) / static_cast<double>(kept + lost);
}

TEST(CoreOffers, AnEvictorKeepsHalfItsTimeAmongQueriesAndNearlyAllBesideABusyLoop) {
  for (const uint64_t query : {1, 100, 900}) EXPECT_GE(share_kept(query), 0.5);
  for (const uint64_t slice : {1'000, 4'000, 20'000}) EXPECT_GE(share_kept(slice), 0.98);
}

}  // namespace
}  // namespace farfence::client
