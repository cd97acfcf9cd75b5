#include "host/replicas/grants.h"

#include "host/fleet/host_room.h"
#include "host/fleet/placer.h"
#include "host/fleet/process_groups.h"
#include "host/replicas/surplus.h"

namespace farfence::host {

channel::Refusal Grants::add_copy(Extent extent, const Copies& partners, Ceiling ceiling, Instant now) {
  return place(extent, partners, {.ceiling = ceiling}, now);
}

channel::Refusal Grants::add_spare_copy(Extent extent, const Copies& partners, Ceiling ceiling, Instant now) {
  return place(extent, partners, {.ceiling = ceiling, .sound_only = true}, now);
}

channel::Refusal Grants::add_moved_copy(Extent extent, const Copies& partners, const Move& move,
                                        Instant now) {
  return place(extent, partners, {.ceiling = move.ceiling, .sound_only = true, .only = move.to}, now);
}

channel::Refusal Grants::place(Extent extent, const Copies& partners, PlacementRequest request, Instant now) {
  absl::InlinedVector<DonorIndex, kMaxCopies> holders;
  for (const Copy& copy : map_.copies(extent)) holders.push_back(copy.donor());
  request.holders = holders;
  request.is_new = !map_.committed(extent);
  std::vector<DonorIndex> cut_off;
  for (const Copy& partner : partners) {
    request.other_domains.push_back(map_.view()[partner.donor()].domain);
    std::ranges::copy(fleet_.placer.cut_off_from(partner.donor(), now), std::back_inserter(cut_off));
  }
  request.cut_off = cut_off;
  const auto placed = fleet_.placer.place_copy(request, map_.groups().of(extent), now);
  if (!placed) return placed.error();
  make_way(map_, fleet_, extent, partners);
  ask(extent, *placed, request.ceiling);
  pending_[placed->id].despite_drain = request.despite_drain;
  return channel::Refusal::none;
}

void Grants::add_copy_on(Extent extent, DonorIndex donor, Ceiling ceiling) {
  ask(extent, fleet_.copies.add_on(donor), ceiling);
}

void Grants::add_clone(Extent extent, const Copy& original, Ceiling ceiling) {
  ask(extent, fleet_.copies.add_on(original.donor()), ceiling, original);
}

void Grants::confirm(Extent extent, const Copy& copy, Ceiling ceiling) {
  const Pending grant{.item = {.copy = copy.id(), .tag = extent}, .donor = copy.donor(), .ceiling = ceiling};
  const auto asked = pending_.find(copy.id());
  if (asked != pending_.end() && asked->second.donor == copy.donor()) return;
  pending_[copy.id()] = grant;
  due_ = {};
}

void Grants::ask(Extent extent, CopyRef copy, Ceiling ceiling, const Copy& original) {
  map_.add(extent, copy, original.unchecked);
  pending_[copy.id] = {.item = {.copy = copy.id, .clone_of = original.id(), .tag = extent},
                       .donor = static_cast<DonorIndex>(copy.donor),
                       .ceiling = ceiling};
  due_ = {};
}

Instant Grants::send(Outgoing& outgoing, Instant now) {
  constexpr Duration kPatience = 20ms;
  constexpr Duration kRest = 300us;
  constexpr int kMostAtOnce = 1024;
  if (pending_.empty() || held_back_) return kNever;
  if (next_ == 0) {
    if (now < due_) return due_;
    due_ = now + kPatience;
  }

  const auto is_obsolete = [&](const auto& entry) {
    const Copy* copy = map_.find(entry.second.item.tag, entry.first);
    // A stray on another donor can have the name of a copy that was asked for here.
    return copy == nullptr || copy->donor() != entry.second.donor ||
           (copy->granted && !map_.view()[copy->donor()].up());
  };
  std::map<std::tuple<DonorIndex, uint32_t, uint64_t, bool>, std::vector<wire::GrantItem>> batches;
  auto entry = pending_.lower_bound(next_);
  for (int seen = 0; seen < kMostAtOnce && entry != pending_.end(); ++seen) {
    if (is_obsolete(*entry)) {
      entry = pending_.erase(entry);
      continue;
    }
    Pending& grant = entry++->second;
    if (now < grant.due) continue;
    if (grant.sendings.count != 0) fleet_.note_unanswered(grant.donor, grant.sendings);
    grant.sendings.add(now);
    const uint32_t ceiling = grant.ceiling.on(map_.view()[grant.donor].capacity_extents);
    batches[{grant.donor, ceiling, grant.ceiling.reserved_heard, grant.despite_drain}].push_back(grant.item);
    grant.due = now + std::max(kPatience + 4 * fleet_.round_trip(grant.donor), grant.sendings.backoff());
  }
  next_ = entry != pending_.end() ? entry->first : 0;
  for (const auto& [key, items] : batches) {
    const auto [donor, ceiling, reserved_heard, despite_drain] = key;
    for (std::span rest(items); !rest.empty();) {
      const auto batch = rest.first(std::min(rest.size(), wire::kMaxCopiesPerMessage));
      const wire::Header header{.kind = wire::Kind::grant, .count = static_cast<uint16_t>(batch.size())};
      outgoing.add(map_.view()[donor].address, Traffic::bulk, header)
          .put(wire::Grant{.ticket = map_.first_ticket(),
                           .ceiling_millionths = ceiling,
                           .knows_of_drain = map_.view()[donor].draining ? 1U : 0U,
                           .drains_heard = fleet_.room.drains_heard_from(donor),
                           .reserved_heard = reserved_heard,
                           .despite_drain = despite_drain ? 1U : 0U})
          .put_all(batch);
      rest = rest.subspan(batch.size());
    }
  }
  return next_ != 0 ? now + kRest : std::max(due_, now);
}

void Grants::on_reply(const wire::Header& header, wire::Reader reader) {
  for (const wire::GrantItem& answer : reader.take<wire::GrantItem>(header.count)) {
    const auto found = pending_.find(answer.copy);
    if (found == pending_.end() || !map_.donors().is_current(found->second.donor, header)) continue;
    if (answer.status == wire::Status::drain_unheard) {
      fleet_.watch.ask_for_news(found->second.donor);
      found->second.sendings = {};
      found->second.put_off = true;
      continue;
    }
    const Pending grant = found->second;
    pending_.erase(found);
    const Extent extent = grant.item.tag;
    const Copy* copy = map_.find(extent, answer.copy);
    if (copy == nullptr || copy->donor() != grant.donor) continue;
    if (answer.status == wire::Status::ok) {
      map_.set_granted(extent, answer.copy, grant.item.clone_of != 0);
      if (grant.put_off) advanced_ = true;
      continue;
    }
    if (answer.status == wire::Status::no_such_copy && !copy->granted) {
      map_.withdraw(extent, answer.copy);
    } else {
      map_.remove(extent, answer.copy);
    }
    fleet_.placer.note_full(grant.donor, grant.ceiling);
  }
}

}  // namespace farfence::host
