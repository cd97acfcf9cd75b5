#include "members/room.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "wire/copies.h"

namespace farfence {
namespace {

using Donor = FleetTable::Donor;

constexpr double kBatchShare = 0.9;

// The sums over some donors of one failure domain.
struct Domain {
  uint32_t id = 0;
  double capacity = 0;
  double largest = 0;  // The most that fails at once.
  double copies = 0;   // On the donors that are up.
  double free = 0;

  Domain& add(const Donor& donor) {
    id = donor.domain;
    capacity += static_cast<double>(donor.capacity);
    largest = std::max(largest, static_cast<double>(donor.capacity));
    copies += static_cast<double>(donor.health == Health::up ? donor.copies : 0);
    free += static_cast<double>(donor.capacity - std::min(donor.capacity, donor.copies));
    return *this;
  }
};

struct Domains {
  Domains(const FleetTable& table, const std::predicate<Donor> auto& counts) {
    std::map<uint32_t, Domain> by_id;
    for (const Donor& donor : table.donors) {
      if (!std::invoke(counts, donor)) continue;
      by_id[donor.domain].add(donor);
      capacity += static_cast<double>(donor.capacity);
    }
    for (const auto& [id, domain] : by_id) widest_first.push_back(domain);
    std::ranges::stable_sort(widest_first, std::greater(), &Domain::capacity);
  }

