#include "donor/joining.h"
#include "donor/test_donors.h"

namespace farfence::donor {
namespace {

using wire::HostState;

constexpr uint64_t kExtent = wire::kTicketsOfProcess;  // A ticket.
constexpr uint64_t kExtentOfThree = kExtent + 1;

// The host has fallen silent, unless a test speaks for it.
class RescueTest : public DonorTest {
 protected:
  using DonorTest::DonorTest;

  // Gives a donor a copy, with these versions at the first offsets.
  void hold(uint32_t node, std::vector<Version> versions, uint64_t ticket = kExtent, CopyId copy = 1) {
    ask(node, Kind::grant, 1, wire::Grant{ticket, wire::kFullCeiling}, wire::GrantItem{.copy = copy});
    for (size_t offset = 0; offset < versions.size(); ++offset) {
      if (versions[offset] != 0) write(node, copy, offset, versions[offset]);
    }
  }

  // The donors that hold one, and its id.
  std::vector<std::pair<uint32_t, CopyId>> rescues() {
    std::vector<std::pair<uint32_t, CopyId>> found;
    for (uint32_t node = 0; node < nodes.size(); ++node) {
      for (const wire::Holding& held : nodes[node]->store->holdings_after({caller, wire::kFirstRescue - 1}))
        found.emplace_back(node, held.copy);
    }
    return found;
  }

  size_t count_holders(uint16_t offset, Version version) {
    return std::ranges::count_if(nodes, [&](const auto& node) {
      return std::ranges::any_of(node->store->holdings_after({caller, 0}), [&](const wire::Holding& held) {
        return node->store->versions({caller, held.copy})[offset] == version;
      });
    });
  }

  void fill_up(uint32_t node, uint32_t slots_left) {
    Store& store = *nodes[node]->store;
    join_host(store, {1}, {}, 1);
    for (CopyId copy = 100; store.committed_extents() + slots_left < 40; ++copy) {
      wire::GrantItem item{.copy = copy};
      store.grant({1}, {kTicket, wire::kFullCeiling}, {&item, 1});
    }
  }

  // That is the host whose copies fill donors up. Returns what the last donor tells it is wanted.
  wire::Wanted hear_neighbour_for(Duration duration, const wire::Heartbeat& beat) {
    const CallerId absent = std::exchange(caller, {1});
    wire::DonorInfo info;
    for (const Instant end = now + duration; now < end; run_for(2s)) {
      for (uint32_t node = 0; node < nodes.size(); ++node)
        info = body_of<wire::DonorInfo>(ask(node, Kind::heartbeat, 0, beat));
    }
    caller = absent;
    return info.others_wanted;
  }

