// A store's rescues. A donor may free one only if its host cannot be counting on it, so the store remembers
// which have never been listed: those whose ids derive from the salt that their owner's record has now.
#include "base/dice.h"
#include "donor/store/store.h"

namespace farfence::donor {

namespace {

wire::CopyId rescue_id(uint64_t salt, uint64_t ticket) {
  return wire::kFirstRescue | scramble(salt ^ ticket) % wire::kFirstRescue;
}

bool put_salt(Catalog& catalog, layout::OwnerRecord record, uint64_t salt) {
  record.rescue_salt = salt;
  return catalog.put_owner(record);
}

}  // namespace

void Store::add_rescue(const wire::Absentee& host, uint64_t ticket) {
  revise_owner(host.id, [&](const std::optional<OwnerSummary>& known) -> Revision {
    if (known) return tl::unexpected(wire::Status::ok);
    return OwnerState{.name = host.name, .boot = host.boot, .home = host.home};
  });
  const auto held = holdings_with(host.id, {&ticket, 1});
  if (!held.empty() && wire::is_rescue(held.back().copy)) return;
  wire::GrantItem item;
  {
    const std::lock_guard lock(catalog_mutex_);
    const auto* known = catalog_.find(host.id);
    if (known == nullptr) return;
    // The host has been upgraded since it last joined, so its pages no longer need a store of format 1.
    if (layout::OwnerRecord record = known->record; has_format_1_ && record.home == 0 && host.home != 0) {
      record.home = host.home;
      if (!catalog_.put_owner(record)) return;
    }
    if (known->record.rescue_salt == 0 &&
        !put_salt(catalog_, known->record, Dice(generation(), ++salts_drawn_).next() | 1)) {
      return;
    }
    item.copy = rescue_id(known->record.rescue_salt, ticket);
  }
  grant(host.id, {.ticket = ticket, .ceiling_millionths = wire::kFullCeiling}, {&item, 1});
}

void Store::note_rescues_listed(const CallerId& owner) {
  const std::lock_guard lock(catalog_mutex_);
  const auto* known = catalog_.find(owner);
  if (known != nullptr && known->record.rescue_salt != 0)
    FARFENCE_CHECK(put_salt(catalog_, known->record, 0));
}

bool Store::free_unlisted_rescue(const CopyKey& key) {
  const std::lock_guard lock(catalog_mutex_);
  const auto* copy = catalog_.find(key);
  const uint64_t salt = copy == nullptr ? 0 : catalog_.find(key.owner)->record.rescue_salt;
  if (salt == 0 || key.copy != rescue_id(salt, copy->ticket)) return false;
  catalog_.remove_copy(key);
  return true;
}

uint64_t Store::rescues_entered(const CallerId& owner) const {
  const std::shared_lock lock(catalog_mutex_);
  const auto* known = catalog_.find(owner);
  return known == nullptr ? 0 : known->rescues_entered;
}

}  // namespace farfence::donor
