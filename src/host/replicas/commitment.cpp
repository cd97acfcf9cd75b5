#include "host/replicas/commitment.h"

#include <algorithm>

#include "host/fleet/balancer.h"
#include "host/fleet/discovery.h"
#include "host/fleet/process_groups.h"

namespace farfence::host {

using channel::Refusal;

Commitment::Commitment(ExtentMap& map, Grants& grants, Fleet& fleet, std::vector<Extent> extents, Claim claim)
    : map_(map),
      grants_(grants),
      fleet_(fleet),
      extents_(std::move(extents)),
      claim_(fleet.room, map.tally().run_room(), claim, extents_.size(), map.wanted()) {}

std::optional<Refusal> Commitment::step(Instant now) {
  Budget ample(INT32_MAX);
  return step(ample, now);
}

std::optional<Refusal> Commitment::step(Budget& budget, Instant now) {
  if (!verdict_) verdict_ = judge(budget, now);
  const bool closed = close_abandoned(budget);
  // A request that cannot fit must take no room from other hosts, even for a moment.
  grants_.hold_back(opened_ != 0 && (opened_ != extents_.size() || abandoned_));
  if (verdict_ != Refusal::none) return closed ? verdict_ : std::nullopt;
  if (committed_ != extents_.size())
    map_.set_committing(
        {first_page_of(extents_.front()), first_page_of(extents_.back() + 1 - extents_.front())});
  for (; committed_ != extents_.size() && budget.spend(); ++committed_) map_.commit(extents_[committed_]);
  if (committed_ == extents_.size()) map_.set_committing({});
  claim_.resize(extents_.size() - committed_);  // The rest count as the run's own now.
  return committed_ == extents_.size() ? verdict_ : std::nullopt;
}

std::optional<Refusal> Commitment::judge(Budget& budget, Instant now) {
  standstill_.step(now);
  if (grants_.take_news_of_progress()) standstill_.end();
  // The room that is kept back for repair depends on every donor's size, so grants count only if no further
  // donor, or drain, was heard of while they were on their way.
  if (fleet_.discovery.expects_first_word(now)) return std::nullopt;
  const auto sizes_known = std::ranges::count_if(map_.view(), &DonorView::capacity_extents);
  if (std::exchange(sizes_known_, sizes_known) < sizes_known) abandon();
  const auto drains_known = std::ranges::count_if(map_.view(), &DonorView::draining);
  if (std::exchange(drains_known_, drains_known) < drains_known) abandon();

  note_comings_and_goings();
  if (refused_at_ > now) return std::nullopt;
  const bool patient =
      fleet_.waited_for_donors(patient_since_.value_or(now), now) < kPatience && !standstill_.too_long();
  if (refused_at_ && !informed_) {
    if (fleet_.balancer.has_moves_under_way() && now - *refused_at_ < kWaitForMoves) return std::nullopt;
    informed_ = inform(patient, now);
    if (!informed_) return std::nullopt;
    if (claim_.has_gained_room()) {
      patient_since_ = now;
      standstill_.end();
    }
  }
  const auto placed = close_abandoned(budget) ? place_missing(budget, now) : std::nullopt;
  if (!placed) return std::nullopt;
  if (const Refusal refusal = *placed; refusal != Refusal::none) {
    abandon();
    if (refusal == Refusal::capacity && fleet_.room.may_fit_later(extents_.size(), map_.wanted())) {
      refused_at_ = now + kRestWhileDonorsGrow;
      informed_ = false;
      patient_since_ = now;
      standstill_.end();
      return std::nullopt;
    }
    const bool all_accounted_for = std::ranges::none_of(map_.view(), &DonorView::silent);
    // Reserved room may be taken for a while, by copies that are to be freed or to move.
    const bool is_owed = refusal == Refusal::capacity && claim_.is_covered();
    const bool heard_all = informed_ && !heard_only_sound_;
    const bool widened = heard_all && is_owed && claim_.widen();
    const bool is_final = (all_accounted_for && !is_owed) || !patient;
    if (heard_all && !widened) {
      if (do_without_third(is_final)) return std::nullopt;
      if (is_final) return refusal;
      if (is_owed) claim_.ask_for_room(fleet_.wants);
    }
    refused_at_ = informed_ && is_owed && !widened ? now + kRestWhileDonorsGrow : now;
    informed_ = widened;
    patient_since_ = patient_since_.value_or(now);
    return std::nullopt;
  }
  if (!all_granted_) {
    if (!standstill_.too_long()) return std::nullopt;
    abandon();
    return Refusal::replicas;
  }
  return Refusal::none;
}

// The sound donors may have room after all, so the others are waited for only once a try without them has
// failed.
bool Commitment::inform(bool patient, Instant now) {
  std::set<DonorIndex> left_out;
  for (size_t index = 0; patient && !heard_only_sound_ && index < map_.view().size(); ++index) {
    const DonorView& donor = map_.view()[index];
    if (!donor.sound() && !donor.gone()) left_out.insert(static_cast<DonorIndex>(index));
  }
  if (!fleet_.hear_afresh(*refused_at_, Health::down, now, left_out) && patient) return false;
  heard_only_sound_ = !left_out.empty();
  return true;
}

// A process that lacks a third copy already would wait in vain at every allocation.
bool Commitment::do_without_third(bool has_waited) {
  if (copies_ == kLeastCopies || !claim_.is_covered() ||
      (!has_waited && map_.tally().totals().missing_third == 0))
    return false;
  copies_ = kLeastCopies;
  return true;
}

// A donor that has returned may have the room, and only a refusal has to wait for word of the others.
void Commitment::note_comings_and_goings() {
  was_up_.resize(map_.view().size());
  for (size_t donor = 0; donor < was_up_.size(); ++donor) {
    const bool up = map_.view()[donor].up();
    if (was_up_[donor] && !up) all_granted_ = false;
    if (!was_up_[donor] && up) refused_at_.reset();
    was_up_[donor] = up;
  }
}

// A group stays where its first copies go, so those wait a moment for the donors' loads. Otherwise processes
// that start together would all miss each other.
bool Commitment::choose_groups(Instant now) {
  constexpr Duration kLongestWait = 2ms;
  constexpr Duration kAgeForEachDonor = 2500us;  // So a host sends at most 400 heartbeats a second for this.
  map_.groups().expect(extents_.size());
  began_ = std::min(began_, now);
  return now - began_ >= kLongestWait || !map_.groups().founds_a_group() ||
         fleet_.hear_afresh(began_ - (kAgeForEachDonor * std::ssize(map_.view())), Health::up, now);
}

std::optional<Refusal> Commitment::place_missing(Budget& budget, Instant now) {
  const Ceiling ceiling = claim_.ceiling();
  const bool first_placing = opened_ != extents_.size();
  if (opened_ == 0 && !choose_groups(now)) return std::nullopt;
  if (passed_ == 0) all_granted_ = true;
  for (; passed_ != extents_.size(); ++passed_) {
    if (!budget.spend()) return std::nullopt;
    const Extent extent = extents_[passed_];
    map_.open(extent);
    map_.make_do(extent, copies_ < map_.wanted());
    opened_ = std::max(opened_, passed_ + 1);
    for (const Copy& copy : map_.copies(extent)) {
      if (!map_.view()[copy.donor()].up()) map_.remove(extent, copy.id());  // Nothing is in it yet.
    }
    for (Copies copies = map_.copies(extent); map_.donors().domains_of(copies) < copies_;
         copies = map_.copies(extent)) {
      const wire::Need need = copies.size() < kLeastCopies ? claim_.need() : wire::Need::further;
      const Refusal refusal = grants_.place(extent, copies, {.ceiling = ceiling, .need = need}, now);
      if (refusal != Refusal::none) return refusal;
    }
    replace_late_grant(extent, ceiling, now);
    all_granted_ &= !map_.write_targets(extent).empty();
  }
  passed_ = 0;
  // Later, the loads may be overstated: a donor that refuses a grant counts as full.
  if (!first_placing) return Refusal::none;
  const bool must_ask = !informed_ && !claim_.is_covered() && fleet_.room.lags_behind_reserved(ceiling);
  return must_ask || !claim_.leaves_room_for_repair() ? Refusal::capacity : Refusal::none;
}

void Commitment::replace_late_grant(Extent extent, Ceiling ceiling, Instant now) {
  const Copies copies = map_.copies(extent);
  const auto late = std::ranges::find_if(
      copies, [&](const Copy& copy) { return !copy.granted && map_.view()[copy.donor()].avoided(); });
  if (late == copies.end()) return;
  if (grants_.add_spare_copy(extent, all_but(copies, late->id()), ceiling, now) == Refusal::none &&
      map_.find(extent, late->id()) != nullptr) {
    map_.remove(extent, late->id());
  }
}

void Commitment::abandon() {
  abandoned_ = true;
  passed_ = 0;
}

bool Commitment::close_abandoned(Budget& budget) {
  for (; abandoned_ && opened_ != 0; --opened_) {
    if (!budget.spend()) return false;
    map_.close(extents_[opened_ - 1]);
  }
  abandoned_ = false;
  return true;
}

}  // namespace farfence::host
