#include "host/link/link_scheduler.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

TEST(LinkScheduler, ScansDivideHalfOfTheCoresOnlyBesideUrgentReads) {
  LinkScheduler link(25'000'000'000, 12);
  std::array<int64_t, 3> scans{};
  Instant now{1h};
  const auto lanes_after_a_while = [&](size_t busy, bool urgent_reads) {
    unsigned lanes = 0;
    for (const Instant end = now + 200ms; now < end; now += 1ms) {
      if (urgent_reads) link.note_urgent_read(now);
      for (size_t scan = 0; scan < busy; ++scan) lanes = link.lanes_for_scan(scans.at(scan), now);
    }
    return lanes;
  };
  EXPECT_EQ(lanes_after_a_while(3, true), 2);
  EXPECT_EQ(lanes_after_a_while(1, true), 6);
  EXPECT_GE(lanes_after_a_while(3, false), 12);
}

}  // namespace
}  // namespace farfence::host
