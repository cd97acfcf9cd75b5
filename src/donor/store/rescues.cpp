// A store's rescues. A donor may free one only if its host cannot be counting on it, so the store remembers
// which have never been listed: those whose ids derive from the salt that their owner's record has now.
#include "base/dice.h"
#include "donor/store/store.h"

namespace farfence::donor {

namespace {

wire::CopyId rescue_id(uint64_t salt, uint64_t ticket) {
  return wire::kFirstRescue | scramble(salt ^ ticket) % wire::kFirstRescue;
}

}  // namespace

void Store::add_rescue(const wire::Absentee& host, uint64_t ticket, wire::CopyId clone_of) {
  const auto held = holdings_with(host.id, {&ticket, 1});
  if (!held.empty() && wire::is_rescue(held.back().copy)) return;
  wire::GrantItem item{.clone_of = clone_of, .sharing = wire::Sharing::share};
  {
    const std::lock_guard lock(catalog_mutex_);
    const auto* known = catalog_.find(host.id);
    layout::OwnerRecord record =
        known != nullptr ? known->record
                         : layout::OwnerRecord{.id = host.id, .name = host.name, .home = host.home};
    if (record.rescue_salt == 0) {
      record.rescue_salt = pool_.draw_salt() | 1;
      if (!catalog_.put_owner(record)) return;
    }
    item.copy = rescue_id(record.rescue_salt, ticket);
  }
  grant(host.id,
        {.ticket = ticket, .ceiling_millionths = wire::kFullCeiling, .knows_of_drain = 1, .despite_drain = 1},
        {&item, 1});
}

void Store::note_rescues_listed(const CallerId& owner) {
  const std::lock_guard lock(catalog_mutex_);
  const auto* known = catalog_.find(owner);
  if (known == nullptr || known->record.rescue_salt == 0) return;
  layout::OwnerRecord record = known->record;
  record.rescue_salt = 0;
  FARFENCE_CHECK(catalog_.put_owner(record));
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
