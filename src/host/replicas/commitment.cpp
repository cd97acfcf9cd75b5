#include "host/replicas/commitment.h"

#include <algorithm>

namespace farfence::host {

using channel::Refusal;

Commitment::Commitment(ExtentMap& map, Grants& grants, Fleet& fleet, std::vector<Extent> extents, Claim claim)
    : map_(map), grants_(grants), fleet_(fleet), extents_(std::move(extents)), claim_(claim) {}

std::optional<Refusal> Commitment::step(Instant now) {
  standstill_.step(now);
  if (grants_.take_news_of_progress()) standstill_.end();
  // The room that is kept back for repair depends on every donor's size, so grants count only if no further
  // donor, or drain, was heard of while they were on their way.
  if (fleet_.discovery.expects_first_word(now)) return std::nullopt;
  const auto sizes_known = std::ranges::count_if(map_.view(), &DonorView::capacity_extents);
  if (std::exchange(sizes_known_, sizes_known) < sizes_known) abandon();
  const auto drains_known = std::ranges::count_if(map_.view(), &DonorView::draining);
  if (std::exchange(drains_known_, drains_known) < drains_known) abandon();

  note_comings_and_goings(now);
  if (refused_at_ > now) return std::nullopt;
  const bool patient = now - patient_since_.value_or(now) < kPatience && !standstill_.too_long();
  if (refused_at_ && !informed_) {
    if (!fleet_.hear_afresh(*refused_at_, Health::down, now) && patient) return std::nullopt;
    informed_ = true;
  }
  if (const Refusal refusal = place_missing(now); refusal != Refusal::none) {
    abandon();
    if (refusal == Refusal::capacity && fleet_.room.may_fit_later(extents_.size())) {
      refused_at_ = now + kRestWhileDonorsGrow;
      informed_ = false;
      patient_since_ = now;
      standstill_.end();
      return std::nullopt;
    }
    const bool all_accounted_for = std::ranges::count(map_.view(), Health::silent, &DonorView::health) == 0;
    if (informed_ && (all_accounted_for || !patient)) return refusal;
    informed_ = false;
    refused_at_ = now;
    patient_since_ = patient_since_.value_or(now);
    return std::nullopt;
  }
  if (!std::ranges::all_of(extents_, [&](Extent extent) { return !map_.write_targets(extent).empty(); })) {
    if (!standstill_.too_long()) return std::nullopt;
    abandon();
    return Refusal::replicas;
  }
  for (const Extent extent : extents_) map_.commit(extent);
  return Refusal::none;
}

// Each donor has its own time to return. Otherwise restarts that overlap would add up to an outage.
// One that has returned may have the room, and only a refusal has to wait for word of the others.
void Commitment::note_comings_and_goings(Instant now) {
  was_up_.resize(map_.view().size());
  for (size_t donor = 0; donor < was_up_.size(); ++donor) {
    const bool up = map_.view()[donor].up();
    if (was_up_[donor] && !up && patient_since_) patient_since_ = now;
    if (!was_up_[donor] && up) refused_at_.reset();
    was_up_[donor] = up;
  }
}

Refusal Commitment::place_missing(Instant now) {
  const Ceiling ceiling = fleet_.room.ceiling(claim_);
  const bool first_placing = !extents_.empty() && !map_.open_extents().contains(extents_.front());
  for (const Extent extent : extents_) {
    map_.open(extent);
    for (const Copy& copy : map_.copies(extent)) {
      if (!map_.view()[copy.donor()].up()) map_.remove(extent, copy.id());  // Nothing is in it yet.
    }
    for (Copies copies = map_.copies(extent); !map_.span_two_domains(copies); copies = map_.copies(extent)) {
      const Refusal refusal =
          grants_.add_copy(extent, copies.empty() ? nullptr : copies.data(), ceiling, now);
      if (refusal != Refusal::none) return refusal;
    }
    replace_late_grant(extent, ceiling, now);
  }
  // Later, the loads may be overstated: a donor that refuses a grant counts as full.
  return first_placing && !fleet_.room.leaves_room_for_repair(extents_.size()) ? Refusal::capacity
                                                                               : Refusal::none;
}

void Commitment::replace_late_grant(Extent extent, Ceiling ceiling, Instant now) {
  const Copies copies = map_.copies(extent);
  const auto late = std::ranges::find_if(
      copies, [&](const Copy& copy) { return !copy.granted && map_.view()[copy.donor()].avoided(); });
  if (late == copies.end()) return;
  const Copy& partner = late == copies.begin() ? copies.back() : copies.front();
  if (grants_.add_spare_copy(extent, partner, ceiling, now) == Refusal::none &&
      map_.find(extent, late->id()) != nullptr) {
    map_.remove(extent, late->id());
  }
}

void Commitment::abandon() {
  for (const Extent extent : extents_) map_.close(extent);
}

}  // namespace farfence::host
