// How much a host sends to find out how its donors are, and how soon it knows.
#include "host/fleet/test_fleet.h"
#include "host/paging/fetching/copy_choice.h"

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
  // Returns how long it takes until writes go around the first, or a second.
  Duration time_to_go_around(bool was_busy, size_t dead) {
    put_copies_everywhere();
    requests_in(3s, [&] {
      if (was_busy) fleet_.note_work(0);
    });
    for (size_t donor = 0; donor < dead; ++donor) donors_[donor].alive = false;
    const Instant death = now_;
    fleet_.note_late(0);
    run_until([&] { return !fleet_.view()[0].sound(); }, 1s);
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

TEST_F(WatchTest, WritesSoonGoAroundABusyDonorThatStopsAndComeBackWithIt) {
  EXPECT_LE(time_to_go_around(/*was_busy=*/true, /*dead=*/1), 12ms);
  EXPECT_TRUE(fleet_.view()[0].keeps_copies());
  donors_[0].alive = true;
  EXPECT_TRUE(run_until([&] { return fleet_.view()[0].sound(); }, 15ms));
}

TEST_F(WatchTest, AnIdleDonorHasItsWholeTimeToAnswer) {
  EXPECT_GE(time_to_go_around(/*was_busy=*/false, /*dead=*/1), 60ms);
}

TEST_F(WatchTest, SoHasABusyOneIfNoOtherAnswersEither) {
  EXPECT_GE(time_to_go_around(/*was_busy=*/true, /*dead=*/40), 60ms);
}

TEST_F(WatchTest, ASlowReadIsHeldAgainstItsDonorOnlyIfNoneIsAnswered) {
  for (int read = 0; read < 100; ++read, now_ += 100us) {
    fleet_.note_slow(0, now_);
    fleet_.note_page(0, /*was_needed=*/true);
    fleet_.note_slow(1, now_);
  }
  EXPECT_EQ(fleet_.reluctance_to_read(0), 0);
  EXPECT_NE(fleet_.reluctance_to_read(1), 0);
}

TEST_F(WatchTest, ASecondReadFollowsTheUsualTimeOfAReadAndNotItsStalls) {
  for (int read = 0; read < 1000; ++read)
    fleet_.time_read(0, now_, now_ + (read % 10 == 0 ? 3ms : 30us), true);
  EXPECT_GT(fleet_.second_read_after(0), 60us);
  EXPECT_LT(fleet_.second_read_after(0), 150us);
}

TEST_F(WatchTest, EarlyReadsAreAtMostOneInSixAndLeaveTheOthersTheirTurns) {
  int repeats = 0;
  for (int read = 0; read < 6000; ++read) {
    const bool repeated = fleet_.may_read_again(read % 40, Repeat::early, now_);
    repeats += int{repeated};
    fleet_.note_page(0, /*was_needed=*/true);
    if (repeated) fleet_.note_page(0, /*was_needed=*/false);
  }
  EXPECT_NEAR(repeats, 1000 + 64, 5);
  EXPECT_TRUE(fleet_.may_read_again(0, Repeat::timely, now_));
}

TEST_F(WatchTest, ADonorThatHasAnsweredALaterReadIsAskedAgainWhateverTheLimits) {
  const Copies order{{.ref = {.donor = 0}}, {.ref = {.donor = 1}}};
  const Instant asked = now_ - 5ms;
  while (copy_to_ask_again(order, 0, asked, asked, fleet_, now_) != nullptr) continue;
  fleet_.time_read(1, asked - 1ms, asked - 900us, /*asked_once=*/true);
  fleet_.time_read(1, asked + 1ms, asked + 1100us, /*asked_once=*/false);
  EXPECT_EQ(copy_to_ask_again(order, 0, asked, asked, fleet_, now_), nullptr);
  fleet_.time_read(1, asked + 1ms, asked + 1100us, /*asked_once=*/true);
  EXPECT_EQ(copy_to_ask_again(order, 0, asked, asked, fleet_, now_), &order[1]);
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
