#include "donor/store/catalog.h"

#include <algorithm>
#include <utility>

namespace farfence::donor {

Catalog::Catalog(const Medium& medium, Tables& tables, BodyPool& pool) : view_(medium), tables_(tables) {
  load_owners();
  load_copies(pool);
  drop_copies_beyond_room();
}

void Catalog::load_owners() {
  for (uint32_t slot = layout::kMaxOwners; slot-- > 0;) {
    layout::OwnerRecord& record = view_.front().owners[slot];
    if (layout::is_intact(record)) {
      Owner& owner = owners_[record.id];
      if (record.incarnation >= owner.record.incarnation) {
        erase_record(owner);
        owner.record = record;
        owner.slot = slot;
        continue;
      }
    }
    if (record.check != 0) tables_.write(record.check, 0);
    free_owner_slots_.push_back(slot);
  }
}

void Catalog::load_copies(BodyPool& pool) {
  const uint32_t slots = view_.slots();
  std::vector<const layout::CopyRecord*> users(slots);
  // A backup of a store in use can give one body to copies that are no clones.
  std::vector<uint32_t> disputed;
  const uint32_t records = view_.records();
  for (uint32_t slot = 0; slot < records; ++slot) {
    const layout::CopyRecord& record = view_.copy(slot);
    Owner* const owner = layout::is_intact(record) ? &owners_[record.owner] : nullptr;
    const bool is_free = owner == nullptr || owner->copies.contains(record.copy);
    free_copy_slots_.add(is_free);
    if (is_free) {
      if (record.check != 0) tables_.write(view_.copy(slot).check, 0);
      continue;
    }
    owner->record.id = record.owner;
    enter(*owner, record.copy, {.slot = slot, .ticket = record.ticket});
    const layout::Tenancy& tenancy = record.tenancy();
    if (tenancy.body >= slots) continue;  // It has none, or the file was cut.
    const auto* other = std::exchange(users[tenancy.body], &record);
    if (other != nullptr && other->tenancy().salt != tenancy.salt) disputed.push_back(tenancy.body);
  }

  for (const uint32_t body : disputed) users[body] = nullptr;
  const auto bodies = pool.load(users);
  for (auto& [id, owner] : owners_) {
    for (auto& [copy_id, copy] : owner.copies) {
      const uint32_t body = view_.copy(copy.slot).tenancy().body;
      if (body < slots && bodies[body]) {
        attach(copy, bodies[body], view_.copy(copy.slot).tenancy().read_only != 0);
      } else if (body != layout::kNoBody) {
        write_record({id, copy_id}, copy, {}, false);
      }
    }
  }
}

// For a file that was cut. Those that have no pages go first.
void Catalog::drop_copies_beyond_room() {
  for (const bool with_pages : {false, true}) {
    CopyKey key;
    for (uint32_t left = copy_count(); left != 0 && room_taken_ > slots_; --left) {
      key = *next_after(key);
      if (const auto& body = find(key)->body; !body || (with_pages && body->copies > 1)) remove_copy(key);
    }
  }
}

void Catalog::set_slots(uint32_t slots) {
  slots_ = slots;
  if (free_copy_slots_.end() > slots * layout::kSlotRecords)
    free_copy_slots_.shrink_to(slots * layout::kSlotRecords);
  add_records(std::max(slots, free_copy_slots_.end()));
}

void Catalog::add_records(uint32_t end) {
  // If the file was ever cut, old ones would come back to life.
  constexpr layout::CopyRecord kZeros{.tenancies = {{{.body = 0}, {.body = 0}}}};
  constexpr uint32_t kInPage = kPageBytes / sizeof(layout::CopyRecord);
  for (uint32_t index = free_copy_slots_.end(); index < end || index % kInPage != 0; ++index) {
    if (std::memcmp(&view_.copy(index), &kZeros, sizeof kZeros) != 0)
      tables_.write(view_.copy(index), kZeros, 0);
  }
  tables_.set_records(end);
  tables_.write_in_headers(&layout::Header::records, end);
  free_copy_slots_.grow_to(end);
}

uint32_t Catalog::slots_for_records(uint32_t least) const {
  const uint32_t end = free_copy_slots_.end_of_use(least * layout::kSlotRecords);
  return std::max(least, (end + layout::kSlotRecords - 1) / layout::kSlotRecords);
}

Catalog::Copy& Catalog::enter(Owner& owner, wire::CopyId id, Copy copy) {
  ++room_taken_;
  owner.by_ticket.emplace_hint(owner.by_ticket.end(), copy.ticket, id);
  if (wire::is_rescue(id)) ++owner.rescues_entered;
  return owner.copies.emplace_hint(owner.copies.end(), id, std::move(copy))->second;
}

const Catalog::Owner* Catalog::find(const CallerId& id) const {
  const auto found = owners_.find(id);
  return found == owners_.end() ? nullptr : &found->second;
}

const Catalog::Copy* Catalog::find(const CopyKey& key) const {
  const Owner* owner = find(key.owner);
  if (owner == nullptr) return nullptr;
  const auto found = owner->copies.find(key.copy);
  return found == owner->copies.end() ? nullptr : &found->second;
}

std::optional<CopyKey> Catalog::next_after(const CopyKey& key) const {
  if (copy_count() == 0) return std::nullopt;
  for (auto owner = owners_.lower_bound(key.owner); owner != owners_.end(); ++owner) {
    const auto& copies = owner->second.copies;
    const auto next = owner->first == key.owner ? copies.upper_bound(key.copy) : copies.begin();
    if (next != copies.end()) return CopyKey{owner->first, next->first};
  }
  const auto first = std::ranges::find_if(owners_, [](auto& owner) { return !owner.second.copies.empty(); });
  return CopyKey{first->first, first->second.copies.begin()->first};
}

std::shared_ptr<Body> Catalog::body_from(uint32_t slot) const {
  for (auto next = bodies_.lower_bound(slot); next != bodies_.end(); ++next) {
    if (auto body = next->second.lock()) return body;
  }
  return nullptr;
}

bool Catalog::put_owner(layout::OwnerRecord record) {
  const Owner* known = find(record.id);
  // The last slot is kept for replacing a record.
  if (free_owner_slots_.size() < (known != nullptr && known->slot ? 1U : 2U)) return false;
  Owner& owner = owners_[record.id];
  record.set_steps(owner.record.steps());
  owner.record = record;
  write_record(owner);
  return true;
}

void Catalog::put_step(const CallerId& id, const layout::LastStep& step) {
  const auto found = owners_.find(id);
  if (found == owners_.end() || !found->second.slot) return;
  const auto [latest, other] = found->second.record.steps();
  found->second.record.set_steps({step, latest.history != step.history ? latest : other});
  write_record(found->second);
}

void Catalog::write_record(Owner& owner) {
  const uint32_t slot = free_owner_slots_.back();
  free_owner_slots_.pop_back();
  tables_.write(view_.front().owners[slot], owner.record, layout::check_of(owner.record));
  erase_record(owner);
  if (!owner.slot) owner.slot.emplace();
  *owner.slot = slot;  // Readers may be asking whether it has one.
}

void Catalog::remove_owner(const CallerId& id) {
  auto node = owners_.extract(id);
  if (!node) return;
  for (auto& [copy_id, copy] : node.mapped().copies) {
    erase_record(copy.slot);
    detach(copy);
  }
  erase_record(node.mapped());
}

bool Catalog::add_copy(const CopyKey& key, uint64_t ticket, std::shared_ptr<Body> body, bool read_only) {
  const uint32_t most = slots_ * layout::kSlotRecords;
  if (read_only && copy_count() + slots_ >= most + room_taken_) return false;  // Free room needs records too.
  if (copy_count() == free_copy_slots_.end())
    add_records(std::min(copy_count() + layout::kSlotRecords, most));
  const auto slot = free_copy_slots_.take();
  if (!slot) return false;
  set_body(key, enter(owners_.at(key.owner), key.copy, {.slot = *slot, .ticket = ticket}), std::move(body),
           read_only);
  return true;
}

void Catalog::set_body(const CopyKey& key, std::shared_ptr<Body> body, bool read_only) {
  set_body(key, owners_.at(key.owner).copies.at(key.copy), std::move(body), read_only);
}

// The record lets go of the old body before the pool can hand that out again.
void Catalog::set_body(const CopyKey& key, Copy& copy, std::shared_ptr<Body> body, bool read_only) {
  write_record(key, copy, body ? body->tenancy() : layout::Tenancy(), read_only);
  attach(copy, std::move(body), read_only);
}

void Catalog::begin_tenancy(const CopyKey& key, uint64_t salt) {
  const Copy& copy = *find(key);
  copy.body->begin_tenancy(salt);
  write_record(key, copy, copy.body->tenancy(), copy.read_only);
}

void Catalog::remove_copy(const CopyKey& key) {
  if (find(key) == nullptr) return;
  Owner& owner = owners_.at(key.owner);
  Copy& copy = owner.copies.at(key.copy);
  erase_record(copy.slot);
  detach(copy);
  owner.by_ticket.erase({copy.ticket, key.copy});
  owner.copies.erase(key.copy);
}

// A kill leaves two equal records, of which the next start keeps one.
void Catalog::move_record_down(const CopyKey& key) {
  const Copy* copy = find(key);
  if (copy == nullptr || copy->slot < free_copy_slots_.first()) return;
  const auto slot = free_copy_slots_.take();
  if (!slot) return;
  const layout::CopyRecord& record = tables_.read(view_.copy(copy->slot));
  tables_.write(view_.copy(*slot), record, record.check);
  erase_record(std::exchange(owners_.at(key.owner).copies.at(key.copy).slot, *slot));
}

void Catalog::attach(Copy& copy, std::shared_ptr<Body> body, bool read_only) {
  detach(copy);
  if (body && body->copies != 0) body->note_shared();
  if (body && body->copies++ == 0) bodies_[body->slot()] = body;
  if (!read_only || body->read_only_copies++ == 0) ++room_taken_;
  copy.body = std::move(body);
  copy.read_only = read_only;
}

void Catalog::detach(Copy& copy) {
  if (copy.body && --copy.body->copies == 0) bodies_.erase(copy.body->slot());
  if (!copy.read_only || --copy.body->read_only_copies == 0) --room_taken_;
  copy.body = nullptr;
}

void Catalog::write_record(const CopyKey& key, const Copy& copy, layout::Tenancy tenancy, bool read_only) {
  tenancy.read_only = read_only ? 1 : 0;
  layout::CopyRecord record = tables_.read(view_.copy(copy.slot));
  if (record.check == 0) record = {.owner = key.owner, .copy = key.copy, .ticket = copy.ticket};
  const size_t other = 1 - record.check % 2;
  record.tenancies[other] = tenancy;
  tables_.write(view_.copy(copy.slot), record, layout::check_of(record, other));
}

void Catalog::erase_record(uint32_t slot) {
  tables_.write(view_.copy(slot).check, 0);
  free_copy_slots_.put(slot);
}

void Catalog::erase_record(const Owner& owner) {
  if (!owner.slot) return;
  tables_.write(view_.front().owners[*owner.slot].check, 0);
  free_owner_slots_.push_back(*owner.slot);
}

}  // namespace farfence::donor
