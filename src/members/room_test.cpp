#include "members/room.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace farfence {
namespace {

FleetTable racks(uint32_t count, size_t donors_in_each, uint64_t capacity) {
  FleetTable table;
  for (uint32_t rack = 0; rack < count; ++rack)
    table.donors.insert(table.donors.end(), donors_in_each, {.domain = rack, .capacity = capacity});
  return table;
}

// Pairs donors at random until no two domains have room under the latency class's ceiling.
FleetTable filled(FleetTable table, std::mt19937_64& random) {
  const Ceiling ceiling = Room(table).ceiling(Claim::latency);
  std::vector<FleetTable::Donor*> open;
  for (FleetTable::Donor& donor : table.donors) open.push_back(&donor);
  for (;; ++table.extents) {
    std::erase_if(open,
                  [&](const auto* donor) { return donor->copies >= ceiling.extents_of(donor->capacity); });
    std::ranges::shuffle(open, random);
    const auto other =
        std::ranges::find_if(open, [&](const auto* donor) { return donor->domain != open[0]->domain; });
    if (other == open.end()) return table;
    ++open[0]->copies;
    ++(*other)->copies;
  }
}

TEST(Room, OfTwoDomainsOneThatHasLostCopiesKeepsItsRoomForTheNextRepair) {
  const auto has_room = [](uint64_t first, uint64_t third) {
    const auto donor = [](uint32_t domain, uint64_t capacity, uint64_t copies) {
      return FleetTable::Donor{.domain = domain, .capacity = capacity, .copies = copies};
    };
    return Room({{donor(0, 8, first), donor(0, 6, 2), donor(1, 12, third), donor(1, 11, 3)}})
        .has_room_for_partners();
  };
  EXPECT_TRUE(has_room(1, 3));
  EXPECT_FALSE(has_room(2, 4));
}

TEST(Room, AFarLargerDonorDoesNotLowerWhatIsAdmitted) {
  for (const uint32_t equals : {2, 3, 4, 40}) {
    FleetTable table = racks(equals, 1, 120);
    const uint64_t before = Room(table).extents_admitted();
    table.donors.push_back({.domain = equals, .capacity = 12000});
    EXPECT_GE(Room(table).extents_admitted(), before) << equals;
    const Ceiling ceiling = Room(table).ceiling(Claim::latency);
    const uint32_t on_small = equals * ceiling.extents_of(120);
    EXPECT_LE(on_small + std::min(on_small, ceiling.extents_of(12000)), equals * 120)
        << "the others could not take its copies";
  }
}

TEST(Room, AFullFleetBearsTheLossThatItKeptRoomFor) {
  std::mt19937_64 random(1);
  FleetTable table = racks(10, 4, 100);
  EXPECT_EQ(Room(filled(table, random)).bearable_loss(), Bearable::donor);
  table.keeps_room_for_domain = true;
  EXPECT_EQ(Room(table).extents_admitted(), 4000 / 2 * 8 / 9 + 1);

  for (int fleet = 0; fleet < 300; ++fleet) {
    table.donors.clear();
    for (auto rack = static_cast<uint32_t>(3 + random() % 6); rack != 0; --rack) {
      for (auto donor = 1 + random() % 4; donor != 0; --donor)
        table.donors.push_back({.domain = rack, .capacity = 40 + random() % 60});
    }
    ASSERT_EQ(Room(filled(table, random)).bearable_loss(), Bearable::domain) << fleet;
  }
}

TEST(Room, TwoDomainsCannotSpareOne) {
  EXPECT_EQ(Room(racks(2, 1, 10)).bearable_loss(), Bearable::nothing);
  EXPECT_EQ(Room(racks(2, 2, 10)).bearable_loss(), Bearable::donor);
}

// Each copy goes to the donor with most room, in the domain with most.
bool add_extent(FleetTable& table, Ceiling ceiling) {
  std::map<uint32_t, uint64_t> by_domain;
  const auto room_on = [&](const FleetTable::Donor& donor) {
    return std::max<uint64_t>(ceiling.extents_of(donor.capacity), donor.copies) - donor.copies;
  };
  for (const FleetTable::Donor& donor : table.donors) by_domain[donor.domain] += room_on(donor);
  FleetTable after = table;
  for (size_t copy = 0; copy < kLeastCopies; ++copy) {
    const auto best = std::ranges::max_element(after.donors, {}, [&](const FleetTable::Donor& donor) {
      return std::pair(by_domain[donor.domain], room_on(donor));
    });
    if (std::exchange(by_domain[best->domain], 0) == 0) return false;
    ++best->copies;
  }
  table = after;
  return true;
}

TEST(ReservedRoom, FitsOnceOthersHaveFilledTheirCeiling) {
  std::mt19937_64 random(1);
  int held = 0;
  for (int trial = 0; trial < 300; ++trial) {
    FleetTable table;
    const uint64_t domains = 2 + random() % 8;
    for (uint64_t left = 2 + random() % 12; left != 0; --left)
      table.donors.push_back({.domain = static_cast<uint32_t>(left % domains),
                              .capacity = 30 + random() % 30,
                              .copies = random() % 15});
    const Ceiling usual = Room(table).ceiling(Claim::latency);
    table.reserve({.extents = 1 + random() % 60});
    if (!Room(table).holds_reserved()) continue;
    ++held;
    while (add_extent(table, Room(table).ceiling(Claim::latency))) continue;
    ASSERT_EQ(Room(table).extents_left(Claim::latency), 0) << trial;
    for (uint64_t left = table.reserved.extents; left != 0; --left)
      ASSERT_TRUE(add_extent(table, usual)) << trial;
  }
  EXPECT_GT(held, 100);
}

}  // namespace
}  // namespace farfence
