#include "host/replicas/placement.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

FleetView fleet_holding(std::initializer_list<uint32_t> extents) {
  FleetView fleet;
  for (const uint32_t committed : extents) {
    fleet.push_back({.domain = static_cast<uint32_t>(fleet.size()),
                     .health = Health::up,
                     .capacity_extents = 120,
                     .committed_extents = committed});
  }
  return fleet;
}

TEST(Clones, MayFillADonorOfAFleetThatHasRoom) {
  EXPECT_EQ(ceiling_for_clones(fleet_holding({77, 78, 7, 2}), Claim::batch, 20), wire::kFullCeiling);
}

TEST(Clones, LeaveTheRoomThatRepairNeeds) {
  const FleetView fleet = fleet_holding({77, 78, 70, 60});
  EXPECT_EQ(ceiling_for_clones(fleet, Claim::batch, 20), ceiling_for(fleet, Claim::batch));
}

TEST(Clones, DoNotCountOnADonorThatIsDown) {
  FleetView fleet = fleet_holding({77, 78, 7, 40});
  fleet[2].health = Health::down;
  EXPECT_EQ(ceiling_for_clones(fleet, Claim::batch, 20), ceiling_for(fleet, Claim::batch));
}

TEST(Clones, DoNotCountOnRoomInASharedDomain) {
  FleetView fleet = fleet_holding({77, 78, 7, 2});
  fleet[3].domain = 0;
  EXPECT_EQ(ceiling_for_clones(fleet, Claim::batch, 2), ceiling_for(fleet, Claim::batch));
}

}  // namespace
}  // namespace farfence::host
