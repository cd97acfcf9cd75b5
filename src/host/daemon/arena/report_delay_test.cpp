#include "host/daemon/arena/report_delay.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

constexpr Instant kStart{1s};

TEST(ReportDelay, IsTheTimeToReadTheQueueUntilThatIsEmpty) {
  ReportDelay delay;
  EXPECT_EQ(delay.on_read(8, false, kStart), 0ms);
  delay.look(kStart, [] { return 20; });
  EXPECT_EQ(delay.on_read(10, false, kStart + 1ms), 1ms);
  EXPECT_EQ(delay.on_read(10, false, kStart + 2ms), 2ms);
  EXPECT_EQ(delay.on_read(10, false, kStart + 3ms), 2ms);
  EXPECT_EQ(delay.on_read(10, true, kStart + 4ms), 2ms);
  EXPECT_EQ(delay.on_read(1, true, kStart + 5ms), 0ms);
}

TEST(ReportDelay, OutlastsSeveralLooks) {
  ReportDelay delay;
  for (const Duration later : {0ms, 20ms, 40ms}) delay.look(kStart + later, [] { return 1; });
  EXPECT_EQ(delay.on_read(1, true, kStart + 50ms), 50ms);
}

TEST(ReportDelay, DoesNotPassFromAReportThatWasReadDuringTheCount) {
  ReportDelay delay;
  delay.look(kStart, [&] {
    delay.on_read(1, true, kStart);
    return 1;
  });
  EXPECT_EQ(delay.on_read(1, true, kStart + 10ms), 0ms);
}

}  // namespace
}  // namespace farfence::host