  std::vector<Domain> widest_first;
  double capacity = 0;
};

// The lesser of what `measure` gives for the loss of a donor and, if room is kept for that, of a domain.
double after_worst_loss(const FleetTable& table, Domains domains, double (*measure)(const Domains&)) {
  const double after_donor = measure(domains);
  if (!table.keeps_room_for_domain) return after_donor;
  for (Domain& domain : domains.widest_first) domain.largest = domain.capacity;
  return std::min(after_donor, measure(domains));
}

// The highest fill at which the other donors can absorb any one loss.
double absorbable_fill(const Domains& all) {
  const auto& [domains, total] = all;
  if (domains.size() < 2) return 1;
  // Of three, the two survivors must each hold every extent.
  const auto fails_whole = [](const Domain& domain) { return domain.capacity == domain.largest; };
  if (domains.size() == 3 && std::ranges::all_of(domains, fails_whole)) {
    const double least = domains[2].capacity;
    return least == 0 ? 0 : least / std::min(total / 2, total - domains[0].capacity);
  }
  // At worst the surviving copies all lie in the widest other domain, whose room is then of no use. If that
  // leaves only what was lost, no room helps.
  double fill = 1;
  for (size_t index = 0; index < domains.size(); ++index) {
    const double pool = total - domains[index == 0 ? 1 : 0].capacity;
    if (pool > domains[index].largest) fill = std::min(fill, 1 - domains[index].largest / pool);
  }
  return fill;
}

// The domains beside the widest must hold a copy of everything, even after a loss.
double extents_beside_widest(const Domains& all) {
  const auto& [domains, total] = all;
  double extents = total;
  for (size_t index = 1; index < domains.size(); ++index) {
    const double rest = total - domains[0].capacity - domains[index].largest;
    if (rest > 0) extents = std::min(extents, rest);
  }
  return extents;
}

// Whichever of the donors that are down or draining return.
double safe_fill(const FleetTable& table) {
  double fill = 1;
  for (const Health worst : {Health::silent, Health::down}) {
    for (const bool with_draining : {false, true}) {
      const Domains counted(table, [&](const Donor& donor) {
        // One that answers, but got no memory, is only the smallest of small donors.
        return donor.health <= worst && (with_draining || !donor.draining) &&
               (donor.capacity != 0 || donor.health == Health::up);
      });
      fill = std::min(fill, after_worst_loss(table, counted, absorbable_fill));
    }
  }
  return fill;
}

// At two copies each, in different domains, with every donor at the safe fill.
double extents_at_safe_fill(const FleetTable& table) {
  const auto [domains, total] = Domains(table, &Donor::stays);
  return domains.empty() ? 0 : std::min(total / 2, total - domains[0].capacity) * safe_fill(table);
}

FleetTable cut_down_to(FleetTable table, uint32_t largest_size) {
  for (Donor& donor : table.donors) donor.capacity = std::min<uint64_t>(donor.capacity, largest_size);
  return table;
}

// The others must be able to absorb the largest donor, so one that is far larger would hold them all down.
// It counts as no larger than one of the next few, if the fleet then admits more.
uint32_t largest_useful_size(const FleetTable& table) {
  constexpr size_t kSizesTried = 4;
  constexpr double kClearlyMore = 1.01;
  std::set<uint32_t, std::greater<>> sizes;
  for (const Donor& donor : table.donors) {
    if (donor.health != Health::gone && donor.capacity != 0) sizes.insert(donor.capacity);
  }
  uint32_t best = UINT32_MAX;
  if (sizes.size() < 2) return best;
  double most = extents_at_safe_fill(table);
  sizes.erase(sizes.begin());
  for (size_t tried = 0; tried < kSizesTried && !sizes.empty(); ++tried) {
    const uint32_t size = sizes.extract(sizes.begin()).value();
    if (const double extents = extents_at_safe_fill(cut_down_to(table, size));
        extents > kClearlyMore * most) {
      most = extents;
      best = size;
    }
  }
  return best;
}

FleetTable at_useful_sizes(const FleetTable& table) { return cut_down_to(table, largest_useful_size(table)); }

// A donor that has only begun to take its memory would hold all the others down. It must do no more harm than
// when it was dead, so it counts as that if the fleet then admits more.
FleetTable without_growing_donors(const FleetTable& table) {
  constexpr size_t kDonorsTried = 4;
  FleetTable best = table;
  FleetTable fewer = table;
  for (size_t tried = 0; tried < kDonorsTried; ++tried) {
    const auto worst = std::ranges::max_element(fewer.donors, {}, &Donor::coming);
    if (worst == fewer.donors.end() || worst->coming == 0) break;
    worst->capacity += std::exchange(worst->coming, 0);
    worst->health = std::max(worst->health, Health::down);
    if (extents_at_safe_fill(at_useful_sizes(fewer)) > extents_at_safe_fill(at_useful_sizes(best)))
      best = fewer;
  }
  return best;
}

// With every donor filled to at least `level`: whether the fleet is within `fill` as a whole, and without any
// one domain.
bool stays_within(const FleetTable& table, double level, double fill) {
  std::map<uint32_t, double> excess_by_domain;
  double total = 0;
  for (const Donor& donor : table.donors) {
    if (!donor.stays()) continue;
    const auto capacity = static_cast<double>(donor.capacity);
    const double excess = std::max(static_cast<double>(donor.copies), level * capacity) - (fill * capacity);
    excess_by_domain[donor.domain] += excess;
    total += excess;
  }
  return total <= 0 &&
         std::ranges::all_of(excess_by_domain, [&](const auto& own) { return total <= own.second; });
}

// Repairs and drains take donors past `fill`. The others must then stay that much below it.
double level_within(const FleetTable& table, double fill) {
  constexpr double kPrecision = 1e-4;
  if (stays_within(table, fill, fill)) return fill;
  double fits = 0;
  for (double too_high = fill; too_high - fits > kPrecision;) {
    const double middle = (fits + too_high) / 2;
    (stays_within(table, middle, fill) ? fits : too_high) = middle;
  }
  return fits;
}

// For the latency class, if nothing were reserved. `useful` is without growing donors.
Ceiling safe_ceiling(const FleetTable& useful) {
  const uint32_t largest_size = largest_useful_size(useful);
  const FleetTable counted = cut_down_to(useful, largest_size);
  return {static_cast<uint32_t>(level_within(counted, safe_fill(counted)) * wire::kFullCeiling),
          largest_size};
}

// Some room, by failure domain. A domain takes only one copy of each extent, so all but one of each must fit
// outside the roomiest, and all but two outside the next as well. If they do, some arrangement has them all.
class Space {
 public:
  void add_domain(uint64_t room) {
    total_ += room;
    second_ = std::max(second_, std::min(room, most_));
    most_ = std::max(most_, room);
  }

  // `thirds` of the extents have three copies.
  [[nodiscard]] uint64_t copies_left_over(uint64_t extents, uint64_t thirds) const {
    const auto beyond = [](uint64_t copies, uint64_t room) { return copies - std::min(copies, room); };
    return std::max({beyond((kLeastCopies * extents) + thirds, total_),
                     beyond(extents + thirds, total_ - most_), beyond(thirds, total_ - most_ - second_)});
  }
  // The most of two copies that leave none over.
  [[nodiscard]] uint64_t extents() const { return std::min(total_ / kLeastCopies, total_ - most_); }

