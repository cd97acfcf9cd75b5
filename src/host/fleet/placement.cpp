#include "host/fleet/placement.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>

namespace farfence::host {
namespace {

constexpr double kBatchShare = 0.9;
// All hosts see the same stale loads. If slight differences counted, they would all crowd the same donors.
constexpr double kClearlyEmptier = 0.96;

struct Domain {
  double total = 0;
  double largest = 0;
  double copies = 0;  // On the donors that are up.

  void add(const DonorView& donor) {
    total += donor.capacity_extents;
    largest = std::max<double>(largest, donor.capacity_extents);
    copies += donor.up() ? donor.committed_extents : 0;
  }
};

// The highest fill at which the other donors, of those that count, can absorb any one of them.
double absorbable_fill(const FleetView& fleet, Health worst, bool with_draining) {
  std::map<uint32_t, Domain> by_id;
  double total = 0;
  for (const DonorView& donor : fleet) {
    if (donor.health > worst || (donor.draining && !with_draining)) continue;
    // One that answers, but got no memory, is only the smallest of small donors.
    if (donor.capacity_extents == 0 && !donor.up()) continue;
    by_id[donor.domain].add(donor);
    total += donor.capacity_extents;
  }
  if (by_id.size() < 2) return 1;
  std::vector<Domain> domains;
  for (const auto& [id, domain] : by_id) domains.push_back(domain);
  std::ranges::sort(domains, std::greater(), &Domain::total);

  // Of three donors, the two survivors must each hold every extent.
  const auto is_one_donor = [](const Domain& domain) { return domain.total == domain.largest; };
  if (domains.size() == 3 && std::ranges::all_of(domains, is_one_donor)) {
    return domains[2].total == 0 ? 0 : domains[2].total / std::min(total / 2, total - domains[0].total);
  }
  // At worst the surviving copies all lie in the widest other domain, whose room is then of no use. If that
  // leaves only the dead donor, no room helps.
  double fill = 1;
  for (size_t index = 0; index < domains.size(); ++index) {
    const double pool = total - domains[index == 0 ? 1 : 0].total;
    if (pool > domains[index].largest) fill = std::min(fill, 1 - domains[index].largest / pool);
  }
  return fill;
}

// A donor that is down or draining may leave for good, or may return.
double safe_fill(const FleetView& fleet) {
  double fill = 1;
  for (const Health worst : {Health::silent, Health::down}) {
    fill = std::min({fill, absorbable_fill(fleet, worst, false), absorbable_fill(fleet, worst, true)});
  }
  return fill;
}

FleetView cut_down_to(FleetView fleet, uint32_t largest_size) {
  for (DonorView& donor : fleet) donor.capacity_extents = std::min(donor.capacity_extents, largest_size);
  return fleet;
}

// At two copies each, in different domains, with every donor at the safe fill.
double extents_admitted(const FleetView& fleet) {
  std::map<uint32_t, double> domains;
  double total = 0;
  double widest = 0;
  for (const DonorView& donor : fleet) {
    if (donor.health > Health::silent || donor.draining) continue;
    total += donor.capacity_extents;
    widest = std::max(widest, domains[donor.domain] += donor.capacity_extents);
  }
  return std::min(total / 2, total - widest) * safe_fill(fleet);
}

// The others must be able to absorb the largest donor, so one that is far larger would hold them all down.
// It counts as no larger than one of the next few, if the fleet then admits more.
uint32_t largest_useful_size(const FleetView& fleet) {
  constexpr size_t kSizesTried = 4;
  constexpr double kClearlyMore = 1.01;
  std::set<uint32_t, std::greater<>> sizes;
  for (const DonorView& donor : fleet) {
    if (donor.health != Health::gone && donor.capacity_extents != 0) sizes.insert(donor.capacity_extents);
  }
  uint32_t best = UINT32_MAX;
  if (sizes.size() < 2) return best;
  double most = extents_admitted(fleet);
  sizes.erase(sizes.begin());
  for (size_t tried = 0; tried < kSizesTried && !sizes.empty(); ++tried) {
    const uint32_t size = sizes.extract(sizes.begin()).value();
    if (const double admitted = extents_admitted(cut_down_to(fleet, size)); admitted > kClearlyMore * most) {
      most = admitted;
      best = size;
    }
  }
  return best;
}

// A donor that has only begun to take its memory would hold all the others down. It must do no more harm than
// when it was dead, so it counts as that if the fleet then admits more.
FleetView without_growing_donors(const FleetView& fleet) {
  constexpr size_t kDonorsTried = 4;
  const auto admitted = [](const FleetView& view) {
    return extents_admitted(cut_down_to(view, largest_useful_size(view)));
  };
  FleetView best = fleet;
  FleetView fewer = fleet;
  for (size_t tried = 0; tried < kDonorsTried; ++tried) {
    const auto worst = std::ranges::max_element(fewer, {}, &DonorView::coming_extents);
    if (worst == fewer.end() || worst->coming_extents == 0) break;
    worst->capacity_extents += std::exchange(worst->coming_extents, 0);
    worst->health = std::max(worst->health, Health::down);
    if (admitted(fewer) > admitted(best)) best = fewer;
  }
  return best;
}

// With every donor filled to at least `level`: whether the fleet is within `fill` as a whole, and without any
// one domain.
bool stays_within(const FleetView& fleet, double level, double fill) {
  std::map<uint32_t, double> excess_by_domain;
  double total = 0;
  for (const DonorView& donor : fleet) {
    if (donor.health > Health::silent || donor.draining) continue;
    const double excess = std::max<double>(donor.committed_extents, level * donor.capacity_extents) -
                          (fill * donor.capacity_extents);
    excess_by_domain[donor.domain] += excess;
    total += excess;
  }
  return total <= 0 &&
         std::ranges::all_of(excess_by_domain, [&](const auto& own) { return total <= own.second; });
}

// Repairs and drains take donors past `fill`. The others must then stay that much below it.
double level_within(const FleetView& fleet, double fill) {
  constexpr double kPrecision = 1e-4;
  if (stays_within(fleet, fill, fill)) return fill;
  double fits = 0;
  for (double too_high = fill; too_high - fits > kPrecision;) {
    const double middle = (fits + too_high) / 2;
    (stays_within(fleet, middle, fill) ? fits : too_high) = middle;
  }
  return fits;
}

}  // namespace

uint32_t Ceiling::on(const DonorView& donor) const {
  if (donor.capacity_extents <= largest_size) return millionths;
  return static_cast<uint32_t>(uint64_t{millionths} * largest_size / donor.capacity_extents);
}

uint32_t extents_allowed(const DonorView& donor, Ceiling ceiling) {
  return static_cast<uint32_t>(uint64_t{donor.capacity_extents} * ceiling.on(donor) / wire::kFullCeiling);
}

bool has_room(const DonorView& donor, Ceiling ceiling) {
  return donor.committed_extents < extents_allowed(donor, ceiling);
}

Ceiling ceiling_for(const FleetView& fleet, Claim claim) {
  if (claim == Claim::repair) return wire::kFullCeiling;
  const FleetView useful = without_growing_donors(fleet);
  const uint32_t largest_size = largest_useful_size(useful);
  const FleetView counted = cut_down_to(useful, largest_size);
  const double part = level_within(counted, safe_fill(counted)) * (claim == Claim::batch ? kBatchShare : 1);
  return {static_cast<uint32_t>(part * wire::kFullCeiling), largest_size};
}

uint64_t extents_within_ceiling(const FleetView& fleet) {
  const FleetView useful = without_growing_donors(fleet);
  const FleetView counted = cut_down_to(useful, largest_useful_size(useful));
  std::map<uint32_t, Domain> domains;
  double total = 0;
  for (const DonorView& donor : counted) {
    if (donor.health > Health::silent || donor.draining) continue;
    domains[donor.domain].add(donor);
    total += donor.capacity_extents;
  }
  double copies = total * safe_fill(counted);
  // The domains beside the widest must hold a copy of everything, even after the loss of a donor.
  const auto widest =
      std::ranges::max_element(domains, {}, [](const auto& entry) { return entry.second.total; });
  for (const auto& [id, domain] : domains) {
    const double rest = total - widest->second.total - domain.largest;
    if (id != widest->first && rest > 0) copies = std::min(copies, 2 * rest);
  }
  return static_cast<uint64_t>(std::lround(copies) / 2);
}

FleetView at_its_best(FleetView fleet) {
  for (DonorView& donor : fleet) {
    if (donor.health != Health::gone) donor.health = Health::up;
    donor.draining = false;
    donor.capacity_extents += std::exchange(donor.coming_extents, 0);
  }
  return fleet;
}

bool may_fit_later(const FleetView& fleet, size_t extents) {
  const auto grows = [](const DonorView& donor) {
    return donor.up() && !donor.draining && donor.coming_extents != 0;
  };
  return std::ranges::any_of(fleet, grows) && extents <= extents_within_ceiling(at_its_best(fleet));
}

bool has_room_for_partners(const FleetView& fleet) {
  std::map<uint32_t, Domain> domains;
  double total = 0;
  for (const DonorView& donor : without_growing_donors(fleet)) {
    if (donor.health == Health::gone || donor.capacity_extents == 0) continue;
    domains[donor.domain].add(donor);
    total += donor.capacity_extents;
  }
  return std::ranges::all_of(domains, [&](const auto& own) {
    double room = total - own.second.total;
    // Of two domains, either shows how much the other must hold, also after the loss of its largest donor.
    for (const auto& [id, other] : domains) {
      if (domains.size() == 2 && id != own.first && other.largest < other.total) room -= other.largest;
    }
    return own.second.copies <= room;
  });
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
