#include "host/fleet/fleet.h"

#include <deque>
#include <thread>

#include "host/fleet/test_fleet.h"
#include "host/paging/calls/repair_wait.h"
#include "host/replicas/clone_room.h"
#include "host/state/numbering.h"

namespace farfence::host {
namespace {

using FleetTest = TestFleet<3>;

TEST_F(FleetTest, ADonorThatDiesShortOfMemoryHoldsTheCeilingDownNoLonger) {
  donors_[0].capacity = 2;
  EXPECT_LT(ceiling_after(1s), 0.05);
  donors_[0].alive = false;
  EXPECT_NEAR(ceiling_after(12s), 2.0 / 3, 0.01);
}

TEST_F(FleetTest, ADonorIsCalledAtTheAddressThatItAnnouncesOnceItAnswersThere) {
  const Address own = donors_[1].listens_at = {2, 1};
  for (const Address further : {own, Address{3, 1}}) {
    run_for(1s);
    fleet_.discovery.add_seed(further);
    run_for(1s);
    EXPECT_EQ(fleet_.view()[1].address, own);
    EXPECT_EQ(std::ranges::count_if(fleet_.view(), &DonorView::up), 3);
  }
}

TEST_F(FleetTest, AnAllocationGoesAroundAFirewalledDonorBeforeAnyVerdict) {
  run_for(1s);
  donors_[0].firewalled = true;
  donors_[1].queue = donors_[2].queue = 20ms;  // Too slow to be witnesses for a verdict.
  Commitment commitment = commit(16);
  EXPECT_EQ(verdict_within(commitment, 250ms), channel::Refusal::none);
  EXPECT_FALSE(fleet_.view()[0].ailing());
}

TEST_F(FleetTest, ADonorThatHasYetToReadItsRequestsIsNotGoneAround) {
  run_for(1s);
  donors_[0] = {.firewalled = true, .busy = true};
  EXPECT_FALSE(comes_to_pass(&DonorView::avoided, 450ms));
  EXPECT_TRUE(comes_to_pass(&DonorView::ailing, 300ms));
  EXPECT_TRUE(fleet_.view()[0].starved);
}

TEST_F(FleetTest, ASlowDonorIsAvoidedSoonAndNamedLater) {
  run_for(1s);
  donors_[0].byte_time = kByteAt20Mbit;
  ASSERT_TRUE(comes_to_pass(&DonorView::late, 1s));
  ASSERT_TRUE(comes_to_pass(&DonorView::ailing, 2s));
  EXPECT_EQ(fleet_.view()[0].ailment, Ailment::slow);
  donors_[0].byte_time = {};
  EXPECT_TRUE(run_until([&] { return fleet_.view()[0].sound(); }, 1s));
}

TEST_F(FleetTest, ADonorThatHasTheFleetsWholeQueueIsNotGoneAround) {
  run_for(1s);
  const auto is_shunned = [](const DonorView& donor) { return !donor.sound(); };
  for (Duration& queue = donors_[0].queue; queue < 400ms; queue += 10ms)
    ASSERT_FALSE(comes_to_pass(is_shunned, 200ms)) << queue.count();
  EXPECT_FALSE(comes_to_pass(is_shunned, 20s));
}

// Heartbeats pass that queue, so each write is repeated several times before its answer comes.
TEST_F(FleetTest, ADonorThatIsBehindWithItsWritesIsNotSaidToLoseThem) {
  for (const Duration queue : {100ms, 200ms, 400ms}) {
    donors_[0].bulk_queue = queue;
    run_for(1s);
    std::deque<Sendings> writes;
    for (const Instant start = now_; now_ < start + 10s; run_for(5ms)) {
      writes.emplace_back().add(now_);
      if (std::erase_if(writes, [&](const Sendings& write) { return now_ >= write.first + queue; }) != 0)
        fleet_.note_work(0);
      for (Sendings& write : writes) {
        if (now_ < write.last + resend_write_again_after(write.last - write.first, {})) continue;
        fleet_.note_unanswered(0, write);
        write.add(now_);
      }
      // Until its first answer, it may as well be firewalled.
      ASSERT_TRUE(fleet_.view()[0].sound() || now_ < start + 2s) << queue.count();
    }
  }
}

TEST_F(FleetTest, ADonorWhoseSlowLinkOthersKeepFullIsCalledSlowAndNotDeaf) {
  run_for(1s);
  donors_[0] = {.drops_pages = true, .byte_time = kByteAt20Mbit, .queue = 50ms};
  ASSERT_TRUE(comes_to_pass(&DonorView::avoided, 500ms));
  ASSERT_TRUE(comes_to_pass(&DonorView::ailing, 3s));
  EXPECT_EQ(fleet_.view()[0].ailment, Ailment::slow);
}

TEST_F(FleetTest, ADonorThatSlowsByStepsDoesNotSetItsOwnMark) {
  run_for(1s);
  const auto ails = [&] {
    fleet_.note_overdue(0);
    return fleet_.view()[0].ailing();
  };
  for (const Duration byte_time : {kByteAt20Mbit / 4, kByteAt20Mbit / 2}) {
    donors_[0].byte_time = byte_time;
    ASSERT_FALSE(run_until(ails, 500ms));
  }
  donors_[0].byte_time = kByteAt20Mbit;
  EXPECT_TRUE(run_until(ails, 2500ms));
}

TEST_F(FleetTest, AWitnessThatIsHeldUpDoesNotClearALateDonor) {
  run_for(1s);
  donors_[1].queue = donors_[2].queue = 20ms;
  donors_[0].firewalled = true;
  ASSERT_TRUE(comes_to_pass(&DonorView::late, 1s));
  donors_[0] = {.byte_time = 2 * kByteAt20Mbit};
  EXPECT_FALSE(run_until([&] { return fleet_.view()[0].sound(); }, 500ms));
  donors_[1].queue = donors_[2].queue = {};
  EXPECT_TRUE(run_until([&] { return fleet_.view()[0].ailing(); }, 3s));
}

TEST_F(FleetTest, ALateDonorThatIsClearedByItsPeersBadSpellIsTriedAgainUnasked) {
  run_for(1s);
  donors_[0].firewalled = true;
  ASSERT_TRUE(comes_to_pass(&DonorView::late, 1s));
  donors_[0] = {.byte_time = kByteAt20Mbit, .burst = 4ms};
  donors_[1].byte_time = donors_[2].byte_time = kByteAt20Mbit;
  ASSERT_TRUE(run_until([&] { return fleet_.view()[0].sound(); }, 2s));
  donors_[1].byte_time = donors_[2].byte_time = {};
  EXPECT_TRUE(run_until([&] { return fleet_.view()[0].ailing(); }, 4s));
}

TEST_F(FleetTest, ASlowDonorHidesBehindNeitherABurstNorBusyPeers) {
  donors_[1].queue = donors_[2].queue = 1ms;
  run_for(1s);
  ASSERT_FALSE(comes_to_pass(&DonorView::avoided, 1s));
  donors_[0] = {.byte_time = kByteAt20Mbit, .burst = 3500us};
  EXPECT_TRUE(comes_to_pass(&DonorView::ailing, 3s));
}

TEST_F(FleetTest, ALinkThatPassesWholeMessagesIsSlowOnlyBesideQuickOnes) {
  run_for(1s);
  for (FakeDonor& donor : donors_) donor = {.pays_later = true, .byte_time = kByteAt20Mbit};
  donors_[0].queue = 50ms;
  EXPECT_FALSE(comes_to_pass(&DonorView::ailing, 20s));
  donors_ = {{{.pays_later = true, .byte_time = kByteAt20Mbit}}};
  ASSERT_TRUE(comes_to_pass(&DonorView::ailing, 3s));
  EXPECT_FALSE(run_until([&] { return fleet_.view()[0].sound(); }, 20s));
}

TEST_F(FleetTest, NoDonorIsCalledSlowBesideSlowOnesWhateverTheirBurstsAndQueues) {
  run_for(1s);
  for (const Duration burst : {0ms, 10ms, 100ms}) {
    for (const Duration queue : {0ms, 40ms, 100ms}) {
      for (FakeDonor& donor : donors_) donor = {.byte_time = kByteAt20Mbit, .burst = burst};
      donors_[0].queue = queue;
      EXPECT_FALSE(comes_to_pass(&DonorView::ailing, 10s)) << burst.count() << ' ' << queue.count();
    }
  }
}

TEST_F(FleetTest, DonorsThatAllLeaveRequestsUnreadAreBlamedOnlyIfItLasts) {
  run_for(1s);
  for (FakeDonor& donor : donors_) donor = {.firewalled = true, .busy = true};
  EXPECT_FALSE(comes_to_pass(&DonorView::ailing, 25s));
  EXPECT_TRUE(comes_to_pass(&DonorView::ailing, 20s));
}

TEST_F(FleetTest, ASpellInWhichNoDonorWorksIsNamedSoonAndWaitedOutForLong) {
  run_for(1s);
  for (FakeDonor& donor : donors_) donor.firewalled = true;
  Commitment commitment = commit(1);
  EXPECT_EQ(verdict_within(commitment, 10s), std::nullopt);
  EXPECT_NE(std::ranges::count(fleet_.view(), Ailment::mute, &DonorView::ailment), 0);
  EXPECT_EQ(verdict_within(commitment, 20s), std::nullopt);
  EXPECT_EQ(verdict_within(commitment, 20s), channel::Refusal::replicas);
}

TEST_F(FleetTest, ADonorThatSaysFarewellIsSilentUntilItAnswersAgain) {
  const auto hear_farewell = [&](uint64_t generation) {
    fleet_.on_reply(
        {1, 0}, wire::Writer().put(wire::Header{.kind = wire::Kind::farewell, .stamp = generation}).bytes(),
        now_);
    step();
  };
  run_for(1s);
  donors_[0].alive = false;
  hear_farewell(7);
  EXPECT_EQ(fleet_.view()[0].health, Health::up);
  hear_farewell(1);
  EXPECT_EQ(fleet_.view()[0].health, Health::silent);
  run_for(2s);
  EXPECT_EQ(fleet_.view()[0].health, Health::silent);
  donors_[0].alive = true;
  EXPECT_TRUE(run_until([&] { return fleet_.view()[0].up(); }, 300ms));
}

TEST_F(FleetTest, ADonorThatReturnsEmptyKeepsItsRoomForAnotherHostsRepair) {
  donors_ = {{{.committed = 6}, {.capacity = 10}, {.alive = false}}};
  Commitment too_much = commit(5);
  EXPECT_EQ(verdict_within(too_much, 5s), channel::Refusal::capacity);
  Commitment the_rest = commit(4);
  EXPECT_EQ(verdict_within(the_rest, 5s), channel::Refusal::none);
}

TEST_F(FleetTest, ADonorThatKeepsComingBackEmptyIsAvoided) {
  fleet_.count_single(+1);
  for (int lives = 0; lives < 6; ++lives) {
    ++donors_[0].stores_lost;
    run_for(7s);
  }
  EXPECT_EQ(std::ranges::count(fleet_.view(), Ailment::restarting, &DonorView::ailment), 1);
}

TEST_F(FleetTest, RestartsThatOverlapRefuseNoAllocation) {
  run_for(1s);
  Commitment commitment = commit(1);
  for (FakeDonor& donor : donors_) donor.firewalled = true;  // No grant slips through between two of them.
  for (size_t turn = 0; turn < 6; ++turn) {
    for (size_t donor = 0; donor < donors_.size(); ++donor) donors_[donor].alive = donor == turn % 3;
    for (const DonorIndex donor : {0, 1, 2}) fleet_.suspect(donor);
    ASSERT_EQ(verdict_within(commitment, 1s), std::nullopt) << turn;
  }
  for (FakeDonor& donor : donors_) donor = {};
  EXPECT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
}

TEST_F(FleetTest, RestartsThatOverlapRefuseNoRoomForClones) {
  Commitment commitment = commit(12);
  ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
  donors_[0].committed = 32;  // So each of its copies must move, to whichever donor lacks that extent.
  donors_[1].alive = false;
  run_for(1s);
  Standstill standstill;
  RoomClaim claim(fleet_.room, nullptr, Claim::latency, 1, kLeastCopies);
  CloneRoom room(replicas_.map, replicas_.grants, fleet_, claim, standstill, CloneRoom::Margin::none, now_);
  const auto is_refused = [&] { return room.step(now_) == channel::Refusal::capacity; };
  ASSERT_FALSE(run_until(is_refused, 1500ms));
  donors_[2].alive = false;
  fleet_.suspect(2);
  EXPECT_FALSE(run_until(is_refused, 2800ms));
  EXPECT_TRUE(run_until(is_refused, 2s));
}

// The donors return while the daemon is paused, and the call is the first to run afterwards.
class PausedDaemonTest : public FleetTest {
 protected:
  void SetUp() override {
    Commitment commitment = commit(12);
    ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
    donors_[1].alive = donors_[2].alive = false;
    for (const DonorIndex donor : {1, 2}) fleet_.suspect(donor);
    run_for(500ms);
  }
  std::optional<channel::Refusal> verdict_across_pause(auto& call) {
    std::optional<channel::Refusal> verdict;
    const auto has_verdict = [&] { return (verdict = call.step(now_)).has_value(); };
    EXPECT_FALSE(run_until(has_verdict, 500ms));
    now_ += 4500ms;
    donors_[1].alive = donors_[2].alive = true;
    run_until(has_verdict, 2s);
    return verdict;
  }
};

TEST_F(PausedDaemonTest, RefusesNoAllocation) {
  Commitment commitment(replicas_.map, replicas_.grants, fleet_, {12}, Claim::latency);
  EXPECT_EQ(verdict_across_pause(commitment), channel::Refusal::none);
}

TEST_F(PausedDaemonTest, RefusesNoFork) {
  RepairWait wait(replicas_, fleet_, repair_, Claim::latency, now_);
  EXPECT_EQ(verdict_across_pause(wait), channel::Refusal::none);
}

TEST_F(PausedDaemonTest, RefusesNoRoomForClones) {
  Standstill standstill;
  RoomClaim claim(fleet_.room, nullptr, Claim::latency, 1, kLeastCopies);
  donors_[0].committed = 32;
  CloneRoom room(replicas_.map, replicas_.grants, fleet_, claim, standstill, CloneRoom::Margin::none, now_);
  EXPECT_NE(verdict_across_pause(room), channel::Refusal::capacity);
}

TEST_F(FleetTest, AnAllocationThatOneDonorsReturnMakesPossibleWaitsForNoOther) {
  donors_[1].alive = donors_[2].alive = false;
  Commitment commitment = commit(1);
  ASSERT_EQ(verdict_within(commitment, 500ms), std::nullopt);
  donors_[1].alive = true;
  EXPECT_EQ(verdict_within(commitment, 500ms), channel::Refusal::none);
}

TEST_F(FleetTest, APageIsFoundLostEvenIfOneSyncCannotNameAllItsHolders) {
  Commitment commitment = commit(1);
  ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
  replicas_.record.extents[0].written = true;
  for (FakeDonor& donor : donors_) donor.rescued_ticket = wire::ticket_of(replicas_.map.first_ticket(), 0);
  for (const Copy& copy : replicas_.map.copies(0)) replicas_.map.set_complete(0, copy.id(), false);
  const auto holders = [&] { return replicas_.map.copies(0).size() + replicas_.map.spares(0).size(); };
  for (const DonorIndex donor : {0, 1, 2}) fleet_.suspect(donor);
  ASSERT_TRUE(run_until([&] { return holders() == 5; }, 1s));
  ASSERT_FALSE(page_.lost);
  EXPECT_TRUE(run_until([&] { return page_.lost; }, 5s));
}

TEST_F(FleetTest, NoPageIsFoundLostUntilEveryListOfDonorsHasBeenReadToItsEnd) {
  donors_[2].lists_more = true;
  Commitment commitment = commit(1);
  ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
  run_for(1s);
  replicas_.record.extents[0].written = true;
  for (const Copy& copy : replicas_.map.copies(0)) replicas_.map.set_complete(0, copy.id(), false);
  EXPECT_FALSE(run_until([&] { return page_.lost; }, 5s));
  donors_[2].lists_more = false;
  EXPECT_TRUE(run_until([&] { return page_.lost; }, 5s));
}

// As after a suspension, the host's clock shows no gap since it heard the donor that has died.
TEST_F(FleetTest, ACopyIsFreedOnlyOnceBothKeepersHaveAnsweredAnew) {
  Commitment commitment = commit(1);
  ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
  replicas_.record.extents[0].written = true;
  const Copies copies = replicas_.map.copies(0);
  const DonorIndex third = 3 - copies[0].donor() - copies[1].donor();
  const auto give_up_a_third = [&] {
    const CopyRef copy = fleet_.copies.add_on(third);
    replicas_.map.add(0, copy);
    replicas_.map.set_granted(0, copy.id, /*cloned=*/true);
    run_for(1s);
  };
  give_up_a_third();
  ASSERT_EQ(donors_.at(third).frees, 1);
  donors_.at(copies[1].donor()).alive = false;
  give_up_a_third();
  EXPECT_EQ(donors_.at(third).frees, 1);
}

// In both of these, the other donors may meanwhile have filled that copy, and be counting on it.
TEST_F(FleetTest, AFreeThatHasWaitedLongForItsDonorIsVoid) {
  Commitment commitment = commit(1);
  ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
  run_for(1s);
  const Copy copy = replicas_.map.copies(0).front();
  FakeDonor& donor = donors_.at(copy.donor());
  donor = {.alive = false};
  ASSERT_TRUE(comes_to_pass([](const DonorView& seen) { return !seen.up(); }, 3s));
  replicas_.map.close(0);
  run_for(wire::kHostAwayAfter);
  donor.alive = true;
  run_for(2s);
  ASSERT_TRUE(fleet_.view()[copy.donor()].up());
  EXPECT_EQ(donor.frees, 0);
}

TEST_F(FleetTest, ACopyWhoseGrantWentUnansweredIsNotFreedUnseen) {
  Commitment commitment = commit(1);
  ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
  replicas_.record.extents[0].written = true;
  const Copies copies = replicas_.map.copies(0);
  const DonorIndex third = 3 - copies[0].donor() - copies[1].donor();
  replicas_.map.add(0, fleet_.copies.add_on(third));
  replicas_.map.remove(0, replicas_.map.copies(0).back().id());
  run_for(1s);
  EXPECT_EQ(donors_.at(third).frees, 0);
}

// These donors never count it, as if each heartbeat had overtaken the grant.
TEST_F(FleetTest, AShutdownWaitsForACopyThatIsNewerThanItsDonorsCount) {
  run_for(1s);
  const CopyRef copy = fleet_.copies.add_on(0);
  EXPECT_TRUE(fleet_.copies.some_to_free(/*any=*/true));
  run_for(10s);
  fleet_.copies.release(copy);
  EXPECT_TRUE(fleet_.copies.some_to_free(/*any=*/true));
  run_for(10s);
  EXPECT_FALSE(fleet_.copies.some_to_free(/*any=*/true));
}

class BlindSpellTest : public testing::Test {
 protected:
  BlindSpellTest() {
    record_.as<HostRecord>()->donor_count = 2;
    hear(0, 10s);
    hear(1, 10s);
    spell_.on_new_copy(kNow);
  }

