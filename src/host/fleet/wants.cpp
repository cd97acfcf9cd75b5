#include "host/fleet/wants.h"

#include <algorithm>

#include "host/fleet/placement.h"

namespace farfence::host {
namespace {

using wire::Need;

// Between heartbeats, for hosts that make room or wait for it.
constexpr Duration kShortRest = 100ms;
// A copy that takes longer to leave may be stuck, with its process. Others then go in its place.
constexpr Duration kTimeToLeave = 5s;

bool may_make_room(const DonorView& donor) {
  return donor.takes_copies() && donor.capacity_extents >= std::max(donor.committed_extents, 1U);
}

}  // namespace

void Wants::count(const Lack& lack, int change) {
  const std::lock_guard lock(state_.mutex);
  if (!lacks_.contains(lack)) state_.wake();
  if ((lacks_[lack] += change) == 0) {
    lacks_.erase(lack);
    state_.wake();
  }
  lacks_changed_ = true;
}

bool Wants::any_lack() const {
  const std::lock_guard lock(state_.mutex);
  return !lacks_.empty();
}

void Wants::bring_view_up_to_date() {
  donors_.resize(state_.view.size());
  if (std::exchange(lacks_changed_, false)) {
    for (Donor& donor : donors_) donor.own = {};
    for (const auto& [lack, copies] : lacks_) {
      const auto would_do = [&domains = lack.other_domains](const DonorView& donor) {
        return may_make_room(donor) && !domains.contains(donor.domain);
      };
      wire::Wanted wanted;
      wanted[lack.need] = copies;
      const auto choices = std::ranges::count_if(state_.view, would_do);
      for (size_t donor = 0; donor < donors_.size(); ++donor) {
        if (would_do(state_.view[donor])) donors_[donor].own += wanted.divided_among(choices);
      }
    }
  }
  for (size_t donor = 0; donor < donors_.size(); ++donor)
    (state_.view[donor].wanted = state_.words[donor].others_wanted) += donors_[donor].own;
}

Need Wants::first_unmet(size_t donor, size_t copies_leaving) const {
  const DonorView& view = state_.view[donor];
  if (!view.takes_copies()) return Need::none;
  const uint64_t room = view.capacity_extents + copies_leaving;
  for (const Need need : wire::kNeeds) {
    if (view.wanted[need] != 0 &&
        view.committed_extents + view.wanted.before(need) + view.wanted[need] > room)
      return need;
  }
  return view.committed_extents > room ? Need::further : Need::none;
}

// Every host makes room at once, and none sees the others' moves until they have ended. So each takes it that
// they do as much, in proportion to their copies there.
size_t Wants::leaving_from(size_t donor) const {
  const LastWord& word = state_.words[donor];
  const size_t own = donors_[donor].leaving.size();
  return own + (own * word.others_copies / std::max(word.own_copies, 1U));
}

void Wants::tick(Instant now) {
  const uint64_t revision = state_.revision;
  lacks_changed_ |= std::exchange(revision_, revision) != revision;
  bring_view_up_to_date();
  bool any = false;
  bool worse = false;
  for (size_t index = 0; index < donors_.size(); ++index) {
    Donor& donor = donors_[index];
    std::erase_if(donor.leaving, [&](const auto& entry) { return now - entry.second > kTimeToLeave; });
    const Need unmet = first_unmet(index, 0);
    worse |= unmet < std::exchange(donor.unmet, unmet);
    any |= unmet != Need::none;
    // Third copies may wait for days.
    const bool is_pressing =
        donor.own != donor.told || donor.own.before(Need::further) != 0 || now < donor.helps_until;
    if (!is_pressing && donor.own == wire::Wanted()) continue;
    Pulse& pulse = watch_.pulse_of(static_cast<DonorIndex>(index));
    pulse.hurry(pulse.confirmed_at() + (is_pressing ? kShortRest : DonorWatch::kRestWithCopies));
  }
  any_shortfall_ = any;
  if (!worse) return;
  ++round_;
  ++state_.revision;
}

Shortfalls Wants::shortfalls() {
  const std::lock_guard lock(state_.mutex);
  bring_view_up_to_date();
  Shortfalls found;
  for (size_t index = 0; index < donors_.size(); ++index) {
    const DonorView& donor = state_.view[index];
    if (may_make_room(donor) && has_room_for(donor, Need::further))
      found.domains_with_room.insert(donor.domain);
    const Need need = first_unmet(index, leaving_from(index));
    if (need == Need::none) continue;
    found.for_a_second |= need < Need::further;
    found.donors.insert(index);
    if (donor.committed_extents <= donor.capacity_extents) continue;
    found.shrinking.insert(index);
    found.excess += donor.committed_extents - donor.capacity_extents;
  }
  return found;
}

std::optional<Summons> Wants::summons_from(DonorIndex donor) {
  const std::lock_guard lock(state_.mutex);
  bring_view_up_to_date();
  const Need need = first_unmet(donor, leaving_from(donor));
  if (need == Need::none) return std::nullopt;
  const bool for_a_second = need < Need::further;
  return Summons{for_a_second, for_a_second || state_.view[donor].fill() > 1 ? Need::further : Need::none};
}

void Wants::begin_leaving(CopyRef copy, Instant now) {
  const std::lock_guard lock(state_.mutex);
  donors_[copy.donor].leaving[copy.id] = now;
  donors_[copy.donor].helps_until = now + DonorWatch::kRestWithCopies;
}

void Wants::end_leaving(CopyRef copy) {
  const std::lock_guard lock(state_.mutex);
  donors_[copy.donor].leaving.erase(copy.id);
}

}  // namespace farfence::host
