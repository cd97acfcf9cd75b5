#include "host/replicas/grants.h"

#include "host/fleet/host_room.h"
#include "host/fleet/placer.h"
#include "host/fleet/process_groups.h"
#include "host/fleet/repair_throttle.h"
#include "host/replicas/surplus.h"

namespace farfence::host {
namespace {

constexpr Duration kPatience = 20ms;
constexpr size_t kLongBatch = 128;

}  // namespace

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
  map_.add(extent, *placed);
  ask({static_cast<DonorIndex>(placed->donor), request.ceiling, request.despite_drain},
      {.copy = placed->id, .tag = extent});
  return channel::Refusal::none;
}

void Grants::add_copy_on(Extent extent, DonorIndex donor, Ceiling ceiling) {
  const CopyRef copy = fleet_.copies.add_on(donor);
  map_.add(extent, copy);
  ask({donor, ceiling}, {.copy = copy.id, .tag = extent});
}

void Grants::add_like(Extent leader, std::span<const Extent> extents, Ceiling ceiling) {
  constexpr uint32_t kAmple = 16;  // So the last of a donor's room is still placed an extent at a time.
  if (extents.empty()) return;
  DonorList donors;
  for (const Copy& copy : map_.copies(leader)) donors.push_back(copy.donor());
  const size_t most = std::min<size_t>(extents.size(), fleet_.copies.least_room(donors, ceiling) / kAmple);
  extents = extents.first(map_.groups().follow(leader, extents.first(most)));
  if (extents.empty()) return;
  for (const DonorIndex donor : donors) {
    const CopyRef first = fleet_.copies.add_on(donor, extents.size());
    map_.add(extents, first);
    for (wire::CopyId id = first.id; const Extent extent : extents)
      ask({donor, ceiling}, {.copy = id++, .tag = extent});
  }
}

void Grants::add_clones(std::span<const Extent> extents, const ExtentMap& parent, Ceiling ceiling) {
  struct Originals {
    std::vector<Extent> extents;
    std::vector<wire::CopyId> ids;
  };
  std::map<std::pair<DonorIndex, Original>, Originals> alike;
  for (const Extent extent : extents) {
    for (const Copy& copy : parent.copies_up(extent)) {
      if (!copy.complete) continue;
      Originals& originals = alike[{copy.donor(), {copy.generation, copy.unchecked}}];
      originals.extents.push_back(extent);
      originals.ids.push_back(copy.id());
    }
  }
  for (const auto& [key, originals] : alike) {
    const auto [donor, original] = key;
    const CopyRef first = fleet_.copies.add_on(donor, originals.extents.size());
    map_.add(originals.extents, first, original);
    for (size_t index = 0; index < originals.ids.size(); ++index) {
      ask({donor, ceiling},
          {.copy = first.id + index, .clone_of = originals.ids[index], .tag = originals.extents[index]});
    }
  }
}

void Grants::confirm(Extent extent, const Copy& copy, Ceiling ceiling) {
  if (confirming_.emplace(copy.donor(), copy.id()).second)
    ask({copy.donor(), ceiling}, {.copy = copy.id(), .tag = extent});
}

void Grants::ask(const Terms& terms, wire::GrantItem item) {
  uint64_t& number = filling_[terms.donor];
  auto batch = batches_.find(number);
  if (batch == batches_.end() || batch->second.terms.key() != terms.key() ||
      batch->second.items.size() == wire::kMaxCopiesPerMessage) {
    batch = batches_.emplace_hint(batches_.end(), number = ++last_batch_, Batch{.terms = terms});
  }
  batch->second.items.push_back(item);
  ++pending_;
  due_ = {};
}

// A stray on another donor can have the name of a copy that was asked for here.
bool Grants::is_obsolete(DonorIndex donor, const wire::GrantItem& item) const {
  const Copy* copy = map_.find(item.tag, item.copy);
  return copy == nullptr || copy->donor() != donor || (copy->granted && !map_.view()[donor].up());
}

void Grants::drop_obsolete(Batch& batch) {
  pending_ -= std::erase_if(batch.items, [&](const wire::GrantItem& item) {
    if (!is_obsolete(batch.terms.donor, item)) return false;
    confirming_.erase({batch.terms.donor, item.copy});
    return true;
  });
}

void Grants::end_turn(Batch& batch) {
  if (std::exchange(batch.has_turn, false))
    fleet_.repairs.end_asking(batch.terms.donor, RepairThrottle::Asking::grants);
}

Instant Grants::send(Outgoing& outgoing, Instant now) {
  if (batches_.empty() || held_back_) return kNever;
  if (now < due_) return due_;
  due_ = now + kPatience;
  const bool reviews = now >= next_review_;
  if (reviews) next_review_ = due_;
  for (auto at = batches_.begin(); at != batches_.end();) {
    auto& [number, batch] = *at;
    if (reviews && !map_.view()[batch.terms.donor].up()) drop_obsolete(batch);
    due_ = std::min(due_, now < batch.due ? batch.due : send(number, batch, outgoing, now));
    at = batch.items.empty() ? batches_.erase(at) : std::next(at);
  }
  return due_;
}

