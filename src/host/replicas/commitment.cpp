#include "host/replicas/commitment.h"

#include <algorithm>

namespace farfence::host {

using channel::Refusal;

Commitment::Commitment(ExtentMap& map, Grants& grants, Fleet& fleet, std::vector<Extent> extents, Claim claim,
                       Instant now)
    : map_(map), grants_(grants), fleet_(fleet), extents_(std::move(extents)), claim_(claim), started_(now) {}

std::optional<Refusal> Commitment::step(Instant now) {
  const bool patient = now - started_ < kPatience;
  if (refused_at_ && !informed_) {
    if (!fleet_.hear_afresh(*refused_at_, Health::down, now) && patient) return std::nullopt;
    informed_ = true;
  }
  if (const Refusal refusal = place_missing(now); refusal != Refusal::none) {
    abandon();
    const bool all_accounted_for = std::ranges::count(map_.view(), Health::silent, &DonorView::health) == 0;
    if (informed_ && (all_accounted_for || !patient)) return refusal;
    informed_ = false;
    refused_at_ = now;
    return std::nullopt;
  }
  if (!std::ranges::all_of(extents_, [&](Extent extent) { return !map_.write_targets(extent).empty(); })) {
    return std::nullopt;
  }
  for (const Extent extent : extents_) map_.commit(extent);
  return Refusal::none;
}

Refusal Commitment::place_missing(Instant now) {
  const uint32_t ceiling = fleet_.ceiling(claim_);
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
  }
  return Refusal::none;
}

void Commitment::abandon() {
  for (const Extent extent : extents_) map_.close(extent);
}

}  // namespace farfence::host
