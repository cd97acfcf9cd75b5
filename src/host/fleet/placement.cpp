#include "host/fleet/placement.h"

#include <algorithm>
#include <utility>

namespace farfence::host {
namespace {

// All hosts see the same stale loads. If slight differences counted, they would all crowd the same donors.
constexpr double kClearlyEmptier = 0.96;

}  // namespace

FleetTable table_of(const FleetView& fleet) {
  FleetTable table;
  for (const DonorView& donor : fleet) {
    if (donor.health == Health::gone) continue;
    table.keeps_room_for_domain |= donor.keeps_room_for_domain;
    table.donors.push_back({.domain = donor.domain,
                            .health = donor.health,
                            .draining = donor.draining,
                            .capacity = donor.capacity_extents,
                            .coming = donor.coming_extents,
                            .copies = donor.committed_extents});
  }
  return table;
}

tl::expected<DonorIndex, channel::Refusal> place(const FleetView& fleet, const PlacementRequest& request,
                                                 std::mt19937_64& random) {
  std::vector<DonorIndex> candidates;
  bool reachable = false;
  for (size_t index = 0; index < fleet.size(); ++index) {
    const DonorView& donor = fleet[index];
    if (!donor.up() || donor.draining || donor.domain == request.other_domain) continue;
    if (std::ranges::count(request.holders, index) != 0) continue;
    reachable = true;
    if (has_room(donor, request.ceiling)) candidates.push_back(static_cast<DonorIndex>(index));
  }
  const auto avoided = [&](DonorIndex donor) { return fleet[donor].avoided(); };
  const auto cut_off = [&](DonorIndex donor) { return std::ranges::count(request.cut_off, donor) != 0; };
  if (request.sound_only) std::erase_if(candidates, avoided);
  if (!std::ranges::all_of(candidates, cut_off)) std::erase_if(candidates, cut_off);
  if (!std::ranges::all_of(candidates, avoided)) std::erase_if(candidates, avoided);
  if (candidates.empty()) {
    return tl::unexpected(reachable ? channel::Refusal::capacity : channel::Refusal::replicas);
  }
  std::swap(candidates.front(), candidates[random() % candidates.size()]);
  if (candidates.size() == 1) return candidates.front();
  const DonorIndex rival = candidates[1 + random() % (candidates.size() - 1)];
  return fleet[rival].fill() < kClearlyEmptier * fleet[candidates.front()].fill() ? rival
                                                                                  : candidates.front();
}

}  // namespace farfence::host
