#include "host/paging/room/relatives.h"

#include <algorithm>

namespace farfence::host {

using channel::Refusal;

Relatives::Relatives(Context& context, Charge& charge) : context_(context), charge_(charge) {
  {
    const std::lock_guard lock(shares_.mutex);
    ++shares_.family_sizes[family_];
  }
  if (context.map.count_with_room() == context.map.count_committed()) return;
  for (const Extent extent : context.map.open_extents()) {
    if (context.map.shared(extent)) join(extent, context.replicas.record.extents[extent].shared_since);
  }
}

Relatives::~Relatives() {
  while (!joined_.empty()) leave(joined_.begin()->first);
  const std::lock_guard lock(shares_.mutex);
  if (--shares_.family_sizes[family_] == 0) shares_.family_sizes.erase(family_);
}

bool Relatives::any_living() const {
  const std::lock_guard lock(shares_.mutex);
  return shares_.family_sizes.at(family_) > 1;
}

void Relatives::share(Extent extent, uint64_t fork) {
  if (context_.map.shared(extent)) return;
  context_.map.set_shared_since(extent, fork);
  charge_.review();
  join(extent, fork);
}

void Relatives::join(Extent extent, uint64_t fork) {
  joined_[extent] = fork;
  std::unique_lock lock(shares_.mutex);
  auto& members = shares_.all[{extent, fork}].members;
  members.push_back(this);
  if (members.size() != 1) return;
  lock.unlock();
  ++counted_;
  charge_.add(+1);
  context_.map.count_room(+1);
}

void Relatives::leave(Extent extent) {
  const auto joined = joined_.extract(extent);
  if (!joined) return;
  repairing_.erase(extent);
  last_cloned_.erase(extent);
  std::unique_lock lock(shares_.mutex);
  const auto entry = shares_.all.find({extent, joined.mapped()});
  Shares::Share& share = entry->second;
  if (share.offered_by == this) share.offers.clear();
  if (share.leader == this) share.leader = nullptr;
  --share.members.front()->counted_;
  share.members.erase(std::ranges::find(share.members, this));
  if (!share.members.empty()) {
    ++share.members.front()->counted_;
    return;
  }
  shares_.all.erase(entry);
  lock.unlock();
  charge_.add(-1);
  context_.map.count_room(-1);
}

size_t Relatives::cost_of(std::span<const Extent> extents) const {
  return std::ranges::count_if(extents, [&](Extent extent) {
    if (!context_.map.shared(extent)) return !context_.map.committed(extent);
    const std::lock_guard lock(shares_.mutex);
    return share_of(extent).members.size() > 1;
  });
}

std::optional<Refusal> Relatives::part(std::span<const Extent> extents, Instant now) {
  if (!parting_) {
    for (const Extent extent : extents) withdraw_offers(extent);
    parting_.emplace(context_.map, context_.replicas.grants, context_.fleet, extents, cost_of(extents),
                     charge_.claim());
  }
  const auto on_parted = [&](Extent extent) {
    leave(extent);
    context_.map.set_shared_since(extent, 0);
  };
  const std::optional<Refusal> verdict = parting_->step(on_parted, now);
  if (verdict) parting_.reset();
  return verdict;
}

bool Relatives::reclaim(Extent extent) {
  // Forks are numbered in order, so a share that is younger than this process is one that it began.
  if (!context_.map.shared(extent) || joined_.at(extent) <= context_.replicas.record.fork) return false;
  bool is_news = false;
  const std::lock_guard lock(shares_.mutex);
  for (Relatives* member : share_of(extent).members) {
    if (member == this || member->must_yield_.exchange(true)) continue;
    member->context_.surroundings.wake_for_upkeep();
    is_news = true;
  }
  return is_news;
}

bool Relatives::repair_together(Extent extent, const Copies& kept, Instant now) {
  constexpr Duration kLongestLead = 10s;
  ExtentMap& map = context_.map;
  const Copies held = map.copies(extent);
  const auto will_do = [&](CopyRef offer) {
    const DonorView& donor = map.view()[offer.donor];
    return donor.sound() && !donor.draining && !map.shares_domain({.ref = offer}, kept) &&
           std::ranges::count(held, offer.donor, &Copy::donor) == 0 && offer.id > last_cloned_[extent].id;
  };
  repairing_.insert(extent);
  // The clone must get its number while the offer stands, since a parting bars only the numbers given before
  // it.
  const std::lock_guard lock(shares_.mutex);
  Shares::Share& share = share_of(extent);
  for (const CopyRef offer : share.offers) {
    if (offer.donor >= map.view().size() || !will_do(offer)) continue;
    last_cloned_[extent] = offer;
    map.make_way(extent, kept);
    context_.replicas.grants.add_shared_clone(extent, {.ref = offer});
    return true;
  }
  if (share.leader != nullptr && share.leader != this && now < share.led_until) return true;
  share.leader = this;
  share.led_until = now + kLongestLead;
  return false;
}

void Relatives::step(Instant now) {
  if (!parting_) absl::erase_if(repairing_, [&](Extent extent) { return offer_copies(extent); });
  if (must_yield_)
    context_.kill_notice.give(
        "there is no room for both its memory and what its parent has written since the fork", now);
}

// A clone would make them read-only again.
void Relatives::withdraw_offers(Extent extent) {
  if (!context_.map.shared(extent)) return;
  const std::lock_guard lock(shares_.mutex);
  if (Shares::Share& share = share_of(extent); share.offered_by == this) share.offers.clear();
}

bool Relatives::offer_copies(Extent extent) {
  std::vector<CopyRef> offers;
  for (const Copy& copy : context_.map.copies(extent)) {
    const DonorView& donor = context_.map.view()[copy.donor()];
    if (!donor.up() || donor.draining) continue;
    if (!copy.complete) return false;
    offers.push_back(copy.ref);
  }
  std::ranges::sort(offers, {}, [](CopyRef offer) { return uint64_t{offer.id}; });
  const std::lock_guard lock(shares_.mutex);
  Shares::Share& share = share_of(extent);
  if (share.leader == this || share.offers.empty()) {
    share.offers = std::move(offers);
    share.offered_by = this;
  }
  if (share.leader == this) share.leader = nullptr;
  return true;
}

}  // namespace farfence::host
