#include "host/paging/run_waits.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

constexpr Instant kWanted{1s};

TEST(RunWaits, BlamesTheFirstDonorForWhatTheReplyDoesNotAccountFor) {
  RunWaits waits;
  waits.add_fetch(kWanted, kWanted + 100us, kWanted + 1ms, 7, {.on_link = 20us, .unread = 5us});
  EXPECT_EQ(waits.of(WaitFor::worker), 5us);
  EXPECT_EQ(waits.of(WaitFor::link), 120us);
  EXPECT_EQ(waits.of(WaitFor::donor), 875us);
  EXPECT_EQ(waits.by_donor().at(7), 875us);
}

TEST(RunWaits, BlamesNoDonorForReadAhead) {
  RunWaits waits;
  waits.add_fetch(kWanted, kNever, kWanted + 1ms, 0, {.on_link = 3ms});
  EXPECT_EQ(waits.of(WaitFor::link), 1ms);
  EXPECT_EQ(waits.of(WaitFor::donor), 0ms);
}

TEST(RunWaits, BlamesADonorForTheWaitForAFrameWhileItHoldsUpWrites) {
  RunWaits waits;
  waits.add_frame_wait(kWanted, kWanted + 10ms, {.donor = 7, .since = kWanted + 3ms, .until = kNever});
  waits.add_frame_wait(kWanted + 20ms, kWanted + 21ms,
                       {.donor = 7, .since = kWanted, .until = kWanted + 10ms});
  EXPECT_EQ(waits.of(WaitFor::frame), 4ms);
  EXPECT_EQ(waits.by_donor().at(7), 7ms);
}

}  // namespace
}  // namespace farfence::host
