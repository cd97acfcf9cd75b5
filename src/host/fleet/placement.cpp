#include "host/fleet/placement.h"

#include <algorithm>
#include <utility>

namespace farfence::host {
namespace {

// All hosts see the same stale loads. If slight differences counted, they would all crowd the same donors.
constexpr double kClearlyEmptier = 0.96;

uint32_t open_room(const DonorView& donor, Ceiling ceiling) {
  return donor.takes_copies() ? room_on(donor, ceiling) : 0;
}

// Whether a holder there is avoided, and not it alone. Its stand-in would probably do no better.
bool has_let_down(const FleetView& fleet, uint32_t domain, std::span<const DonorIndex> holders) {
  const auto fails = [&](const DonorView& donor) { return donor.domain == domain && donor.avoided(); };
  return std::ranges::any_of(holders, [&](DonorIndex holder) { return fails(fleet[holder]); }) &&
         std::ranges::count_if(fleet, fails) > 1;
}

}  // namespace

FleetTable table_of(const FleetView& fleet) {
  FleetTable table;
  for (const DonorView& donor : fleet) {
    if (donor.gone()) continue;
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

double mean_fill(const FleetView& fleet) {
  double committed = 0;
  double capacity = 0;
  for (const DonorView& donor : fleet) {
    if (!donor.takes_copies()) continue;
    committed += donor.committed_extents;
    capacity += donor.capacity_extents;
  }
  return capacity == 0 ? 0 : committed / capacity;
}

double share_of_room(const FleetView& fleet, Ceiling ceiling, uint32_t domain) {
  double own = 0;
  double total = 0;
  for (const DonorView& donor : fleet) {
    const double room = open_room(donor, ceiling);
    total += room;
    if (donor.domain == domain) own += room;
  }
  return own == 0 ? 0 : own / total;
}

// By Boyer and Moore's vote, since this is asked for every new extent.
std::optional<uint32_t> domain_with_most_room(const FleetView& fleet, Ceiling ceiling) {
  uint32_t leader = 0;
  int64_t lead = 0;
  for (const DonorView& donor : fleet) {
    const int64_t room = open_room(donor, ceiling);
    lead += donor.domain == leader ? room : -room;
    if (lead < 0) std::tie(leader, lead) = std::pair(donor.domain, -lead);
  }
  return share_of_room(fleet, ceiling, leader) > 0.5 ? std::optional(leader) : std::nullopt;
}

tl::expected<DonorIndex, channel::Refusal> place(const FleetView& fleet, const PlacementRequest& request,
                                                 std::mt19937_64& random) {
  std::vector<DonorIndex> candidates;
  bool reachable = false;
  for (size_t index = 0; index < fleet.size(); ++index) {
    const DonorView& donor = fleet[index];
    if (!donor.up() || (donor.draining && (!request.despite_drain || donor.committed_extents == 0))) continue;
    if (std::ranges::count(request.other_domains, donor.domain) != 0) continue;
    if (std::ranges::count(request.holders, index) != 0) continue;
    if (!request.only.empty() && std::ranges::count(request.only, index) == 0) continue;
    reachable = true;
    if (has_room(donor, request.ceiling) && has_room_for(donor, request.need))
      candidates.push_back(static_cast<DonorIndex>(index));
  }
  const auto avoided = [&](DonorIndex donor) { return fleet[donor].avoided(); };
  const auto cut_off = [&](DonorIndex donor) { return std::ranges::count(request.cut_off, donor) != 0; };
  if (request.sound_only) std::erase_if(candidates, avoided);
  if (request.in_reach_only || !std::ranges::all_of(candidates, cut_off)) std::erase_if(candidates, cut_off);
  if (!std::ranges::all_of(candidates, avoided)) std::erase_if(candidates, avoided);
  if (candidates.empty()) {
    return tl::unexpected(reachable ? channel::Refusal::capacity : channel::Refusal::replicas);
  }
  // No room must be left without a partner. A repair is in too great a hurry.
  const bool minds_room =
      !request.other_domains.empty() && (request.is_new || request.ceiling.millionths < wire::kFullCeiling);
  const auto roomiest = minds_room ? domain_with_most_room(fleet, request.ceiling) : std::nullopt;
  const auto elsewhere = [&](DonorIndex donor) { return fleet[donor].domain != roomiest; };
  if (!std::ranges::all_of(candidates, elsewhere)) std::erase_if(candidates, elsewhere);
  const auto unpromising = [&](DonorIndex donor) {
    return has_let_down(fleet, fleet[donor].domain, request.holders);
  };
  if (request.sound_only && !std::ranges::all_of(candidates, unpromising))
    std::erase_if(candidates, unpromising);
  if (request.preferred) {
    const auto best = std::ranges::find_first_of(*request.preferred, candidates);
    if (best != request.preferred->end()) return *best;
  }
  for (const size_t fewest = (candidates.size() + 1) / 2; const DonorIndex partner : request.close_partners) {
    if (candidates.size() > fewest) std::erase(candidates, partner);
  }
  std::swap(candidates.front(), candidates[random() % candidates.size()]);
  if (candidates.size() == 1) return candidates.front();
  const DonorIndex rival = candidates[1 + random() % (candidates.size() - 1)];
  return fleet[rival].fill() < kClearlyEmptier * fleet[candidates.front()].fill() ? rival
                                                                                  : candidates.front();
}

}  // namespace farfence::host
