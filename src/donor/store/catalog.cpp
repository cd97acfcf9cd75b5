#include "donor/store/catalog.h"

#include <algorithm>
#include <utility>

namespace farfence::donor {

namespace {

uint32_t pop(std::vector<uint32_t>& slots) {
  const uint32_t slot = slots.back();
  slots.pop_back();
  return slot;
}

}  // namespace

Catalog::Catalog(const Medium& medium, Tables& tables, BodyPool& pool) : view_(medium), tables_(tables) {
  load_owners();
  load_copies(pool);
}

void Catalog::load_owners() {
  for (uint32_t slot = layout::kMaxOwners; slot-- > 0;) {
    layout::OwnerRecord& record = view_.front().owners[slot];
    if (record.check != 0 && record.check == layout::check_of(record)) {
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
  std::vector<const layout::CopyRecord*> users(view_.slots());
  std::vector<uint32_t>
      disputed;  // A backup of a store in use can give one body to copies that are no clones.
  for (uint32_t slot = view_.slots(); slot-- > 0;) {
    layout::CopyRecord& record = view_.copy(slot);
    if (!adopt(slot)) {
      if (record.check != 0) tables_.write(record.check, 0);
      free_copy_slots_.push_back(slot);
    } else if (record.body() < view_.slots()) {
      const auto* other = std::exchange(users[record.body()], &record);
      if (other != nullptr && (other->owner != record.owner || other->tenancy() != record.tenancy()))
        disputed.push_back(record.body());
    }
  }
  for (const uint32_t body : disputed) users[body] = nullptr;
  const auto bodies = pool.load(users);
  const auto attach_found = [&](const CopyKey& key, Copy& copy) {
    const uint32_t body = view_.copy(copy.slot).body();
    // The body is past the end if the file was cut.
    attach(key, copy, body < bodies.size() ? bodies[body] : nullptr);
  };
  for (auto& [id, owner] : owners_) {
    for (auto& [copy_id, copy] : owner.copies) attach_found({id, copy_id}, copy);
  }
  for (auto& [key, copy] : shelf_) attach_found(key, copy);
}

bool Catalog::adopt(uint32_t slot) {
  const layout::CopyRecord& record = view_.copy(slot);
  if (record.check == 0 || record.check != layout::check_of(record, record.body(), record.tenancy()))
    return false;
  Owner& owner = owners_[record.owner];
  const bool is_rescue = wire::is_rescue(record.copy);  // They sort last, and may be of any boot.
  if (!owner.slot && (owner.copies.empty() || (!is_rescue && wire::is_rescue(owner.copies.begin()->first))))
    owner.record = {.id = record.owner, .boot = record.boot};
  const Copy copy{.slot = slot, .boot = record.boot, .ticket = record.ticket};
  if (record.boot != owner.record.boot && !is_rescue) {
    shelf_.push_back({{record.owner, record.copy}, copy});
    return true;
  }
  if (owner.copies.contains(record.copy)) return false;
  enter(owner, record.copy, copy);
  return true;
}

Catalog::Copy& Catalog::enter(Owner& owner, wire::CopyId id, Copy copy) {
  owner.by_ticket.emplace(copy.ticket, id);
  if (wire::is_rescue(id)) ++owner.rescues_entered;
  return owner.copies[id] = std::move(copy);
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
  if (copy_count() == shelf_.size()) return std::nullopt;
  for (auto owner = owners_.lower_bound(key.owner); owner != owners_.end(); ++owner) {
    const auto& copies = owner->second.copies;
    const auto next = owner->first == key.owner ? copies.upper_bound(key.copy) : copies.begin();
    if (next != copies.end()) return CopyKey{owner->first, next->first};
  }
  const auto first = std::ranges::find_if(owners_, [](auto& owner) { return !owner.second.copies.empty(); });
  return CopyKey{first->first, first->second.copies.begin()->first};
}

bool Catalog::put_owner(const layout::OwnerRecord& record) {
  const Owner* known = find(record.id);
  // The last slot is kept for replacing a record.
  if (free_owner_slots_.size() < (known != nullptr && known->slot ? 1U : 2U)) return false;
  Owner& owner = owners_[record.id];
  const bool other_boot = record.boot != owner.record.boot;
  if (other_boot) {  // First, since the next start could not tell which is the later.
    shelve_copies(owner);
    if (has_first_format_) raise_rescues(owner, record.boot);
    erase_record(owner);
  }
  const uint32_t slot = pop(free_owner_slots_);
  tables_.write(view_.front().owners[slot], record, layout::check_of(record));
  erase_record(owner);
  owner.record = record;
  owner.slot = slot;
  if (other_boot) unshelve_copies(owner);
  return true;
}

void Catalog::remove_owner(const CallerId& id) {
  auto node = owners_.extract(id);
  if (!node) return;
  for (const auto& [copy_id, copy] : node.mapped().copies) erase_record(copy);
  std::erase_if(shelf_, [&](const Shelved& shelved) {
    if (shelved.key.owner == id) erase_record(shelved.copy);
    return shelved.key.owner == id;
  });
  erase_record(node.mapped());
}

std::vector<EndedBoot> Catalog::ended_boots() const {
  std::map<std::pair<CallerId, uint64_t>, uint32_t> counts;
  for (const auto& [key, copy] : shelf_) ++counts[{key.owner, copy.boot}];
  std::vector<EndedBoot> ended;
  ended.reserve(counts.size());
  for (const auto& [of, copies] : counts)
    ended.push_back({of.first, owners_.at(of.first).record.name, of.second, copies});
  return ended;
}

uint32_t Catalog::remove_shelved(const CallerId& owner, uint64_t boot) {
  return std::erase_if(shelf_, [&](const Shelved& shelved) {
    const bool named = shelved.key.owner == owner && shelved.copy.boot == boot;
    if (named) erase_record(shelved.copy);
    return named;
  });
}

void Catalog::add_copy(const CopyKey& key, uint64_t ticket, std::shared_ptr<Body> body) {
  Owner& owner = owners_.at(key.owner);
  Copy& copy =
      enter(owner, key.copy, {.slot = pop(free_copy_slots_), .boot = owner.record.boot, .ticket = ticket});
  attach(key, copy, std::move(body));
}

void Catalog::set_body(const CopyKey& key, std::shared_ptr<Body> body) {
  attach(key, owners_.at(key.owner).copies.at(key.copy), std::move(body));
}

void Catalog::name_next_tenancy(const CopyKey& key) {
  const Copy& copy = *find(key);
  write_record(key, copy, copy.body->slot(), copy.body->tenancy() + 1);
}

void Catalog::remove_copy(const CopyKey& key) {
  const Copy* copy = find(key);
  if (copy == nullptr) return;
  Owner& owner = owners_.at(key.owner);
  if (copy->boot == owner.record.boot) {
    erase_record(*copy);
  } else {
    set_raised_boot(key, owner.copies.at(key.copy), 0);
    shelf_.push_back({key, *copy});
  }
  owner.by_ticket.erase({copy->ticket, key.copy});
  owner.copies.erase(key.copy);
}

// The record lets go of the old body before the pool can hand that out again.
void Catalog::attach(const CopyKey& key, Copy& copy, std::shared_ptr<Body> body) {
  write_record(key, copy, body ? body->slot() : layout::kNoBody, body ? body->tenancy() : 0);
  if (copy.body) --copy.body->copies;
  if (body && body->copies != 0) body->note_shared();
  if (body) ++body->copies;
  copy.body = std::move(body);
}

void Catalog::write_record(const CopyKey& key, const Copy& copy, uint32_t body, layout::Tenancy tenancy) {
  const layout::CopyRecord record{.owner = key.owner,
                                  .boot = std::max(copy.boot, copy.raised_boot),
                                  .copy = key.copy,
                                  .ticket = copy.ticket};
  tables_.write(view_.copy(copy.slot), record, layout::check_of(record, body, tenancy));
}

void Catalog::erase_record(const Copy& copy) {
  tables_.write(view_.copy(copy.slot).check, 0);
  free_copy_slots_.push_back(copy.slot);
  if (copy.body) --copy.body->copies;
}

void Catalog::erase_record(Owner& owner) {
  if (!owner.slot) return;
  tables_.write(view_.front().owners[*owner.slot].check, 0);
  free_owner_slots_.push_back(*std::exchange(owner.slot, std::nullopt));
}

// An earlier release may yet open this store, and would erase any record of a lower boot than its owner's.
void Catalog::raise_rescues(Owner& owner, uint64_t boot) {
  for (auto& [id, copy] : owner.copies) {
    if (wire::is_rescue(id)) set_raised_boot({owner.record.id, id}, copy, boot > copy.boot ? boot : 0);
  }
}

// A kill could tear a record that changed in place. So it moves, or with no free slot stays as it is.
void Catalog::set_raised_boot(const CopyKey& key, Copy& copy, uint64_t boot) {
  if (copy.raised_boot == boot || free_copy_slots_.empty()) return;
  const Copy vacated{.slot = std::exchange(copy.slot, pop(free_copy_slots_))};
  copy.raised_boot = boot;
  write_record(key, copy, copy.body ? copy.body->slot() : layout::kNoBody, /*tenancy=*/0);
  erase_record(vacated);
}

// Their records name their boot, so nothing in the medium changes.
void Catalog::shelve_copies(Owner& owner) {
  const auto rescues = owner.copies.lower_bound(wire::kFirstRescue);
  for (const auto& [id, copy] : std::ranges::subrange(owner.copies.begin(), rescues))
    shelf_.push_back({{owner.record.id, id}, copy});
  owner.copies.erase(owner.copies.begin(), rescues);
  absl::erase_if(owner.by_ticket, [](const auto& entry) { return !wire::is_rescue(entry.second); });
}

void Catalog::unshelve_copies(Owner& owner) {
  std::erase_if(shelf_, [&](const Shelved& shelved) {
    if (shelved.key.owner != owner.record.id || shelved.copy.boot != owner.record.boot) return false;
    if (owner.copies.contains(shelved.key.copy)) {
      erase_record(shelved.copy);
    } else {
      enter(owner, shelved.key.copy, shelved.copy);
    }
    return true;
  });
}

}  // namespace farfence::donor
