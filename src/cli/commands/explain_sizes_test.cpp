#include "cli/commands/explain_sizes.h"

#include <gtest/gtest.h>

namespace farfence::cli {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

// It has 64 MiB, and seems to need 32 to stay within 1.5x.
Json service() {
  Json run{{"quota_bytes", 64 * kMebibyte}, {"limit_bytes", 0}, {"reserved_bytes", 0}};
  for (const auto& [mib, slowdown] : {std::pair(0, 3.0), std::pair(32, 1.5), std::pair(64, 1.08)})
    run["curve"].push_back({{"bytes", mib * kMebibyte}, {"slowdown", slowdown}});
  run["waits"] = {{"seconds", 10}, {"faults", 100}, {"core_seconds", 1}, {"wait_seconds", Json::object()}};
  return run;
}

TEST(ExplainSizes, AdvisesNothingByThePaceOfARunThatLacksCores) {
  Json run = service();
  EXPECT_EQ(reservation_for(run, 1.5), 32 * kMebibyte);
  run["waits"]["wait_seconds"]["core"] = 8;
  EXPECT_TRUE(reservation_for(run, 1.5).is_null());
}

TEST(ExplainSizes, AdvisesNothingThatTheCacheOrACgroupCannotHold) {
  for (const char* bound : {"reservable_bytes", "limit_bytes"}) {
    Json run = service();
    run[bound] = 31 * kMebibyte;
    EXPECT_TRUE(reservation_for(run, 1.5).is_null()) << bound;
  }
}

TEST(ExplainSizes, TheSlowdownIncludesLongWaitsForPages) {
  Json run = service();
  EXPECT_EQ(with_long_waits(run), run);
  run["waits"]["wait_seconds"]["donor"] = 4;
  EXPECT_NEAR(with_long_waits(run).at("curve").back().at("slowdown"), 10.0 / 6, 0.001);
}

}  // namespace
}  // namespace farfence::cli
