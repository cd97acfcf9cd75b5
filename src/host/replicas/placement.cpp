#include "host/replicas/placement.h"

#include <algorithm>
#include <map>

namespace farfence::host {
namespace {

constexpr double kBatchShare = 0.9;
// All hosts see the same stale loads. If slight differences counted, they would all crowd the same donors.
constexpr double kClearlyEmptier = 0.96;

// The highest fill at which the other donors, of those up to health `worst`, can absorb any one of them.
double absorbable_fill(const FleetView& fleet, Health worst) {
  struct Domain {
    double total = 0;
    double largest = 0;
  };
  std::map<uint32_t, Domain> domains;
  double total = 0;
  for (const DonorView& donor : fleet) {
    if (donor.health > worst || donor.draining || donor.capacity_extents == 0) continue;
    Domain& domain = domains[donor.domain];
    domain.total += donor.capacity_extents;
    domain.largest = std::max<double>(domain.largest, donor.capacity_extents);
    total += donor.capacity_extents;
  }
  const Domain* widest = nullptr;
  for (const auto& [id, domain] : domains) {
    if (widest == nullptr || domain.total > widest->total) widest = &domain;
  }
  double fill = 1;
  for (const auto& [id, domain] : domains) {
    // Every extent needs a copy outside the widest domain, however much room there is inside it.
    if (domains.size() > 2 && &domain != widest) {
      const double outside = total - widest->total;
      fill = std::min(fill, (outside - domain.largest) / std::min(total / 2, outside));
    }
    // With two domains, a dead donor's copies can go nowhere but its own. If it is alone there, no room
    // helps.
    const double pool = domains.size() > 2 ? total : domain.total;
    if (pool > domain.largest) fill = std::min(fill, 1 - domain.largest / pool);
  }
  return fill;
}

}  // namespace

bool has_room(const DonorView& donor, uint32_t ceiling) {
  return (uint64_t{donor.committed_extents} + 1) * wire::kFullCeiling <=
         uint64_t{donor.capacity_extents} * ceiling;
}

uint32_t ceiling_for(const FleetView& fleet, Claim claim) {
  if (claim == Claim::repair) return wire::kFullCeiling;
  const double fill = std::min(absorbable_fill(fleet, Health::silent), absorbable_fill(fleet, Health::down));
  return static_cast<uint32_t>(fill * (claim == Claim::batch ? kBatchShare : 1) * wire::kFullCeiling);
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
  if (candidates.empty()) {
    return tl::unexpected(reachable ? channel::Refusal::capacity : channel::Refusal::replicas);
  }
  std::swap(candidates.front(), candidates[random() % candidates.size()]);
  if (candidates.size() == 1) return candidates.front();
  const DonorIndex rival = candidates[1 + random() % (candidates.size() - 1)];
  return fleet[rival].fill() < kClearlyEmptier * fleet[candidates.front()].fill() ? rival : candidates.front();
}

}  // namespace farfence::host
