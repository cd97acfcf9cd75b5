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
  return place(state_.view, request, state_.random).map([&](DonorIndex donor) {
    Pulse& pulse = watch_.pulse_of(donor);
    if (now - pulse.confirmed_at() > kLoadGoesStale && pulse.due() > now) {
      pulse.hurry(now);
      state_.wake();
    }
    return copies_.register_copy(donor);
  });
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
