#include "host/replicas/extent_tally.h"

#include <algorithm>
#include <bit>

#include "host/fleet/fleet.h"
#include "host/replicas/alike.h"

namespace farfence::host {

ExtentTally::ExtentTally(const ExtentMap& map, Fleet& fleet) : map_(map), fleet_(fleet) {}

ExtentTally::~ExtentTally() {
  count_room(-static_cast<int64_t>(count_committed()));
  fleet_.count_single(-static_cast<int64_t>(totals_.single_copy));
  fleet_.count_unchecked(-static_cast<int64_t>(totals_.unchecked));
  if (map_.wanted() == kLeastCopies) return;
  fleet_.thirds().missing -= static_cast<int64_t>(totals_.missing_third);
  fleet_.thirds().out_of_reach -= out_of_reach_;
}

void ExtentTally::draw_on(SharedRoom room) {
  if (!std::exchange(run_room_, std::move(room))) run_room_->used += count_committed();
}

void ExtentTally::review(Extent extent) {
  const Exposure exposure = exposure_of(extent);
  if (exposure == counted(extent)) return;
  count(std::exchange(counted(extent), exposure), -1);
  count(exposure, +1);
}

void ExtentTally::review(std::span<const Extent> extents) {
  Alike exposure(map_, [&](Extent extent) { return exposure_of(extent); });
  static_assert(std::has_unique_object_representations_v<Exposure>);
  using Words = std::array<uint16_t, sizeof(Exposure) / sizeof(uint16_t)>;
  absl::flat_hash_map<Words, int> changes;
  const auto note = [&](const Exposure& one, int sign) {
    if (one.committed) changes[std::bit_cast<Words>(one)] += sign;
  };
  for (const Extent extent : extents) {
    note(counted(extent), -1);
    note(counted(extent) = map_.committed(extent) ? exposure(extent) : Exposure{}, +1);
  }
  for (const auto& [words, change] : changes) count(std::bit_cast<Exposure>(words), change);
}

bool ExtentTally::all_are_whole() const {
  return !map_.donors().has_walks() && totals_.single_copy == 0 && totals_.missing_third == 0 &&
         totals_.committed == map_.open_extents().size();
}

// During a walk the counts are behind. So they are raised to what the view makes of the last known holders.
ExtentTotals ExtentTally::totals() const {
  ExtentTotals totals = totals_;
  if (!map_.donors().has_walks()) return totals;
  totals.unchecked = totals.committed;
  const auto is_in_doubt = [&](DonorIndex donor) {
    return donor != kMaxDonors && map_.donors().is_in_doubt(donor);
  };
  const auto is_up = [&](DonorIndex donor) { return donor != kMaxDonors && map_.view()[donor].up(); };
  uint64_t sourceless = 0;
  std::map<DonorIndex, uint64_t> sole_copies;
  for (const auto& [before, count] : std::exchange(totals.by_holders, {})) {
    DonorSet holders = before;
    std::ranges::replace_if(holders, is_in_doubt, DonorIndex{kMaxDonors});
    std::ranges::sort(holders);
    totals.by_holders[holders] += count;
    if (std::ranges::none_of(holders, is_up)) sourceless += count;
    for (const DonorIndex donor : before) {
      const auto stands_in = [&](DonorIndex other) { return other != donor && is_up(other); };
      if (donor != kMaxDonors && std::ranges::none_of(holders, stands_in)) sole_copies[donor] += count;
    }
  }
  totals.sourceless = std::max(totals.sourceless, sourceless);
  for (const auto& [donor, count] : sole_copies)
    totals.sole_copies[donor] = std::max(totals.sole_copies[donor], count);
  return totals;
}

ExtentTally::Exposure ExtentTally::exposure_of(Extent extent) const {
  Exposure exposure{.committed = map_.committed(extent),
                    .single = map_.committed(extent) && !map_.safe(extent)};
  exposure.unchecked = exposure.committed && std::ranges::any_of(map_.copies_up(extent), &Copy::unchecked);
  if (exposure.committed) exposure.donors = donors_of(extent);
  if (exposure.committed) exposure.holders = holders_of(extent);
  exposure.missing_third = exposure.committed && map_.wanted() > kLeastCopies && !map_.whole(extent);
  if (exposure.committed && map_.wanted() > kLeastCopies && !exposure.single) {
    const auto is_away = [&](const Copy& copy) { return !map_.view()[copy.donor()].up(); };
    exposure.out_of_reach = std::ranges::count_if(map_.copies(extent), is_away) +
                            std::ranges::count_if(map_.spares(extent), is_away);
  }
  if (!exposure.single && !exposure.unchecked) return exposure;
  exposure.sourceless = std::ranges::none_of(map_.copies_up(extent), &Copy::complete);
  const Copies held = map_.copies(extent);
  for (const Copy& copy : held) {
    const auto stands_in = [&](const Copy& other) {
      return other.checked() && other.donor() != copy.donor() && map_.view()[other.donor()].up();
    };
    if (copy.granted && std::ranges::none_of(held, stands_in))
      exposure.sole[exposure.sole_count++] = copy.donor();
  }
  return exposure;
}

// Those with a complete copy, or all holders until one is known to have that.
DonorSet ExtentTally::donors_of(Extent extent) const {
  const auto& copies = map_.slots(extent);
  const bool any_complete = std::ranges::any_of(copies, &Copy::complete);
  DonorSet donors;
  std::ranges::transform(copies, donors.begin(), [&](const Copy& copy) {
    return copy.granted && copy.complete == any_complete ? copy.donor() : DonorIndex{kMaxDonors};
  });
  std::ranges::sort(donors);
  return donors;
}

DonorSet ExtentTally::holders_of(Extent extent) const {
  DonorSet holders;
  std::ranges::transform(map_.slots(extent), holders.begin(), [](const Copy& copy) {
    return copy.checked() ? copy.donor() : DonorIndex{kMaxDonors};
  });
  std::ranges::sort(holders);
  return holders;
}

void ExtentTally::add_to(ExtentTotals& totals, const Exposure& exposure, int sign) {
  if (!exposure.committed) return;
  if ((totals.by_holders[exposure.holders] += sign) == 0) totals.by_holders.erase(exposure.holders);
  if ((totals.by_donors[exposure.donors] += sign) == 0) totals.by_donors.erase(exposure.donors);
  totals.committed += sign;
  totals.single_copy += exposure.single ? sign : 0;
  totals.sourceless += exposure.sourceless ? sign : 0;
  totals.unchecked += exposure.unchecked ? sign : 0;
  totals.missing_third += exposure.missing_third ? sign : 0;
  for (const DonorIndex donor : std::span(exposure.sole).first(exposure.sole_count)) {
    if ((totals.sole_copies[donor] += sign) == 0) totals.sole_copies.erase(donor);
  }
}

void ExtentTally::count(const Exposure& exposure, int sign) {
  if (!exposure.committed) return;
  add_to(totals_, exposure, sign);
  if (map_.wanted() > kLeastCopies) {
    out_of_reach_ += int64_t{sign} * exposure.out_of_reach;
    fleet_.thirds().missing += exposure.missing_third ? sign : 0;
    fleet_.thirds().out_of_reach += int64_t{sign} * exposure.out_of_reach;
  }
  count_room(sign);
  if (exposure.single) fleet_.count_single(sign);
  if (exposure.unchecked) fleet_.count_unchecked(sign);
}

// Until a walk has ended, extents count as they were last judged.
std::optional<ExtentSums> ExtentTally::recount() const {
  ExtentTotals totals;
  ExtentSums sums;
  for (const Extent extent : map_.open_extents()) {
    const Exposure exposure = map_.donors().has_walks() ? counted(extent) : exposure_of(extent);
    add_to(totals, exposure, +1);
    sums += {int{exposure.committed},     int{exposure.single},
             int{exposure.unchecked},     int{exposure.committed && map_.wanted() > kLeastCopies},
             int{exposure.missing_third}, exposure.out_of_reach};
  }
  const bool agree = totals == totals_ && sums.out_of_reach == out_of_reach_;
  return agree ? std::optional(sums) : std::nullopt;
}

bool ExtentTally::has_homeless_extent() const {
  DonorSet none;
  none.fill(kMaxDonors);
  return totals_.by_donors.contains(none);
}

void ExtentTally::count_room(int64_t extents) {
  if (run_room_) run_room_->used += extents;
  fleet_.count_committed(extents);
  if (map_.wanted() > kLeastCopies) fleet_.thirds().wanted += extents;
}

}  // namespace farfence::host
