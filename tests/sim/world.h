#pragma once

#include "sim/promises.h"

namespace farfence::sim {

// Seeds from here on run a siege, on up to seven donors.
inline constexpr uint64_t kFirstSiege = 1'000'000'000;
inline constexpr uint64_t kFirstForgery = 2'000'000'000;  // From here on, a donor forges pages instead.
// From here on those three kinds come again, with at least three domains, and most runs keep three copies.
inline constexpr uint64_t kFirstWithThree = 3'000'000'000;
// In the later half of each kind, most runs commit on touch.
inline constexpr uint64_t kFirstTouch = 500'000'000;
// In the last fifth of each half, donors send old pages too.
inline constexpr uint64_t kFirstEcho = 400'000'000;
// From here on a service reserves room, on donors that its neighbours would fill.
inline constexpr uint64_t kFirstReservation = 2 * kFirstWithThree;
// From here on there is one run. It forks often, on fifteen small donors and in one group.
inline constexpr uint64_t kFirstFamily = 3 * kFirstWithThree;
inline constexpr uint64_t kFirstTightFamily =
    4 * kFirstWithThree;  // It forks once, and then fills four donors.
// From here on up to six hosts fill up to fourteen donors of mixed sizes, in racks.
inline constexpr uint64_t kFirstWithRacks = 5 * kFirstWithThree;
// From here on the first kinds of fleet come again, and donors return with bad stores as others' health
// changes.
inline constexpr uint64_t kFirstReturn = 6 * kFirstWithThree;

// A small fleet drawn from a seed: three to five donors, and one or two hosts with a few processes each.
struct World {
  World(uint64_t seed, Tally& tally);

  void add_donor(NodeId id, uint32_t domain);
  void add_donor(DonorNode::Plan plan);
  void set_up_for_family(bool tight);
  void set_up_racks();
  // Clears away processes that have exited, and gives the rest more to do.
  void stir(uint32_t operations);
  void for_each_process(const std::function<void(Process&)>& visit) const;

  [[nodiscard]] size_t living_domains() const;

  Stage stage;
  bool is_besieged;
  bool has_forger;
  bool reserves_room;
  bool has_returns;
  bool is_tight;  // The donors have less room than the programs may ask for.
  bool has_racks = false;
  bool is_roomy = false;  // A fast network, and any one donor can be done without.
  std::list<DonorNode> donors;
  std::list<HostNode> hosts;
  Promises promises{stage, donors, hosts};
};

}  // namespace farfence::sim