  void beat_for(Duration duration, uint64_t unsafe_extents, uint64_t repaired = 0,
                uint64_t missing_thirds = 0) {
    for (const Instant end = now + duration; now < end; run_for(2s))
      ask(2, Kind::heartbeat, 0,
          wire::Heartbeat{.unsafe_extents = unsafe_extents,
                          .copies_repaired = repaired,
                          .missing_thirds = missing_thirds});
  }
};

class WideRescueTest : public RescueTest {
 protected:
  WideRescueTest() : RescueTest(7) {}
};

TEST_F(RescueTest, OneOtherDonorTakesOneCopy) {
  hold(0, {9});
  run_for(60s);
  ASSERT_EQ(rescues().size(), 1);
  EXPECT_EQ(read(rescues()[0].first, rescues()[0].second, 0).version, 9);
}

TEST_F(RescueTest, ClonesThatShareRoomAreRescuedIntoOneSlot) {
  hold(0, {9});
  for (CopyId clone = 2; clone <= 6; ++clone) {
    ask(0, Kind::grant, 1, wire::Grant{clone * kExtent, wire::kFullCeiling},
        wire::GrantItem{.copy = clone, .clone_of = 1, .sharing = wire::Sharing::share});
  }
  run_for(60s);
  ASSERT_EQ(rescues().size(), 6);
  for (const auto& [node, rescue] : rescues()) EXPECT_EQ(read(node, rescue, 0).version, 9);
  uint32_t room = 0;
  for (const auto& node : nodes) room += node->store->committed_extents();
  EXPECT_EQ(room, 2);
}

TEST_F(RescueTest, AnOfferFromADonorThatIsToldLastDoesNotBringBackAForgottenHost) {
  hold(0, {9});
  hold(1, {9});
  run_for(wire::kHostAwayAfter);
  for (const uint32_t node : {2, 1, 0}) {
    EXPECT_TRUE(nodes[node]->donor.forget_host(caller, now));
    run_for(2s);
  }
  run_for(60s);
  for (const auto& node : nodes) EXPECT_TRUE(node->store->owners().empty());
}

TEST_F(RescueTest, AHostIsLeftToItselfWhileAnyDonorSeesItCope) {
  hold(0, {9});
  beat_for(60s, 0);
  for (uint64_t unsafe = 20; unsafe != 0; --unsafe) beat_for(4s, unsafe, 21 - unsafe);
  EXPECT_TRUE(rescues().empty());
  beat_for(12s, 1, 20);
  EXPECT_EQ(count_holders(0, 9), 2);
}

TEST_F(RescueTest, AHostThatNeedsNoRepairIsLeftToItselfThoughItIsSeldomHeard) {
  hold(0, {9});
  for (int beats = 0; beats < 10; ++beats) {
    beat_for(2s, 0);
    run_for(4s);
  }
  EXPECT_TRUE(rescues().empty());
}

TEST_F(RescueTest, AHostIsLeftToItselfOnlyAtAPaceThatEndsWithinTenMinutes) {
  hold(0, {9});
  const auto repair_for = [&](Duration time, uint64_t each_beat) {
    beat_for(20s, 0);
    for (uint64_t done = 0; time > 0s; time -= 2s, done += each_beat) beat_for(2s, 3000 - done, done);
  };
  repair_for(6min, 15);  // All of it would take 400 s.
  EXPECT_TRUE(rescues().empty());
  repair_for(2min, 5);
  EXPECT_EQ(count_holders(0, 9), 2);
}

TEST_F(RescueTest, YieldsItsRoomToHostsSecondCopiesUnlessItIsTheLastCopy) {
  hold(0, {9});
  for (const uint32_t node : {1, 2}) fill_up(node, 2);
  run_for(20s);
  const uint32_t first = rescues().at(0).first;
  fill_up(first, 0);
  hear_neighbour_for(20s, {.unsafe_extents = 0, .extents = 39, .missing_thirds = 1});
  ASSERT_EQ(rescues().at(0).first, first);
  hear_neighbour_for(20s, {.unsafe_extents = 1, .extents = 39});
  ASSERT_EQ(rescues().size(), 1);
  EXPECT_EQ(rescues()[0].first, 3 - first);

  nodes[0]->dead = true;
  fill_up(3 - first, 0);
  hear_neighbour_for(60s, {.unsafe_extents = 1, .extents = 39});
  EXPECT_EQ(read(3 - first, rescues().at(0).second, 0).version, 9);
}

TEST_F(RescueTest, TheLastRoomGoesToASecondCopyBeforeAThird) {
  for (const uint32_t node : {0, 1}) hold(node, {9}, kExtentOfThree);
  hold(0, {8}, 2 * kExtent, 2);
  fill_up(1, 0);
  fill_up(2, 2);
  while (rescues().empty()) run_for(10ms);
  run_for(10ms);
  EXPECT_EQ(count_holders(0, 8), 2);
}

TEST_F(RescueTest, AThirdCopyGivesItsRoomUpToASecond) {
  for (const uint32_t node : {0, 1}) hold(node, {9}, kExtentOfThree);
  fill_up(1, 0);
  fill_up(2, 2);
  run_for(20s);
  ASSERT_EQ(count_holders(0, 9), 3);
  hold(0, {8}, 2 * kExtent, 2);
  run_for(20s);
  EXPECT_EQ(count_holders(0, 8), 2);
  EXPECT_EQ(count_holders(0, 9), 2);
}

TEST_F(RescueTest, HostsAreAskedForTheRoomThatARescueLacks) {
  hold(0, {9});
  for (const uint32_t node : {1, 2}) fill_up(node, 0);
  EXPECT_EQ(hear_neighbour_for(20s, {})[wire::Need::second], 2);  // It must leave one slot free.
  nodes[0]->dead = true;
  EXPECT_EQ(hear_neighbour_for(10s, {}), wire::Wanted());
}

TEST_F(RescueTest, ADrainingDonorTakesOneOnlyIfNoOtherCan) {
  hold(0, {9});
  fill_up(1, 39);
  nodes[1]->store->set_draining(true);
  run_for(20s);
  ASSERT_EQ(rescues().at(0).first, 2);
  nodes[2]->dead = true;
  run_for(20s);
  EXPECT_EQ(read(1, rescues().at(0).second, 0).version, 9);
}

TEST_F(RescueTest, ADonorThatADrainHasEmptiedTakesNothingMore) {
  hold(0, {9});
  nodes[1]->store->set_draining(true);
  nodes[2]->dead = true;
  const wire::Grant last_resort{
      .ticket = kExtent, .ceiling_millionths = wire::kFullCeiling, .knows_of_drain = 1, .despite_drain = 1};
  ask(1, Kind::grant, 1, last_resort, wire::GrantItem{.copy = 1});
  run_for(30s);
  EXPECT_EQ(nodes[1]->store->committed_extents(), 0);
}

TEST_F(RescueTest, EmptyPlacesAreFilledWithoutARescue) {
  hold(0, {1, 2, 0});
  hold(1, {0, 2, 3});
  run_for(60s);
  EXPECT_EQ(count_holders(0, 1), 2);
  EXPECT_EQ(count_holders(2, 3), 2);
  EXPECT_TRUE(rescues().empty());
}

TEST_F(RescueTest, NoPageOfAHostsOwnCopyIsOverwritten) {
  nodes[2]->dead = true;
  hold(0, {5});
  hold(1, {4});
  run_for(60s);
  EXPECT_EQ(read(1, 1, 0).version, 4);
  EXPECT_EQ(count_holders(0, 5), 2);
  EXPECT_EQ(rescues().size(), 1);
}

TEST_F(RescueTest, AnOutdatedThirdCopyCallsForNoRescue) {
  for (const uint32_t node : {0, 1, 2}) hold(node, {node == 2 ? 4U : 5U});
  run_for(60s);
  EXPECT_TRUE(rescues().empty());
}

TEST_F(RescueTest, AThirdCopyGoesUnlessItsHostHasListedIt) {
  for (const uint32_t node : {0, 1}) hold(node, {9});
  for (const bool listed : {false, true}) {
    nodes[1]->dead = true;
    run_for(20s);
    ASSERT_EQ(rescues().size(), 1);
    if (listed) ask(2, Kind::list, 0, wire::List{});
    nodes[1]->dead = false;
    run_for(20s);
    EXPECT_EQ(rescues().size(), listed ? 1 : 0);
  }
}

TEST_F(WideRescueTest, ATakerThatCannotPullIsReplaced) {
  hold(0, {9});
  for (uint32_t node = 1; node < 6; ++node) nodes[node]->cannot_pull = true;
  run_for(300s);
  EXPECT_EQ(count_holders(0, 9), 2);
  EXPECT_EQ(rescues().size(), 1);
}

TEST_F(WideRescueTest, CopiesThatAllDifferConverge) {
  constexpr uint16_t kHolders = 5;
  constexpr Version kLater = 10;
  for (uint32_t node = 0; node < kHolders; ++node) {
    std::vector<Version> versions{1, 2, 3, 4, 5};
    versions[node] = kLater + node;
    hold(node, versions);
  }
  for (const uint32_t node : {5, 6}) {
    nodes[node]->store->add_rescue({.id = caller}, kExtent);
    write(node, rescues().back().second, node, kLater + node);
  }
  loss = 0.05;
  run_for(60s);
  for (size_t offset = 0; offset < nodes.size(); ++offset)
    EXPECT_GE(count_holders(offset, kLater + offset), 2) << offset;
}

TEST_F(WideRescueTest, TheLastOfThreeCopiesGetsTwoRescuesWhichGoAsTheOthersReturn) {
  for (const uint32_t node : {0, 1, 2}) hold(node, {9}, kExtentOfThree);
  run_for(30s);
  EXPECT_TRUE(rescues().empty());
  for (const uint32_t node : {1, 2}) nodes[node]->dead = true;
  run_for(30s);
  EXPECT_EQ(count_holders(0, 9), 5);
  for (const uint32_t node : {1, 2}) {
    nodes[node]->dead = false;
    run_for(30s);
    EXPECT_EQ(rescues().size(), 2 - node);
  }
}

TEST_F(WideRescueTest, AnOutdatedCopyDoesNotCountAsTheThird) {
  for (const uint32_t node : {0, 1, 2}) hold(node, {node == 2 ? 4U : 5U}, kExtentOfThree);
  run_for(60s);
  EXPECT_EQ(count_holders(0, 5), 3);
}

TEST_F(RescueTest, AHostThatGetsNoThirdCopyIsHelpedWithThat) {
  for (const uint32_t node : {0, 1}) hold(node, {9}, kExtentOfThree);
  beat_for(30s, 0);
  for (uint64_t missing = 20; missing != 0; --missing) beat_for(4s, 0, 21 - missing, missing);
  EXPECT_TRUE(rescues().empty());
  beat_for(20s, 0, 20, 1);
  EXPECT_EQ(count_holders(0, 9), 3);
}

TEST_F(RescueTest, AHostThatGetsNoThirdCopyIsLeftToItsOtherExtents) {
  hold(0, {9});
  beat_for(60s, 0, 0, 1);
  EXPECT_TRUE(rescues().empty());
}

class HostProgressTest : public testing::Test {
 protected:
  HostProgressTest() { progress.listen_from(now); }

