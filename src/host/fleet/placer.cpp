#include "host/fleet/placer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>

namespace farfence::host {
namespace {

constexpr Duration kLoadGoesStale = 500ms;
constexpr Duration kCutLasts = 30s;
// With one more, that is 176 GiB, which one donor sends for repair in 8.5 minutes at 10 Gbit/s.
constexpr size_t kGroupsThatCrowd = 10;

}  // namespace

tl::expected<CopyRef, channel::Refusal> Placer::place_copy(PlacementRequest request, const Group& group,
                                                           Instant now) {
  const std::lock_guard lock(state_.mutex);
  if (state_.keeps_groups_together()) request.preferred = group.preferred();
  const bool takes_new_donor = request.preferred && request.preferred->size() <= request.holders.size();
  if (takes_new_donor) request.close_partners = closest_partners_of(request.holders);
  return place(state_.view, request, state_.random).map([&](DonorIndex donor) {
    Pulse& pulse = watch_.pulse_of(donor);
    if (now - pulse.confirmed_at() > kLoadGoesStale && pulse.due() > now) {
      pulse.hurry(now);
      state_.wake();
    }
    if (takes_new_donor) tell_of_new_pairs(donor, request.holders, now);
    return copies_.register_copy(donor);
  });
}

// Soon, or hosts that start programs together would all choose by the same old news.
void Placer::tell_of_new_pairs(DonorIndex donor, std::span<const DonorIndex> holders, Instant now) {
  constexpr Duration kTimeToPlaceGroup = 10ms;
  for (const DonorIndex holder : holders) {
    if (!state_.view[holder].up()) continue;
    for (const DonorIndex told : {donor, holder}) watch_.pulse_of(told).hurry(now + kTimeToPlaceGroup);
    state_.wake();
  }
}

std::vector<DonorIndex> Placer::closest_partners_of(std::span<const DonorIndex> holders) const {
  absl::flat_hash_map<wire::DonorTag, DonorIndex> by_tag;
  for (size_t donor = 0; !holders.empty() && donor < state_.view.size(); ++donor) {
    if (state_.view[donor].up()) by_tag[wire::tag_of(state_.record.donors[donor].identity)] = donor;
  }
  std::vector<DonorIndex> partners;
  for (size_t rank = 0; rank < std::tuple_size_v<wire::PartnerTags>; ++rank) {
    for (const DonorIndex holder : holders) {
      const auto partner = by_tag.find(state_.words[holder].closest_partners[rank]);
      if (partner != by_tag.end() && state_.view[holder].up()) partners.push_back(partner->second);
    }
  }
  return partners;
}

wire::Partners Placer::partners_of(DonorIndex donor) const {
  std::map<DonorIndex, int64_t> shared;
  for (const std::weak_ptr<Group>& known : state_.groups) {
    const SharedGroup group = known.lock();
    if (!group) continue;
    const auto own = std::ranges::find(group->holders, donor, &Group::Holder::donor);
    if (own == group->holders.end()) continue;
    for (const Group::Holder& other : group->holders) {
      if (other.donor != donor) shared[other.donor] += std::min(own->copies, other.copies);
    }
  }
  std::vector<wire::Partner> all;
  for (const auto& [other, extents] : shared) {
    all.push_back({wire::tag_of(state_.record.donors[other].identity),
                   static_cast<uint16_t>(std::clamp<int64_t>(extents, 0, UINT16_MAX))});
  }
  wire::Partners most{};
  std::ranges::partial_sort_copy(all, most, std::greater(), &wire::Partner::extents, &wire::Partner::extents);
  return most;
}

std::optional<DonorList> Placer::preferred_by(const Group& group) const {
  const std::lock_guard lock(state_.mutex);
  return state_.keeps_groups_together() ? std::optional(group.preferred()) : std::nullopt;
}

Pairs Placer::crowded_pairs() const {
  const std::lock_guard lock(state_.mutex);
  if (!state_.keeps_groups_together()) return {};
  absl::flat_hash_map<std::pair<DonorIndex, DonorIndex>, size_t> shared;
  for (const std::weak_ptr<Group>& known : state_.groups) {
    const SharedGroup group = known.lock();
    if (!group) continue;
    for (const Group::Holder& one : group->holders) {
      for (const Group::Holder& other : group->holders)
        shared[{one.donor, other.donor}] += &one == &other ? 0 : std::min(one.copies, other.copies);
    }
  }
  Pairs crowded;
  for (const auto& [pair, extents] : shared) {
    if (extents >= kGroupsThatCrowd * state_.options.group_extents) crowded.insert(pair);
  }
  return crowded;
}

void Placer::note_full(DonorIndex donor, Ceiling ceiling) {
  const std::lock_guard lock(state_.mutex);
  DonorView& view = state_.view[donor];
  view.committed_extents = std::max(view.committed_extents, extents_allowed(view, ceiling));
}

void Placer::note_cut(DonorIndex source, DonorIndex target, Instant now) {
  const std::lock_guard lock(state_.mutex);
  cuts_[source][target] = now;
}

std::vector<DonorIndex> Placer::cut_off_from(DonorIndex source, Instant now) {
  const std::lock_guard lock(state_.mutex);
  std::map<DonorIndex, Instant>& cuts = cuts_[source];
  std::erase_if(cuts, [&](const auto& cut) { return now - cut.second > kCutLasts; });
  const auto targets = std::views::keys(cuts);
  return {targets.begin(), targets.end()};
}

}  // namespace farfence::host
