#include "host/daemon/stalls/trip_estimate.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

constexpr int64_t kFaults = 10'000;
constexpr Duration kSeenByDaemon = 25us;

class Trips : public testing::Test {
 protected:
  // Returns the trip after half a second of such faults.
  Duration pass(int64_t sleeps, Duration spin, Duration sleep, Duration stall = {}) {
    totals.faults += kFaults;
    totals.sleeps += sleeps;
    totals.counted += kFaults * (kSeenByDaemon + trip) + stall;
    const int64_t timed = sleep == Duration{} ? 0 : sleeps / 10;
    return trip =
               estimate.review(totals, {kFaults - sleeps, (kFaults - sleeps) * spin}, {timed, timed * sleep});
  }

  TripEstimate estimate;
  TripEstimate::Totals totals;
  Duration trip = estimate.review(totals, {}, {});
};

double microseconds(Duration time) { return to_seconds(time) * 1e6; }

TEST_F(Trips, MakeTheCountWhatThreadsHaveWaited) {
  EXPECT_NEAR(microseconds(pass(0, 35us, {})), 10, 1);
  EXPECT_NEAR(microseconds(pass(kFaults, {}, 225us)), 200, 2);
  EXPECT_NEAR(microseconds(pass(kFaults / 2, 35us, 225us)), 105, 2);
}

TEST_F(Trips, StayAsTheyWereIfNoThreadCouldBeTimed) { EXPECT_EQ(pass(kFaults, {}, {}), kUsualTrip); }

TEST_F(Trips, RecoverFromAStallThatNoTimedThreadMet) {
  EXPECT_GT(pass(kFaults, {}, 75us, 5s), Duration{});
  EXPECT_NEAR(microseconds(pass(kFaults, {}, 75us)), 50, 1);
}

TEST_F(Trips, IgnoreACountThatTheProcessHasSpoilt) {
  totals.faults += uint64_t{1} << 62;
  EXPECT_EQ(pass(0, 1ms, {}), kUsualTrip);
}

}  // namespace
}  // namespace farfence::host
