#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "base/mapping.h"
#include "host/fleet/fleet_state.h"
#include "host/fleet/group_moves.h"
#include "host/fleet/process_groups.h"

namespace farfence::host {
namespace {

FleetView donors_with(const std::vector<uint32_t>& loads) {
  FleetView fleet;
  for (const uint32_t load : loads) {
    fleet.push_back({.domain = static_cast<uint32_t>(fleet.size()),
                     .health = Health::up,
                     .capacity_extents = 100,
                     .committed_extents = load});
  }
  return fleet;
}

class Groups : public testing::Test {
 protected:
  static constexpr size_t kSize = 10;

  struct Process {
    Process(FleetState& state, uint64_t run) : groups(state, *file.as<PartitionRecord>()) {
      file.as<PartitionRecord>()->client.run = {run};
    }
    // Returns the groups of those extents.
    std::set<const Group*> commit(size_t extents) {
      std::set<const Group*> used;
      groups.expect(extents);
      for (; extents != 0; --extents) used.insert(&groups.of(size++));
      return used;
    }

    Mapping file = Mapping::zeroed(sizeof(PartitionRecord));
    ProcessGroups groups;
    Extent size = 0;
  };

  Mapping record_ = Mapping::zeroed(sizeof(HostRecord));
  FleetState state_{*record_.as<HostRecord>(), {.group_extents = kSize}};
};

TEST_F(Groups, ARunsSmallProcessesShareOneUntilItIsFull) {
  Process first(state_, 1);
  Process second(state_, 1);
  Process third(state_, 1);
  Process stranger(state_, 2);
  const auto shared = first.commit(4);
  EXPECT_NE(stranger.commit(4), shared);
  EXPECT_EQ(second.commit(4), shared);
  EXPECT_NE(third.commit(4), shared);
  EXPECT_EQ(stranger.commit(71).size(), 8);
}

TEST_F(Groups, ABusyProcessIsSplitIntoAFew) {
  state_.view = donors_with(std::vector<uint32_t>(9));
  Process process(state_, 1);
  process.commit(8);
  const auto groups_after = [&](uint64_t misses, Duration time) {
    process.groups.note_misses(misses, Instant(time));
    std::set<const Group*> used;
    for (Extent extent = 0; extent < process.size; ++extent) used.insert(&process.groups.of(extent));
    return used.size();
  };
  EXPECT_EQ(groups_after(1'000'000, 30s), 1);
  EXPECT_EQ(groups_after(19'000'000, 60s), 4);
}

TEST_F(Groups, ClonesThatCrowdTheirOriginalsDonorsMoveAway) {
  Process parent(state_, 1);
  parent.commit(kSize);
  std::deque<Process> children;
  while (children.size() < 4) {
    Process& child = children.emplace_back(state_, 1);
    for (Extent extent = 0; extent < kSize; ++extent) {
      child.groups.inherit({&extent, 1}, parent.groups);
      for (const DonorIndex donor : {0, 1}) child.groups.count_copy(extent, donor, +1);
    }
  }
  EXPECT_EQ(&children[2].groups.of(0), &parent.groups.of(0));
  const FleetView fleet = donors_with({50, 50, 50, 50, 50});
  GroupMoves round(fleet, {state_.groups.at(0).lock(), state_.groups.at(1).lock()}, state_.random);
  round.relieve({});
  std::set<DonorIndex> left;
  for (const Move& move : round.gather()) {
    EXPECT_EQ(move.group.get(), &children[3].groups.of(0));
    left.insert(move.from);
  }
  EXPECT_EQ(left, (std::set<DonorIndex>{0, 1}));
}

TEST_F(Groups, OneThatIsTooLargeToMoveIsBrokenUpOnlyIfRoomWouldBeWasted) {
  const auto breaks_up = [&](const FleetView& fleet) {
    const auto group = std::make_shared<Group>(Group{.extents = 70, .holders = {{0, 70}, {1, 70}}});
    return !GroupMoves(fleet, {group}, state_.random).relieve(excesses_in(fleet)).empty();
  };
  EXPECT_FALSE(breaks_up(donors_with({70, 70, 0, 0, 0})));
  EXPECT_TRUE(breaks_up(donors_with({70, 70, 70, 70, 0})));
}

TEST_F(Groups, OneProcessCanFillAllTheRoomThatHasAPartner) {
  std::mt19937_64& random = state_.random;
  for (int trial = 0; trial < 200; ++trial) {
    FleetView fleet = donors_with(std::vector<uint32_t>(9 + random() % 8));
    const uint64_t domains = 2 + random() % 12;
    std::map<uint32_t, size_t> room;
    size_t total = 0;
    size_t most = 0;
    for (DonorView& donor : fleet) {
      donor.domain %= domains;
      donor.committed_extents = random() % 90;
      total += 90 - donor.committed_extents;
      most = std::max(most, room[donor.domain] += 90 - donor.committed_extents);
    }
    Group group;
    const auto add_copy = [&](std::optional<uint32_t> other_domain) {
      PlacementRequest request{.ceiling = 900'000, .preferred = group.preferred()};
      if (other_domain) request.other_domains = {*other_domain};
      return place(fleet, request, random).map([&](DonorIndex donor) {
        group.count(donor, +1);
        ++fleet[donor].committed_extents;
        return fleet[donor].domain;
      });
    };
    while (add_copy(std::nullopt).and_then(add_copy)) ++group.extents;
    ASSERT_EQ(group.extents, std::min(total / 2, total - most)) << trial;
  }
}

}  // namespace
}  // namespace farfence::host
