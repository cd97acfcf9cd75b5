#include "host/replicas/surplus.h"

#include <algorithm>

#include "host/fleet/host_copies.h"

namespace farfence::host {
namespace {

// The map's view may be of any age, so the fleet asks the keepers' donors first.
void give_up(const ExtentMap& map, Fleet& fleet, Extent extent, CopyRef copy, const Copies& kept) {
  if (!map.written(extent)) return fleet.copies.release(copy);
  Keepers keepers;
  for (const Copy& keeper : kept) keepers.push_back({keeper.donor(), map.view()[keeper.donor()].generation});
  fleet.copies.part_with(copy, keepers);
}

// Spares take room. Without this, an extent whose source no donor can reach would leave one on every donor.
bool give_up_stranded(ExtentMap& map, Fleet& fleet, Extent extent) {
  if (map.donors().has_walks()) return false;  // It may be dispensable no longer.
  const Copies up = map.copies_up(extent);
  const auto stranded =
      std::ranges::find_if(up, [](const Copy& copy) { return copy.dispensable && copy.failed_pulls != 0; });
  const auto source = std::ranges::find(up, true, &Copy::checked);
  if (stranded == up.end() || source == up.end()) return false;
  Copies kept{*source};
  for (const Copy& copy : all_but(up, stranded->id())) {
    if (kept.size() < map.wanted() && !map.donors().shares_domain(copy, kept)) kept.push_back(copy);
  }
  if (kept.size() < map.domains_for_write(extent)) return false;
  give_up(map, fleet, extent, map.vacate(extent, stranded->id()), kept);
  return true;
}

bool give_up_once_proven(ExtentMap& map, Fleet& fleet, Extent extent, const Copies& rest,
                         const Copies& kept) {
  if (!std::ranges::all_of(kept, &Copy::checked)) return false;
  const auto* doubtful =
      std::ranges::find_if(kept, [&](const Copy& copy) { return map.unread(extent, copy.id()).any(); });
  const bool proven = !map.written(extent) || doubtful == kept.end();
  if (!proven && std::ranges::any_of(rest, [&](const Copy& copy) { return map.view()[copy.donor()].up(); })) {
    map.agenda().ask_for_read_back(extent, doubtful->id());
    return false;
  }
  for (const Copy& copy : rest) {
    if (const Copy* held = map.find(extent, copy.id()); held != nullptr && held->ref == copy.ref) {
      map.vacate(extent, copy.id());
    } else {
      map.drop_spare(extent, copy.ref);
    }
    if (proven) {
      give_up(map, fleet, extent, copy.ref, kept);
    } else {
      fleet.copies.disown(copy.ref);  // Most such donors are dead. If this one returns, so does the question.
    }
  }
  return true;
}

}  // namespace

// A donor that answered at another's address may have been granted a copy of the same name.
void adopt_spares(ExtentMap& map, Fleet& fleet, Extent extent) {
  const auto is_up = [&](const Copy& copy) { return map.view()[copy.donor()].up(); };
  for (const Copy& spare : map.spares(extent)) {
    const Copies held = map.copies(extent);
    const auto clashes = [&](const Copy& copy) {
      return copy.donor() == spare.donor() || copy.id() == spare.id();
    };
    if (map.view()[spare.donor()].gone()) {
      fleet.copies.release(spare.ref);
    } else if (is_up(spare) && std::ranges::none_of(held, clashes) &&
               (held.size() < kMaxCopies || !std::ranges::all_of(held, is_up))) {
      make_way(map, fleet, extent, {});
      map.enter_spare(extent, spare);
    } else {
      continue;
    }
    map.drop_spare(extent, spare.ref);
  }
}

void make_way(ExtentMap& map, Fleet& fleet, Extent extent, const Copies& keepers) {
  const Copies held = map.copies(extent);
  if (held.size() < kMaxCopies || give_up_stranded(map, fleet, extent)) return;
  const Copy least_use = std::ranges::max(held, {}, [&](const Copy& copy) {
    return std::tuple(std::ranges::count(keepers, copy.id(), &Copy::id) == 0, !map.view()[copy.donor()].up(),
                      !copy.complete, copy.granted, copy.failed_pulls);
  });
  if (!least_use.granted) return map.remove(extent, least_use.id());
  map.make_spare(extent, least_use.id());
}

bool keep_only(ExtentMap& map, Fleet& fleet, Extent extent, const Copies& kept) {
  const auto is_needless = [&](const Copy& copy) {
    return std::ranges::count(kept, copy.ref, &Copy::ref) == 0 &&
           (kept.size() == map.wanted() || map.donors().shares_domain(copy, kept));
  };
  Copies rest;
  std::ranges::copy_if(map.spares(extent), std::back_inserter(rest), is_needless);
  std::ranges::copy_if(map.copies(extent), std::back_inserter(rest), is_needless);
  return rest.empty() || give_up_once_proven(map, fleet, extent, rest, kept);
}

bool give_up_third(ExtentMap& map, Fleet& fleet, Extent extent, wire::CopyId id, const Copies& kept) {
  return give_up_once_proven(map, fleet, extent, {*map.find(extent, id)}, kept);
}

}  // namespace farfence::host
