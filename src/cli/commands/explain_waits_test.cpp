#include "cli/commands/explain_waits.h"

#include <gtest/gtest.h>

namespace farfence::cli {
namespace {

std::string said_of_donors(double first_share, double still_seconds) {
  admin::Json run{{"name", "service"}, {"class", "latency"}};
  run["waits"] = {
      {"seconds", 10}, {"faults", 100}, {"core_seconds", 1}, {"daemon_still_seconds", still_seconds}};
  run["waits"]["wait_seconds"]["donor"] = 4;
  run["waits"]["holders"]["donor"] = {{{"name", "d0"}, {"share", first_share}},
                                      {{"name", "d1"}, {"share", 1 - first_share}}};
  testing::internal::CaptureStdout();
  print_waits(run);
  return testing::internal::GetCapturedStdout();
}

TEST(ExplainWaits, AdvisesADrainOnlyIfOneDonorIsToBlame) {
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "on d0, or `farfence drain` it", said_of_donors(0.9, 0));
  EXPECT_PRED_FORMAT2(testing::IsNotSubstring, "drain", said_of_donors(0.5, 0));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "stood still for 40%", said_of_donors(0.9, 4));
}

}  // namespace
}  // namespace farfence::cli