 private:
  uint64_t total_ = 0;
  uint64_t most_ = 0;
  uint64_t second_ = 0;
};

Space space_of(const std::vector<Domain>& domains) {
  Space space;
  for (const Domain& domain : domains) space.add_domain(static_cast<uint64_t>(domain.capacity));
  return space;
}

// What is left under `high` once every donor is filled to `low`.
Space space_between(const FleetTable& table, Ceiling low, Ceiling high) {
  std::vector<std::pair<uint32_t, uint64_t>> by_domain;
  by_domain.reserve(table.donors.size());
  for (const Donor& donor : table.donors) {
    const uint64_t taken = std::max<uint64_t>(donor.copies, low.extents_of(donor.capacity));
    const uint64_t allowed = high.extents_of(donor.capacity);
    if (donor.stays() && allowed > taken) by_domain.emplace_back(donor.domain, allowed - taken);
  }
  std::ranges::sort(by_domain);
  Space space;
  for (auto next = by_domain.begin(); next != by_domain.end();) {
    uint64_t room = 0;
    for (const uint32_t domain = next->first; next != by_domain.end() && next->first == domain; ++next)
      room += next->second;
    space.add_domain(room);
  }
  return space;
}

bool holds_reserved_between(const FleetTable& table, Ceiling low, Ceiling high) {
  return space_between(table, low, high).copies_left_over(table.reserved.extents, table.reserved.thirds) == 0;
}

Ceiling below_reserved(const FleetTable& table, Ceiling safe) {
  if (table.reserved.extents == 0) return safe;
  Ceiling fits(0, safe.largest_size);
  for (uint32_t too_high = safe.millionths; too_high - fits.millionths > 1;) {
    const Ceiling middle((fits.millionths + too_high) / 2, safe.largest_size);
    (holds_reserved_between(table, middle, safe) ? fits.millionths : too_high) = middle.millionths;
  }
  return fits;
}

// A donor that is leaving has no room, but its copies still need partners.
FleetTable without_leaving_room(FleetTable table) {
  for (Donor& donor : table.donors) donor.capacity *= donor.stays() ? 1 : 0;
  return table;
}

Domains all_domains(const FleetTable& table) {
  return {table, [](const Donor& /*donor*/) { return true; }};
}

// `lost` is a part of one of the domains, or nothing.
std::optional<Shortage> shortage_after(std::vector<Domain> domains, const Domain& lost, uint64_t extents) {
  if (const auto own = std::ranges::find(domains, lost.id, &Domain::id); own != domains.end()) {
    own->capacity -= lost.capacity;
    own->free -= lost.free;
  }
  std::erase_if(domains, [](const Domain& domain) { return domain.capacity == 0; });
  if (domains.size() < 2) return Shortage{Shortage::Of::domains};

  const uint64_t lacking = space_of(domains).copies_left_over(extents, 0);
  double free = 0;
  for (const Domain& domain : domains) free += domain.free;
  if (lacking != 0) return Shortage{Shortage::Of::room, lacking};
  if (domains.size() == 2) return std::nullopt;  // Any room that is enough is then in the right place.
  for (const Domain& domain : domains) {
    const double misplaced = std::min(lost.copies, domain.copies) - (free - domain.free);
    if (domain.id != lost.id && misplaced > 0)
      return Shortage{Shortage::Of::room_elsewhere, static_cast<uint64_t>(misplaced), domain.id};
  }
  return std::nullopt;
}

}  // namespace

uint32_t Ceiling::on(uint32_t capacity) const {
  if (capacity <= largest_size) return millionths;
  return static_cast<uint32_t>(uint64_t{millionths} * largest_size / capacity);
}

uint32_t Ceiling::extents_of(uint32_t capacity) const {
  return static_cast<uint32_t>(uint64_t{capacity} * on(capacity) / wire::kFullCeiling);
}

Room Room::at_its_best() const {
  FleetTable best = table_;
  for (Donor& donor : best.donors) {
    if (donor.health != Health::gone) donor.health = Health::up;
    donor.draining = false;
    donor.capacity += std::exchange(donor.coming, 0);
  }
  return Room(std::move(best));
}

Ceiling Room::ceiling(Claim claim) const {
  if (claim == Claim::repair) return wire::kFullCeiling;
  const FleetTable useful = without_growing_donors(table_);
  Ceiling ceiling = below_reserved(useful, safe_ceiling(useful));
  if (claim == Claim::batch)
    ceiling.millionths = static_cast<uint32_t>(std::ceil(ceiling.millionths * kBatchShare));
  return ceiling;
}

Ceiling Room::ceiling_if_even(Claim claim) const {
  FleetTable even = table_;
  for (Donor& donor : even.donors) donor.copies = 0;
  return Room(std::move(even)).ceiling(claim);
}

uint64_t Room::extents_left(Claim claim) const {
  const uint64_t fit = space_between(without_growing_donors(table_), 0, ceiling(claim)).extents();
  return static_cast<uint64_t>(std::clamp(room_for_partners(), 0.0, static_cast<double>(fit)));
}

bool Room::holds_reserved() const {
  const FleetTable useful = without_growing_donors(table_);
  return holds_reserved_between(useful, 0, safe_ceiling(useful));
}

uint64_t Room::extents_admitted() const {
  const FleetTable counted = at_useful_sizes(without_growing_donors(table_));
  const Domains staying(counted, &Donor::stays);
  const double copies = std::min(staying.capacity * safe_fill(counted),
                                 2 * after_worst_loss(counted, staying, extents_beside_widest));
  return static_cast<uint64_t>(std::lround(copies) / 2);
}

uint64_t Room::excess() const {
  const uint64_t extents = (table_.copies_wanted() + 1) / kLeastCopies;
  return extents - std::min(extents, extents_admitted());
}

bool Room::has_room_for_partners() const { return room_for_partners() >= 0; }

double Room::room_for_partners() const {
  const Domains all(without_growing_donors(table_),
                    [](const Donor& donor) { return donor.health != Health::gone && donor.capacity != 0; });
  const std::vector<Domain>& domains = all.widest_first;
  double least = all.capacity;
  for (const Domain& own : domains) {
    double room = all.capacity - own.capacity;
    // Of two domains, either shows how much the other must hold, also after the loss of its largest donor.
    const Domain& other = &own == &domains.front() ? domains.back() : domains.front();
    if (domains.size() == 2 && other.largest < other.capacity) room -= other.largest;
    least = std::min(least, room - own.copies);
  }
  return least - static_cast<double>(table_.reserved.extents);
}

std::optional<Shortage> Room::shortage_of_thirds() const {
  if (table_.thirds == 0) return std::nullopt;
  std::vector<Domain> domains = Domains(table_, &Donor::stays).widest_first;
  std::erase_if(domains, [](const Domain& domain) { return domain.capacity == 0; });
  if (domains.size() < kMostCopies) return Shortage{Shortage::Of::domains};
  const uint64_t lacking = space_of(domains).copies_left_over(table_.extents, table_.thirds);
  return lacking == 0 ? std::nullopt : std::optional(Shortage{Shortage::Of::room, lacking});
}

std::optional<Shortage> Room::shortage() const {
  return shortage_after(all_domains(without_leaving_room(table_)).widest_first, {}, table_.extents);
}

std::vector<std::optional<Shortage>> Room::shortage_without_each() const {
  const FleetTable table = without_leaving_room(table_);
  const std::vector<Domain> domains = all_domains(table).widest_first;
  std::vector<std::optional<Shortage>> shortages;
  shortages.reserve(table.donors.size());
  for (const Donor& donor : table.donors)
    shortages.push_back(shortage_after(domains, Domain().add(donor), table.extents));
  return shortages;
}

Bearable Room::bearable_loss() const {
  if (shortage() || std::ranges::any_of(shortage_without_each(), &std::optional<Shortage>::has_value))
    return Bearable::nothing;
  const std::vector<Domain> domains = all_domains(without_leaving_room(table_)).widest_first;
  const auto is_too_much = [&](const Domain& lost) {
    return shortage_after(domains, lost, table_.extents).has_value();
  };
  return std::ranges::any_of(domains, is_too_much) ? Bearable::donor : Bearable::domain;
}

}  // namespace farfence