  // One heartbeat a second.
  HostState after(std::vector<uint64_t> counts, int times = 1) {
    for (; times != 0; --times) {
      for (const uint64_t count : counts) progress.note({}, count, repairs += repairs_a_second, now += 1s);
    }
    return progress.state_of({}, now);
  }

  Instant now = Instant() + 1h;
  uint64_t repairs = 0;
  uint64_t repairs_a_second = 1;
  HostProgress progress;
};

TEST_F(HostProgressTest, DoingTheSameWorkAgainIsNoProgress) {
  EXPECT_EQ(after({0}, 20), HostState::coping);
  EXPECT_EQ(after({wire::kNotCounted, 90, 40}, 6), HostState::stalled);
  EXPECT_EQ(after({39}), HostState::coping);
}

TEST_F(HostProgressTest, WaitingForADonorIsAnExcuseForOneRestartsTime) {
  const auto after_waiting = [&](int seconds) {
    for (; seconds != 0; --seconds) {
      after({90});
      progress.note_waiting({}, now);
    }
    return after({});
  };
  after({0}, 20);
  EXPECT_EQ(after_waiting(20), HostState::coping);
  EXPECT_EQ(after_waiting(10), HostState::stalled);
}

TEST_F(HostProgressTest, ThirdCopiesMayWaitWhileAnotherHostMakesSecondOnes) {
  uint64_t unsafe = 400;
  const auto after_waiting = [&](int seconds, uint64_t fewer_each_second) {
    for (; seconds != 0; --seconds) {
      progress.note({1}, unsafe -= fewer_each_second, ++repairs, now += 1s);
      progress.note({}, 0, 0, now, 5);
    }
    return after({});
  };
  EXPECT_EQ(after_waiting(30, 1), HostState::coping);
  EXPECT_EQ(after_waiting(30, 0), HostState::keeps_two);
  EXPECT_EQ(after_waiting(200, 1), HostState::coping);
  EXPECT_EQ(after_waiting(60, 1), HostState::keeps_two);
}

TEST_F(HostProgressTest, FreesAreNoProgress) {
  after({0}, 20);
  repairs_a_second = 0;
  EXPECT_EQ(after({90, 89, 88, 87, 86, 85, 84, 83, 82, 81, 80}), HostState::stalled);
}

TEST_F(HostProgressTest, TheCountMayRiseWhileAFailureIsBeingNoticed) {
  after({0}, 20);
  EXPECT_EQ(after({1, 90, 90, 89, 88, 87, 86, 85, 84, 83, 82, 81, 80, 79}), HostState::coping);
}

TEST_F(HostProgressTest, ADonorThatHasJustStartedVouchesOnlyForASafeHost) {
  EXPECT_EQ(after({90, 80, 70, 60}), HostState::unknown);
  EXPECT_EQ(after({0}), HostState::coping);
}

}  // namespace
}  // namespace farfence::donor