// Returns when to call again.
Instant Grants::send(uint64_t number, Batch& batch, Outgoing& outgoing, Instant now) {
  constexpr Duration kAskForTurnEvery = 1ms;
  const auto [donor, ceiling, despite_drain] = batch.terms;
  const Duration patience = kPatience + 4 * fleet_.round_trip(donor);
  const size_t most = batch.sendings.next_pages(wire::kMaxCopiesPerMessage);
  batch.has_turn = std::min(batch.items.size(), most) >= kLongBatch;
  if (batch.has_turn &&
      !fleet_.repairs.begin_asking(donor, RepairThrottle::Asking::grants, now, now + patience)) {
    batch.has_turn = false;
    return now + kAskForTurnEvery;
  }
  batch.is_long |= batch.has_turn;
  if (const auto open = filling_.find(donor); open != filling_.end() && open->second == number) {
    filling_.erase(open);
  }
  drop_obsolete(batch);
  if (batch.items.empty()) {
    end_turn(batch);
    return kNever;
  }
  if (!std::ranges::is_sorted(batch.items, {}, &wire::GrantItem::copy))
    std::ranges::sort(batch.items, {}, &wire::GrantItem::copy);
  if (batch.sendings.count != 0) fleet_.note_unanswered(donor, batch.sendings);
  batch.sendings.add(now);

  const DonorView& view = map_.view()[donor];
  const auto items = std::span<const wire::GrantItem>(batch.items).first(std::min(batch.items.size(), most));
  const wire::Header header{
      .kind = wire::Kind::grant, .count = static_cast<uint16_t>(items.size()), .id = own_part_of(number)};
  outgoing.add(view.address, Traffic::bulk, header)
      .put(wire::Grant{.ticket = map_.first_ticket(),
                       .ceiling_millionths = ceiling.on(view.capacity_extents),
                       .knows_of_drain = view.draining ? 1U : 0U,
                       .drains_heard = fleet_.room.drains_heard_from(donor),
                       .reserved_heard = ceiling.reserved_heard,
                       .despite_drain = despite_drain ? 1U : 0U})
      .put_all(items);
  return batch.due = now + std::max(patience, batch.sendings.backoff());
}

// A parent and its child number their batches alike, but no two copies have the same name.
void Grants::on_reply(const wire::Header& header, wire::Reader reader) {
  const auto found = batches_.find(header.id);
  const auto answers = reader.take<wire::GrantItem>(header.count);
  if (found == batches_.end()) return;
  Batch& batch = found->second;
  const DonorIndex donor = batch.terms.donor;
  std::vector<std::pair<wire::GrantItem, wire::Status>> answered;
  std::vector<wire::GrantItem> rest;
  answered.reserve(answers.size());
  bool is_put_off = false;
  for (auto answer = answers.begin(); const wire::GrantItem& item : batch.items) {
    while (answer != answers.end() && answer->copy < item.copy) ++answer;
    const bool has_answer = answer != answers.end() && answer->copy == item.copy;
    if (has_answer && answer->status != wire::Status::drain_unheard) {
      answered.emplace_back(item, answer->status);
    } else {
      is_put_off |= has_answer;
      rest.push_back(item);
    }
  }
  if ((answered.empty() && !is_put_off) || !map_.donors().is_current(donor, header)) return;

  end_turn(batch);
  pending_ -= answered.size();
  batch.items = std::move(rest);
  batch.sendings = {};
  batch.put_off |= is_put_off;
  if (is_put_off) fleet_.watch.ask_for_news(donor);
  if (!is_put_off) batch.due = due_ = {};
  for (const auto& [item, status] : answered) enter_answer(batch, item, status);
  if (batch.items.empty()) batches_.erase(found);
}

void Grants::enter_answer(const Batch& batch, const wire::GrantItem& asked, wire::Status status) {
  const DonorIndex donor = batch.terms.donor;
  if (!confirming_.empty()) confirming_.erase({donor, asked.copy});
  const Copy* copy = map_.find(asked.tag, asked.copy);
  if (copy == nullptr || copy->donor() != donor) return;
  if (status == wire::Status::ok) {
    map_.set_granted(asked.tag, asked.copy, asked.clone_of != 0);
    advanced_ |= batch.put_off || batch.is_long;
    return;
  }
  if (status == wire::Status::no_such_copy && !copy->granted) {
    map_.withdraw(asked.tag, asked.copy);
  } else {
    map_.remove(asked.tag, asked.copy);
  }
  fleet_.placer.note_full(donor, batch.terms.ceiling);
}

}  // namespace farfence::host
