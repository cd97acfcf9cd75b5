// How much a host sends to find out how its donors are, and how soon it knows.
#include "host/fleet/test_fleet.h"

namespace farfence::host {
namespace {

class WatchTest : public TestFleet<40> {
 protected:
  WatchTest() { run_for(1s); }

  void put_copies_everywhere() {
    for (size_t donor = 0; donor < donors_.size(); ++donor) fleet_.copies.add_on(donor);
    run_for(7s);
  }
  // To all donors, while `meanwhile` is called all the time.
  int requests_in(Duration time, const std::function<void()>& meanwhile) {
    for (FakeDonor& donor : donors_) donor.requests = 0;
    run_until([&] { return meanwhile(), false; }, time);
    return std::transform_reduce(donors_.begin(), donors_.end(), 0, std::plus(),
                                 std::mem_fn(&FakeDonor::requests));
  }
  // As reads do that time out.
  Duration time_to_miss(std::span<const DonorIndex> dead) {
    const Instant death = now_;
    for (const DonorIndex donor : dead) {
      donors_[donor].alive = false;
      fleet_.note_late(donor);
    }
    run_until(
        [&] {
          return std::ranges::none_of(dead, [&](DonorIndex donor) { return fleet_.view()[donor].up(); });
        },
        5s);
    return now_ - death;
  }
  void answer_every_read_late() {
    for (size_t donor = 0; donor < donors_.size(); ++donor) {
      fleet_.note_late(donor);
      fleet_.note_page(donor, /*was_needed=*/true);
    }
  }
};

TEST_F(WatchTest, DonorsThatHoldNoCopiesGetLittleButAHeartbeatEverySixSeconds) {
  EXPECT_LE(requests_in(60s, [] {}), 40 * 11 + 3 * 60);
}

TEST_F(WatchTest, RepliesToLateReadsStandInForHeartbeats) {
  put_copies_everywhere();
  const int at_rest = requests_in(10s, [] {});
  EXPECT_LE(requests_in(10s, [&] { answer_every_read_late(); }), at_rest + 250);
  EXPECT_TRUE(std::ranges::all_of(fleet_.view(), &DonorView::sound));
}

TEST_F(WatchTest, ARacksDeathIsSeenAsSoonAsEverAfterMuchLateness) {
  put_copies_everywhere();
  requests_in(10s, [&] { answer_every_read_late(); });
  run_for(2ms);
  std::vector<DonorIndex> rack;
  for (DonorIndex donor = 0; donor < 40; donor += 3) rack.push_back(donor);
  EXPECT_LE(time_to_miss(rack), 75ms);
}

TEST_F(WatchTest, DonorsThatStayDeadHideNoFurtherDeath) {
  put_copies_everywhere();
  for (size_t donor = 0; donor < 40; donor += 3) donors_[donor].alive = false;
  for (const DonorIndex next : {1, 4, 7, 10}) {
    run_for(2500ms);
    EXPECT_LE(time_to_miss({&next, 1}), 75ms);
  }
}

TEST_F(WatchTest, ADonorThatServesReadsIsSilentOnlyIfNoHeartbeatPassesForASecond) {
  put_copies_everywhere();
  donors_[0].alive = false;
  fleet_.note_late(0);
  const auto is_silent = [&] {
    fleet_.note_page(0, /*was_needed=*/true);
    return !fleet_.view()[0].up();
  };
  EXPECT_FALSE(run_until(is_silent, 1s));
  EXPECT_TRUE(run_until(is_silent, 300ms));
}

TEST_F(WatchTest, AHostThatWasCutOffSendsLittleAndIsSoonBack) {
  put_copies_everywhere();
  for (FakeDonor& donor : donors_) donor.alive = false;
  run_for(5s);
  EXPECT_LE(requests_in(10s, [] {}), 10 * (50 + 40));
  for (FakeDonor& donor : donors_) donor.alive = true;
  EXPECT_TRUE(run_until([&] { return std::ranges::all_of(fleet_.view(), &DonorView::up); }, 150ms));
}

TEST_F(WatchTest, LostReadsAreRepeatedAtOnceAndLateOnesSeldom) {
  int repeats_if_lost = 0;
  int repeats_if_late = 0;
  for (int read = 0; read < 8000; ++read) {
    repeats_if_lost += int{fleet_.may_read_again(0, Repeat::timely, now_)};
    fleet_.note_page(0, /*was_needed=*/true);
    const bool repeated = fleet_.may_read_again(1, Repeat::timely, now_);
    repeats_if_late += int{repeated};
    fleet_.note_page(1, /*was_needed=*/true);
    if (repeated) fleet_.note_page(1, /*was_needed=*/false);
  }
  EXPECT_EQ(repeats_if_lost, 8000);
  EXPECT_NEAR(repeats_if_late, 1000, 20);
}

}  // namespace
}  // namespace farfence::host
