#include "host/replicas/commitment.h"

#include <algorithm>

#include "host/fleet/balancer.h"
#include "host/fleet/discovery.h"
#include "host/fleet/process_groups.h"
#include "host/replicas/alike.h"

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
  grants_.hold_back(opened_ != 0 && (first_pass_ || abandoned_));
  if (verdict_ != Refusal::none) return closed ? verdict_ : std::nullopt;
  if (committed_ != extents_.size())
    map_.set_committing(
        {first_page_of(extents_.front()), first_page_of(extents_.back() + 1 - extents_.front())});
  const size_t count = budget.spend_on_range(extents_.size() - committed_);
  map_.commit(std::span(extents_).subspan(committed_, count));
  committed_ += count;
  if (committed_ == extents_.size()) map_.set_committing({});
  claim_.resize(extents_.size() - committed_);  // The rest count as the run's own now.
  return committed_ == extents_.size() ? verdict_ : std::nullopt;
}

std::optional<Refusal> Commitment::judge(Budget& budget, Instant now) {
  standstill_.step(now);
  if (patient_since_) standstill_.discount_pause(*patient_since_);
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
  if (opened_ == 0 && !choose_groups(now)) return std::nullopt;
  const bool only_waits = !first_pass_ && !grants_.idle() && now < next_pass_;
  if (passed_ == 0 && only_waits && std::ranges::none_of(map_.view(), &DonorView::late)) return std::nullopt;
  if (passed_ == 0) all_granted_ = true;
  enum class Stage : uint8_t { unplaced, asked_for, granted };
  const auto stage_of = [&](Extent extent) {
    const Copies copies = map_.copies(extent);
    const auto is_sound = [&](const Copy& copy) { return map_.view()[copy.donor()].sound(); };
    if (map_.donors().domains_of(copies) < copies_ || !std::ranges::all_of(copies, is_sound))
      return Stage::unplaced;
    return map_.write_targets(extent).empty() ? Stage::asked_for : Stage::granted;
  };
  std::optional<Alike<decltype(stage_of)>> stages;
  for (uint64_t revision = 0; passed_ != extents_.size(); ++passed_) {
    if (!stages || revision != map_.revision()) stages.emplace(map_, stage_of);
    revision = map_.revision();
    if (!budget.spend_in_range()) return std::nullopt;
    if (passed_ == opened_) open_block();
    const Extent extent = extents_[passed_];
    const Stage stage = (*stages)(extent);
    if (stage == Stage::unplaced) {
      if (!budget.spend()) return std::nullopt;
      if (const Refusal refusal = place(passed_, ceiling, now); refusal != Refusal::none) return refusal;
    }
    all_granted_ &= stage == Stage::unplaced ? !map_.write_targets(extent).empty() : stage == Stage::granted;
  }
  passed_ = 0;
  if (block_ > kLeaders) next_pass_ = now + kBetweenLongPasses;
  const bool first_placing = std::exchange(first_pass_, false);
  // Later, the loads may be overstated: a donor that refuses a grant counts as full.
  if (!first_placing) return Refusal::none;
  const bool must_ask = !informed_ && !claim_.is_covered() && fleet_.room.lags_behind_reserved(ceiling);
  return must_ask || !claim_.leaves_room_for_repair() ? Refusal::capacity : Refusal::none;
}

void Commitment::open_block() {
  for (const size_t end = std::min(opened_ + block_, extents_.size()); opened_ != end; ++opened_)
    open(extents_[opened_]);
}

void Commitment::open(Extent extent) {
  map_.open(extent);
  map_.make_do(extent, copies_ < map_.wanted());
}

Refusal Commitment::place(size_t index, Ceiling ceiling, Instant now) {
  const Extent extent = extents_[index];
  open(extent);  // A call may have released it meanwhile.
  for (const Copy& copy : map_.copies(extent)) {
    if (!map_.view()[copy.donor()].up()) map_.remove(extent, copy.id());  // Nothing is in it yet.
  }
  const bool leads = first_pass_ && map_.copies(extent).empty();
  for (Copies copies = map_.copies(extent); map_.donors().domains_of(copies) < copies_;
       copies = map_.copies(extent)) {
    const wire::Need need = copies.size() < kLeastCopies ? claim_.need() : wire::Need::further;
    const Refusal refusal = grants_.place(extent, copies, {.ceiling = ceiling, .need = need}, now);
    if (refusal != Refusal::none) return refusal;
  }
  replace_late_grant(extent, ceiling, now);
  if (!leads) return Refusal::none;
  std::vector<Extent> followers;
  for (size_t next = index + kLeaders; next < opened_ && !map_.groups().has(extents_[next]); next += kLeaders)
    followers.push_back(extents_[next]);
  grants_.add_like(extent, followers, ceiling);
  return Refusal::none;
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
  if (!abandoned_) return true;
  const size_t count = budget.spend_on_range(opened_);
  opened_ -= count;
  if (count != 0) map_.close(std::span(extents_).subspan(opened_, count));
  if (opened_ != 0) return false;
  first_pass_ = true;
  abandoned_ = false;
  return true;
}

}  // namespace farfence::host