  // No clock or date ever moves.
  void hear(DonorIndex donor, Duration uptime, std::optional<uint64_t> request = {}) {
    spell_.on_answer(donor, {.clock = kNow, .uptime = uptime, .date = 1h}, ++last_request_, kNow);
    spell_.on_list(donor, request.value_or(last_request_));
  }

  static constexpr Instant kNow{100s};
  Mapping record_ = Mapping::zeroed(sizeof(HostRecord));
  BlindSpell spell_{*record_.as<HostRecord>()};
  uint64_t last_request_ = 0;
};

TEST_F(BlindSpellTest, BeginsWhenAllRestartWhateverTheClocksSay) {
  hear(0, 5s);
  hear(1, 5s);
  hear(0, 5s);
  EXPECT_TRUE(spell_.lasts());
  spell_.end();
  hear(1, 5s);
  EXPECT_FALSE(spell_.lasts());
}

TEST_F(BlindSpellTest, DonorsThatRestartInTurnRemainWitnesses) {
  hear(0, 5s);
  EXPECT_TRUE(spell_.wants_list_of(1));
  hear(1, 10s);
  EXPECT_FALSE(spell_.wants_list_of(1));
  hear(1, 5s);
  EXPECT_FALSE(spell_.lasts());
}

TEST_F(BlindSpellTest, AListFromBeforeAPauseMakesNoWitness) {
  const uint64_t before_the_pause = ++last_request_;
  hear(0, 5s);
  hear(1, 10s, before_the_pause);
  hear(1, 5s);
  EXPECT_TRUE(spell_.lasts());
}

TEST(Numbering, ARestoredStateSkipsTheVersionsSinceWhateverTheDate) {
  const Mapping file = Mapping::zeroed(sizeof(HostRecord));
  HostRecord& host = *file.as<HostRecord>();
  host.boot.version_origin =
      new_version_origin() + Duration(24h) / kTimeOfVersion;  // It is a day earlier now.
  const wire::Version in_backup = host.last_version = host.boot.version_origin;
  skip_numbers_in_doubt(host);
  const wire::Version used = host.last_version += 1000;
  std::this_thread::sleep_for(1ms);
  host.last_version = in_backup;
  skip_numbers_in_doubt(host);
  EXPECT_GT(host.last_version, used);
}

TEST_F(FleetTest, ANameThatADonorUsesAlreadyIsNeitherFreedNorGivenAgain) {
  run_for(1s);
  for (FakeDonor& donor : donors_) donor.taken_name = 1;
  Commitment commitment = commit(1);
  ASSERT_EQ(verdict_within(commitment, 5s), channel::Refusal::none);
  run_for(1s);
  for (const FakeDonor& donor : donors_) EXPECT_EQ(donor.frees, 0);

  const wire::CopyId next = record_.as<HostRecord>()->last_copy + 1;
  fleet_.copies.restore({{CopyRef{.id = next, .donor = 0}}});
  EXPECT_NE(wire::CopyId{fleet_.copies.add_on(0).id}, next);
}

TEST_F(FleetTest, ADenialHoldsOnlyForThePagesAndVersionsThatWereAskedFor) {
  Commitment commitment = commit(1);
  ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
  const Copy target = replicas_.map.copies(0)[0];
  const wire::Version old = fleet_.next_version();
  Inquest inquest(replicas_.map, fleet_);
  inquest.doubt(0);
  ASSERT_TRUE(run_until([&] { return inquest.question_for(0, target, 0).census != 0; }, 1s));
  const auto proved_by_next_sync = [&](const ExtentVersions& lacking) {
    inquest.note_denial(0, inquest.question_for(0, target, 0), lacking);
    return inquest.proves_loss(0, target.id());
  };
  EXPECT_TRUE(proved_by_next_sync({old}));
  EXPECT_FALSE(proved_by_next_sync({old, old}));  // That one named no source.
  EXPECT_TRUE(proved_by_next_sync({old, old}));
  EXPECT_TRUE(proved_by_next_sync({0, old}));
  EXPECT_FALSE(proved_by_next_sync({0, fleet_.next_version()}));
}

TEST_F(FleetTest, ACopyThatWasGrantedByTheWrongDonorCanBeKeptThere) {
  Commitment commitment = commit(1);
  ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
  const Copies copies = replicas_.map.copies(0);
  const DonorIndex meant = 3 - copies[0].donor() - copies[1].donor();
  const DonorIndex wrong = copies[1].donor();
  donors_.at(meant).firewalled = true;
  replicas_.grants.add_copy_on(0, meant, wire::kFullCeiling);
  const wire::CopyId name = replicas_.map.copies(0).back().id();
  replicas_.grants.send(outgoing_, now_);
  for (const wire::CopyId id : {name, copies[1].id()}) replicas_.map.remove(0, id);
  for (const DonorIndex full : {meant, wrong}) fleet_.placer.note_full(full, wire::kFullCeiling);
  donors_.at(wrong) = {.committed = 48, .rescued_ticket = replicas_.map.first_ticket(), .stray = name};
  fleet_.suspect(wrong);
  EXPECT_TRUE(run_until([&] { return replicas_.map.safe(0); }, 1s));
}

TEST_F(FleetTest, ADonorThatReturnsIsAuditedWithoutWaitingForItsReplacement) {
  Commitment commitment = commit(1);
  ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
  replicas_.record.extents[0].written = true;
  const Copies copies = replicas_.map.copies(0);
  FakeDonor& absent = donors_.at(copies[0].donor());
  FakeDonor& replacement = donors_.at(3 - copies[0].donor() - copies[1].donor());
  absent.alive = replacement.finishes_syncs = false;
  replicas_.map.set_complete(0, copies[0].id(), false);
  replicas_.map.note_waiter(0, Waiter::read);
  ASSERT_TRUE(run_until([&] { return replacement.syncs != 0; }, 1s));
  absent.alive = true;
  EXPECT_TRUE(run_until([&] { return absent.syncs != 0; }, 300ms));
}

TEST_F(FleetTest, ALongRangeIsSpreadOverAllDonorsAndAskedForInFewMessages) {
  constexpr Extent kExtents = 20'000;
  for (FakeDonor& donor : donors_) donor.capacity = 4 * kExtents;
  run_for(1s);
  const int requests = donors_[0].requests;
  Commitment commitment = commit(kExtents);
  ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
  EXPECT_LT(donors_[0].requests - requests, 30);
  EXPECT_TRUE(replicas_.map.tally().all_are_whole());
  EXPECT_EQ(replicas_.map.tally().recount(), fleet_.sums());
  EXPECT_FALSE(replicas_.map.has_changed());
  std::map<DonorIndex, int> in_first_part;
  for (Extent extent = 0; extent < 64; ++extent) {
    for (const Copy& copy : replicas_.map.copies(extent)) ++in_first_part[copy.donor()];
  }
  EXPECT_EQ(in_first_part.size(), 3);
  replicas_.release_all();
  EXPECT_EQ(fleet_.sums(), ExtentSums{});
  EXPECT_TRUE(std::ranges::none_of(fleet_.view(), &DonorView::committed_extents));
}

TEST_F(FleetTest, ALongRangeGoesAroundADonorThatDiesOrLosesItsGrants) {
  constexpr Extent kExtents = 5'000;
  for (FakeDonor& donor : donors_) donor.capacity = 4 * kExtents;
  for (const bool dies : {false, true}) {
    donors_[0].loses_grants = false;
    run_for(60s);
    donors_[0].alive = !dies;
    donors_[0].loses_grants = !dies;
    Commitment commitment = commit(kExtents);
    ASSERT_EQ(verdict_within(commitment, 3s), channel::Refusal::none);
    EXPECT_TRUE(run_until([&] { return replicas_.map.tally().all_are_whole(); }, 100ms));
    replicas_.release_all();
  }
}

TEST_F(FleetTest, ALongRangeMayTakeTheLastOfTheRoomButNoMore) {
  for (FakeDonor& donor : donors_) donor.capacity = 6'000;
  run_for(1s);
  Commitment too_much = commit(6'001);
  EXPECT_EQ(verdict_within(too_much, 10s), channel::Refusal::capacity);
  EXPECT_TRUE(replicas_.map.open_extents().empty());
  Commitment nearly_all = commit(5'995);
  EXPECT_EQ(verdict_within(nearly_all, 10s), channel::Refusal::none);
}

// A job that was counted twice would never be given back, and no balancing would start again.
TEST_F(FleetTest, AMoveOfAnExtentThatIsQueuedForRepairCountsOnce) {
  constexpr Extent kExtents = 8000;
  for (FakeDonor& donor : donors_) donor.capacity = 4 * kExtents;
  run_for(1s);
  Commitment commitment = commit(kExtents);
  ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
  run_for(100ms);
  page_.lost = true;  // So every sync succeeds.
  repairs_run_ = false;
  donors_[0].committed = 2 * kExtents;
  ASSERT_TRUE(run_until([&] { return !fleet_.balancer.moves().empty(); }, 10s));
  while (fleet_.balancer.moves().size() > 4) ASSERT_TRUE(fleet_.balancer.claim_move({.from = 0}));

  for (Extent extent = 0; extent < kExtents; ++extent) replicas_.record.extents[extent].written = true;
  for (Extent extent = 0; extent <= 8; ++extent)  // As many as may be repaired at once.
    replicas_.map.set_complete(extent, replicas_.map.copies(extent)[0].id(), false);
  donors_[0].committed = 0;
  donors_[1].draining = true;
  fleet_.suspect(1);
  ASSERT_TRUE(run_until([&] { return replicas_.map.view()[1].draining; }, 10ms));
  repairs_run_ = true;
  run_for(20s);
  int jobs = 0;
  while (fleet_.repairs.begin()) ++jobs;
  EXPECT_EQ(jobs, 30);
}

TEST_F(FleetTest, AForgottenHostTakesNoRoomThatIsLeftOnOneDonorOfAFullFleet) {
  Commitment commitment = commit(8);
  ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
  donors_ = {{{.committed = 32}, {.committed = 32}, {.committed = 28}}};  // Of the 32 that each may grant.
  run_for(7s);
  for (Extent extent = 0; extent < 8; ++extent) {
    for (const Copy& copy : replicas_.map.copies(extent)) replicas_.map.remove(extent, copy.id());
  }
  run_for(2s);
  for (Extent extent = 0; extent < 8; ++extent) EXPECT_EQ(replicas_.map.copies(extent).size(), 0);
}

TEST(Balance, ALateDonorStartsNoMoveAmongTheOthers) {
  FleetView fleet;
  std::vector<size_t> copies{130, 100, 120, 180};
  for (const size_t held : copies) {
    fleet.push_back({.domain = static_cast<uint32_t>(fleet.size()),
                     .health = Health::up,
                     .capacity_extents = 1000,
                     .committed_extents = static_cast<uint32_t>(held)});
  }
  fleet[3].late = true;
  std::mt19937_64 random;
  for (int round = 0; round < 20; ++round)
    EXPECT_EQ(std::ranges::count(plan_moves(fleet, excesses_in(fleet), copies, random), 0, &Move::from), 0);
}

// Two donors alone could be filled. With a third, those two must be able to stand in for each other.
TEST_F(FleetTest, AHostThatHasJustStartedWaitsToHearEveryDonorsSize) {
  donors_[2] = {.capacity = 4, .queue = 50ms};
  Commitment commitment = commit(8);
  EXPECT_EQ(verdict_within(commitment, 5s), channel::Refusal::capacity);
}

TEST_F(FleetTest, GrantsAreAskedForAgainIfAFurtherDonorIsHeardMeanwhile) {
  donors_[2] = {.capacity = 4, .alive = false};
  run_for(300ms);
  donors_[0].queue = 50ms;
  Commitment commitment = commit(8);
  ASSERT_EQ(verdict_within(commitment, 1ms), std::nullopt);
  donors_[2].alive = true;
  EXPECT_EQ(verdict_within(commitment, 5s), channel::Refusal::capacity);
}

constexpr size_t kDonors = 39;

// How soon work goes around donors that ail, in a fleet of three racks.
class TrialsTest : public TestFleet<kDonors> {
 protected:
  TrialsTest() { run_for(1s); }

  // Beginning with the first, it is every third.
  void set_first_rack(const FakeDonor& like) {
    for (size_t donor = 0; donor < kDonors; donor += 3) donors_[donor] = like;
  }
  ptrdiff_t count(bool (DonorView::*is)() const) { return std::ranges::count_if(fleet_.view(), is); }
  bool first_is_shunned_within(Duration time) {
    return run_until([&] { return !fleet_.view()[0].sound(); }, time);
  }
  // So slowly that it never falls silent.
  void grow_queue(DonorIndex donor, Duration most) {
    for (Duration& queue = donors_[donor].queue; queue < most; queue += 10ms) {
      fleet_.suspect(donor);
      run_for(200ms);
    }
  }
};

TEST_F(TrialsTest, OneTimeoutFindsOutAWholeFirewalledRack) {
  set_first_rack({.firewalled = true});
  fleet_.note_overdue(0);
  run_for(300ms);
  EXPECT_EQ(count(&DonorView::avoided), kDonors / 3);
}

TEST_F(TrialsTest, AnAllocationGoesAroundAFirewalledRack) {
  set_first_rack({.firewalled = true});
  Commitment commitment = commit(200);
  EXPECT_EQ(verdict_within(commitment, 400ms), channel::Refusal::none);
}

TEST_F(TrialsTest, FirewalledDonorsOfSeveralRacksWaitForNoTurn) {
  for (size_t donor = 0; donor < 30; ++donor) donors_[donor].firewalled = true;
  for (const DonorIndex donor : {0, 3, 6, 9}) fleet_.note_overdue(donor);
  run_for(10ms);
  comes_to_pass([](const DonorView& /*donor*/) { return false; }, 600ms);
  EXPECT_EQ(count(&DonorView::avoided), 30);
}

TEST_F(TrialsTest, AnAllocationThatFitsAfterAllWaitsForNoSilentDonor) {
  Commitment first = commit(1);  // A process's first allocation asks for fresh loads anyway.
  ASSERT_EQ(verdict_within(first, 1s), channel::Refusal::none);
  for (FakeDonor& donor : donors_) donor.committed = donor.capacity;
  run_for(7s);
  donors_[0].alive = false;
  fleet_.suspect(0);
  ASSERT_TRUE(first_is_shunned_within(500ms));
  for (FakeDonor& donor : donors_) donor.committed = 0;
  Commitment second(replicas_.map, replicas_.grants, fleet_, {1}, Claim::latency);
  EXPECT_EQ(verdict_within(second, 300ms), channel::Refusal::none);
}

TEST_F(TrialsTest, ADonorWhoseQueueGrowsWithoutEndIsGoneAroundAndNamed) {
  Commitment commitment = commit(200);
  ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
  const DonorIndex donor = replicas_.map.copies(0)[0].donor();
  grow_queue(donor, 450ms);
  ASSERT_TRUE(fleet_.view()[donor].sound());
  grow_queue(donor, 600ms);
  EXPECT_TRUE(fleet_.view()[donor].avoided());
  grow_queue(donor, 1500ms);
  EXPECT_EQ(fleet_.view()[donor].ailment, Ailment::slow);
  donors_[donor].queue = {};
  EXPECT_TRUE(run_until([&] { return fleet_.view()[donor].sound(); }, 10s));
}

TEST_F(TrialsTest, AQueueThatAllDonorsShareIsBorne) {
  for (Duration queue{}; queue < 1500ms; queue += 10ms) {
    for (FakeDonor& donor : donors_) donor.queue = queue;
    ASSERT_FALSE(comes_to_pass([](const DonorView& donor) { return !donor.sound(); }, 200ms));
  }
}

TEST_F(TrialsTest, ADonorWithALongRoundTripIsNotWaitedForLongerWhenItDies) {
  grow_queue(0, 300ms);
  run_for(1s);
  ASSERT_TRUE(fleet_.view()[0].sound());
  donors_[0].alive = false;
  fleet_.note_overdue(0);
  EXPECT_TRUE(first_is_shunned_within(600ms));
}

TEST_F(TrialsTest, AFirewalledDonorWithALongRoundTripIsFoundMute) {
  grow_queue(0, 200ms);
  donors_[0].firewalled = true;
  fleet_.note_overdue(0);
  EXPECT_TRUE(run_until([&] { return fleet_.view()[0].ailment == Ailment::mute; }, 2s));
}

TEST_F(TrialsTest, ABusyDonorThatWorksButIsFarBehindIsGoneAround) {
  donors_[0] = {.busy = true, .bulk_queue = 2s};
  fleet_.note_overdue(0);
  const auto is_late = [&] {
    fleet_.note_work(0);
    return fleet_.view()[0].late;
  };
  EXPECT_FALSE(run_until(is_late, 450ms));
  EXPECT_TRUE(run_until(is_late, 150ms));
}

TEST_F(TrialsTest, AnOverloadedDonorKeepsItsCopiesForHalfAMinute) {
  donors_[0] = {.busy = true, .bulk_queue = 700ms};
  fleet_.note_overdue(0);
  const auto loses_copies = [&] {
    fleet_.note_work(0);
    return !fleet_.view()[0].keeps_copies();
  };
  EXPECT_FALSE(run_until(loses_copies, 25s));
  EXPECT_TRUE(fleet_.view()[0].late);
  EXPECT_TRUE(run_until(loses_copies, 15s));
}

TEST_F(TrialsTest, ADonorThatOurWritesKeepMakingSilentIsCalledSlow) {
  FakeDonor& donor = donors_[0] = {.byte_time = 10 * kByteAt20Mbit, .buffer = 2s};
  int floods = 0;
  const auto is_slow = [&] {
    if (fleet_.view()[0].sound() && donor.link_free_at < now_ + 300ms) {
      donor.link_free_at = now_ + 1s;
      ++floods;
    }
    if (fleet_.view()[0].sound()) fleet_.note_overdue(0);
    return fleet_.view()[0].ailment == Ailment::slow;
  };
  EXPECT_TRUE(run_until(is_slow, 10s));
  EXPECT_LE(floods, 4);
}

TEST_F(TrialsTest, MostDonorsAreCalledSlowIfTheRestHaveRoomInTwoDomains) {
  for (size_t donor = 0; donor < 30; ++donor) donors_[donor].byte_time = kByteAt20Mbit;
  comes_to_pass([&](const DonorView& /*donor*/) { return false; }, 10s);
  EXPECT_EQ(count(&DonorView::ailing), 30);
}

TEST_F(TrialsTest, AnAllocationGetsPastMostDonorsLosingGrants) {
  for (size_t donor = 0; donor < 30; ++donor) donors_[donor].loses_grants = true;
  Commitment commitment = commit(100);
  EXPECT_EQ(verdict_within(commitment, 10s), channel::Refusal::none);
}

TEST_F(TrialsTest, AnAllocationGoesAroundARackThatLosesGrants) {
  set_first_rack({.loses_grants = true});
  Commitment commitment = commit(500);
  EXPECT_EQ(verdict_within(commitment, 400ms), channel::Refusal::none);
}

TEST_F(TrialsTest, ThePrompterCopyIsRead) {
  Commitment commitment = commit(1);
  ASSERT_EQ(verdict_within(commitment, 1s), channel::Refusal::none);
  const DonorIndex usual = replicas_.map.read_order(0)[0].donor();
  grow_queue(usual, 40ms);
  run_for(1s);
  EXPECT_NE(replicas_.map.read_order(0)[0].donor(), usual);
  EXPECT_NE(DonorIndex(replicas_.map.routes().first_to_read(0).donor), usual);
  donors_[usual].queue = {};
  run_for(3s);
  EXPECT_EQ(DonorIndex(replicas_.map.routes().first_to_read(0).donor), usual);
}

}  // namespace
}  // namespace farfence::host
