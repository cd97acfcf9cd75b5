#include "sim/wellbeing.h"

#include <numeric>

#include "host/fleet/repair_throttle.h"
#include "host/fleet/wants.h"

namespace farfence::sim {
namespace {

using RoomOfDomains = std::array<int64_t, Promises::DonorSet().size()>;

// How many more extents of two copies would fit. Negative if not even these do. By the theorem of Gale and
// Ryser, and not by the product's own arithmetic: what the largest domains cannot hold, at one copy of each
// extent, must fit in the others.
int64_t extents_to_spare(RoomOfDomains room, int64_t extents, int64_t thirds) {
  std::ranges::sort(room, std::greater());
  const int64_t total = std::accumulate(room.begin(), room.end(), int64_t{0});
  const int64_t free = total - (2 * extents) - thirds;
  if (free < 0 || total - room[0] - room[1] < thirds) return -1;
  return std::min(free / 2, total - room[0] - extents - thirds);
}

bool could_hold(const World& world, int64_t extents, int64_t thirds) {
  RoomOfDomains room{};
  for (const DonorNode& donor : world.donors) {
    if (donor.store() != nullptr && !donor.store()->draining())
      room.at(donor.plan().domain) += donor.store()->capacity_extents();
  }
  return extents_to_spare(room, extents, thirds) >= 0;
}

host::ExtentSums sums_of(const World& world) {
  host::ExtentSums all;
  for (const HostNode& host : world.hosts) all += host.daemon()->fleet.sums();
  return all;
}

}  // namespace

std::string neglected_copies(const World& world) {
  if (!std::ranges::all_of(world.hosts, &HostNode::daemon)) return "a daemon is away";
  const host::ExtentSums all = sums_of(world);
  if (all.single != 0 && could_hold(world, all.committed, 0))
    return fmt::format("{} of {} extents lack a second copy", all.single, all.committed);
  if (!could_hold(world, all.committed, all.thirds)) return {};
  if (all.missing_thirds != 0) return fmt::format("{} extents lack a third copy", all.missing_thirds);
  for (const DonorNode& donor : world.donors) {
    const donor::Store* store = donor.store();
    if (store != nullptr && store->committed_extents() > (store->draining() ? 0 : store->capacity_extents()))
      return "copies do not leave " + donor.name();
  }
  return {};
}

std::string wasted_room(const World& world) {
  FleetTable table;
  for (const DonorNode& donor : world.donors) {
    table.donors.push_back({.domain = donor.plan().domain,
                            .capacity = donor.store()->capacity_extents(),
                            .copies = donor.store()->committed_extents()});
  }
  const Ceiling ceiling = Room(table).ceiling_if_even(Claim::latency);
  RoomOfDomains room{};
  for (const FleetTable::Donor& donor : table.donors)
    room.at(donor.domain) += ceiling.extents_of(donor.capacity);
  const host::ExtentSums all = sums_of(world);
  const auto left = static_cast<int64_t>(Room(table).extents_left(Claim::latency));
  const int64_t afresh = extents_to_spare(room, all.committed, all.thirds);
  // Each donor's ceiling is rounded down to whole copies.
  if (2 * (afresh - left) <= std::ssize(world.donors)) return {};
  return fmt::format("the fleet grants {} extents, and a fresh one {}", left, afresh);
}

std::string leftover_work(const World& world) {
  for (const HostNode& host : world.hosts) {
    const host::Fleet& fleet = host.daemon()->fleet;
    if (!fleet.repairs.idle() || !fleet.repairs.thirds.idle()) return host.state().name + " counts a repair";
    if (fleet.wants.any_lack()) return host.state().name + " wants room";
  }
  return {};
}

std::string describe_loads(const World& world) {
  std::string text;
  for (const DonorNode& donor : world.donors) {
    const donor::Store* store = donor.store();
    if (store == nullptr) continue;
    text +=
        fmt::format(" {}{:c}={}/{}{}", donor.plan().id, 'a' + donor.plan().domain, store->committed_extents(),
                    store->capacity_extents(), store->draining() ? " (draining)" : "");
  }
  world.for_each_process([&](const Process& process) {
    for (Extent extent = 0; extent < kExtents && process.map != nullptr; ++extent) {
      if (!process.map->committed(extent) || process.map->settled(extent)) continue;
      text += fmt::format("; extent {} of {} is on", extent, process.name);
      for (const host::Copy& copy : process.map->copies(extent))
        text += fmt::format(" {}{}", process.map->view()[copy.donor()].address.ip.v4() - 1,
                            copy.complete ? "" : "?");
    }
  });
  return text;
}

}  // namespace farfence::sim
