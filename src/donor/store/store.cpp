#include "donor/store/store.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "crypto/page_seal.h"

namespace farfence::donor {

using wire::PageItem;
using wire::SealedPage;
using wire::Status;

namespace {

// In turn, so that one is intact at every moment.
void write_headers(layout::Front& front, layout::Header header) {
  header.check = layout::check_of(header);
  header.whole_check() = layout::whole_check_of(header);
  for (layout::Header* place : {&front.spare_header, &front.header}) {
    place->draining = header.draining;
    place->resized = header.resized;
    place->records = header.records;
    place->spare = header.spare;
    layout::write_record(*place, header, header.check);
  }
}

OwnerSummary summary_of(const Catalog::Owner& owner) {
  const layout::OwnerRecord& record = owner.record;
  return {{record.name, static_cast<uint32_t>(record.incarnation), record.home, record.reserved},
          record.id,
          static_cast<uint32_t>(owner.copies.size())};
}

Status check_page(const PageItem& item, const SealedPage& page) {
  if (item.offset >= kExtentPages || item.version == 0) return Status::malformed;
  return page_checksum(page, item.version) == page.checksum ? Status::ok : Status::bad_checksum;
}

// How many of the leading items are sound, consecutive pages of one copy.
size_t leading_run(std::span<const PageItem> items) {
  size_t length = 0;
  while (length < items.size() && items[length].status == Status::ok && items[length].copy == items[0].copy &&
         items[length].offset == items[0].offset + length) {
    ++length;
  }
  return length;
}

}  // namespace

std::unique_ptr<Store> Store::open(Medium& medium, const Options& options) {
  const layout::View view(medium);
  layout::Front& front = view.front();
  const std::optional<layout::Header> found = layout::intact_header(front);
  layout::Header header = found.value_or(layout::Header{
      .magic = layout::kMagic, .format_version = layout::kFormatVersion, .identity = options.identity});
  FARFENCE_CHECK(header.format_version == layout::kFormatVersion);
  if (!found) {
    if (std::ranges::any_of(layout::bytes_of(front), [](std::byte byte) { return byte != std::byte{}; })) {
      spdlog::error("both of the store's headers are damaged, so it starts empty, under a new identity");
      std::ranges::fill(layout::bytes_of(front), std::byte{});
    }
    for (uint32_t slot = 0; slot < view.slots(); ++slot) view.copy(slot).check = 0;
  }
  if (header.resized >> 32 != options.capacity_extents) header.resized = 0;
  write_headers(front, header);
  layout::write_record(front.claim, options.claim, layout::check_of(options.claim));
  return std::unique_ptr<Store>(new Store(medium, options));
}

Store::Store(Medium& medium, const Options& options)
    : medium_(medium),
      front_(layout::View(medium).front()),
      identity_(front_.header.identity),
      configured_size_(options.capacity_extents),
      size_(front_.header.resized == 0
                ? configured_size_
                : std::min(static_cast<uint32_t>(front_.header.resized), layout::View(medium).most_slots())),
      slots_(layout::View(medium).slots()),
      draining_(front_.header.draining == layout::kDraining),
      pool_(medium, options.first_generation),
      tables_(medium),
      catalog_(medium, tables_, pool_) {}

uint32_t Store::committed_extents() const {
  const std::shared_lock lock(catalog_mutex_);
  return catalog_.room_taken();
}

void Store::set_draining(bool draining) {
  const std::lock_guard lock(granting_);
  write_in_headers(&layout::Header::draining, draining ? layout::kDraining : 0);
  draining_ = draining;
}

void Store::write_in_headers(uint64_t layout::Header::* word, uint64_t value) {
  const std::lock_guard no_mending(catalog_mutex_);
  tables_.write_in_headers(word, value);
}

Status Store::revise_owner(const CallerId& id,
                           const std::function<Revision(const std::optional<OwnerSummary>&)>& decide) {
  const std::lock_guard lock(catalog_mutex_);
  const auto* known = catalog_.find(id);
  const Revision state = decide(known == nullptr ? std::nullopt : std::optional(summary_of(*known)));
  if (!state) return state.error();
  const layout::OwnerRecord record{.id = id,
                                   .name = state->name,
                                   .home = state->home,
                                   .incarnation = state->incarnation,
                                   .rescue_salt = known == nullptr ? 0 : known->record.rescue_salt,
                                   .reserved = state->reserved};
  return catalog_.put_owner(record) ? Status::ok : Status::no_room;
}

bool Store::joined(const CallerId& owner, uint64_t incarnation) const {
  const std::shared_lock lock(catalog_mutex_);
  const auto* known = catalog_.find(owner);
  return known != nullptr && known->slot && known->record.incarnation == incarnation;
}

std::vector<OwnerSummary> Store::owners() const {
  const std::shared_lock lock(catalog_mutex_);
  std::vector<OwnerSummary> summaries;
  for (const auto& [id, owner] : catalog_.owners()) summaries.push_back(summary_of(owner));
  return summaries;
}

void Store::forget(const CallerId& owner) {
  const std::lock_guard lock(catalog_mutex_);
  const uint32_t before = catalog_.copy_count();
  catalog_.remove_owner(owner);
  if (catalog_.copy_count() != before) pool_.losses.note_owner(owner);
}

void Store::grant(const CallerId& owner, const wire::Grant& grant, std::span<wire::GrantItem> items) {
  const std::lock_guard lock(granting_);
  const uint64_t ceiling = std::min(grant.ceiling_millionths, wire::kFullCeiling);
  // A host that has not heard of the drain has kept no room for the copies that it will move.
  if (draining() && grant.knows_of_drain == 0) {
    for (wire::GrantItem& item : items) item.status = Status::drain_unheard;
    return;
  }
  // A clone can lie only beside its original, and leaves a draining donor as that does.
  const bool open =
      !draining() || grant.despite_drain != 0 || std::ranges::all_of(items, [](const wire::GrantItem& item) {
        return item.clone_of != 0 || item.sharing == wire::Sharing::part;
      });
  const uint32_t allowed = open ? capacity_extents() * ceiling / wire::kFullCeiling : 0;
  while (!items.empty()) {
    const wire::CopyId original = items.front().clone_of;
    const bool has_pages = original != 0 && binding_of({owner, original}).body;
    if (has_pages) items.front().status = grant_clone(owner, grant.ticket, items.front(), allowed);
    items = items.subspan(has_pages ? 1 : grant_empty(owner, grant.ticket, items, allowed));
  }
}

// Grants the first few, up to one whose original has pages. Returns how many. Reads wait meanwhile.
size_t Store::grant_empty(const CallerId& owner, uint64_t first_ticket, std::span<wire::GrantItem> items,
                          uint32_t limit) {
  constexpr size_t kMostAtOnce = 16;
  const std::lock_guard lock(catalog_mutex_);
  size_t count = 0;
  for (wire::GrantItem& item : items.first(std::min(items.size(), kMostAtOnce))) {
    const std::optional<Status> status = try_grant(owner, first_ticket, item, nullptr, limit);
    if (!status) break;
    item.status = *status;
    ++count;
  }
  return count;
}

Status Store::grant_clone(const CallerId& owner, uint64_t first_ticket, const wire::GrantItem& item,
                          uint32_t limit) {
  while (true) {
    const std::shared_ptr<Body> body = binding_of({owner, item.clone_of}).body;
    const auto no_writers = body ? std::unique_lock(body->writers) : std::unique_lock<std::shared_mutex>();
    const std::lock_guard lock(catalog_mutex_);
    if (const std::optional<Status> status = try_grant(owner, first_ticket, item, body, limit))
      return *status;
  }
}

// With the catalog locked, and the body's writers. Nothing if the original has another body than that.
std::optional<Status> Store::try_grant(const CallerId& owner, uint64_t first_ticket,
                                       const wire::GrantItem& item, const std::shared_ptr<Body>& body,
                                       uint32_t limit) {
  if (item.copy == 0) return Status::malformed;
  const CopyKey key{owner, item.copy};
  if (item.sharing == wire::Sharing::part) {
    if (const auto* copy = catalog_.find(key))
      copy->parted_after = std::max(copy->parted_after, item.clone_of);
    return part(key, limit);
  }
  const Catalog::Owner* const known = catalog_.find(owner);
  if (known == nullptr) return Status::not_joined;
  const uint64_t ticket = wire::ticket_of(first_ticket, item.tag);
  // Another extent's pages would swallow every write of a lower version.
  if (const auto* held = known->find(item.copy))
    return held->ticket == ticket ? Status::ok : Status::no_such_copy;
  if (item.clone_of != 0) {
    const auto* original = known->find(item.clone_of);
    if (original == nullptr || item.copy <= original->parted_after) return Status::no_such_copy;
    if (original->body != body) return std::nullopt;
  }
  // Once a drain has emptied it, it may be switched off at any moment.
  if (draining() && catalog_.room_taken() == 0) return Status::no_room;
  const bool read_only = body && item.sharing == wire::Sharing::share;
  if (!read_only && catalog_.room_taken() >= limit) return Status::no_room;
  if (read_only) catalog_.set_body({owner, item.clone_of}, body, read_only);
  return catalog_.add_copy(key, ticket, body, read_only) ? Status::ok : Status::no_room;
}

// With the catalog locked.
Status Store::part(const CopyKey& key, uint32_t limit) {
  const auto* copy = catalog_.find(key);
  if (copy == nullptr) return Status::no_such_copy;
  if (copy->shares_room() && catalog_.room_taken() >= limit) return Status::no_room;
  if (copy->read_only) catalog_.set_body(key, copy->body);
  return Status::ok;
}

void Store::free(const CopyKey& key) {
  const std::lock_guard lock(catalog_mutex_);
  catalog_.remove_copy(key);
}

uint32_t Store::count_copies(const CallerId& owner) const {
  const std::shared_lock lock(catalog_mutex_);
  const auto* known = catalog_.find(owner);
  return known == nullptr ? 0 : known->copies.size();
}

std::vector<wire::Holding> Store::holdings_after(const CopyKey& key) const {
  std::vector<wire::Holding> holdings;
  if (const std::shared_lock lock(catalog_mutex_); const auto* known = catalog_.find(key.owner)) {
    for (auto it = known->copies.upper_bound(key.copy);
         it != known->copies.end() && holdings.size() < wire::kMaxTicketsPerMessage; ++it) {
      holdings.push_back({.copy = it->first, .ticket = it->second.ticket});
    }
  }
  return with_digests(key.owner, std::move(holdings));
}

std::vector<wire::Holding> Store::holdings_with(const CallerId& owner,
                                                std::span<const uint64_t> tickets) const {
  std::vector<wire::Holding> holdings;
  if (const std::shared_lock lock(catalog_mutex_); const auto* known = catalog_.find(owner)) {
    for (const uint64_t ticket : tickets) {
      for (auto it = known->by_ticket.lower_bound({ticket, 0});
           it != known->by_ticket.end() && it->first == ticket &&
           holdings.size() < wire::kMaxCopiesPerMessage;
           ++it) {
        holdings.push_back({.copy = it->second, .ticket = ticket});
      }
    }
  }
  return with_digests(owner, std::move(holdings));
}

std::vector<wire::Holding> Store::with_digests(const CallerId& owner,
                                               std::vector<wire::Holding> holdings) const {
  for (wire::Holding& holding : holdings) {
    if (const auto body = binding_of({owner, holding.copy}).body) holding.digest = body->digest();
  }
  return holdings;
}

// The catalog stays locked throughout: once this copy has left a shared body, a clone may write there.
void Store::read(const CallerId& owner, uint64_t ticket, PageItem& item, SealedPage& page) const {
  const std::shared_lock lock(catalog_mutex_);
  const auto* copy = catalog_.find({owner, item.copy});
  if (item.offset >= kExtentPages) {
    item.status = Status::malformed;
  } else if (copy == nullptr || (ticket != 0 && ticket != copy->ticket)) {
    item.status = Status::no_such_copy;
  } else if (const auto held = copy->body ? copy->body->read(item.offset, page) : 0;
             held == 0 || held < item.version) {
    item.status = Status::no_such_page;
  } else {
    item.status = Status::ok;
    item.version = held;
  }
}

bool Store::read_in_place(const CallerId& owner, std::span<PageItem> items, PagesInPlace& pages) const {
  std::array<wire::Version, wire::kMaxPagesPerMessage> versions{};
  FARFENCE_CHECK(items.size() <= versions.size());
  const std::shared_lock lock(catalog_mutex_);
  const Catalog::Copy* copy = nullptr;
  for (size_t i = 0; i < items.size(); ++i) {
    if (i == 0 || items[i].copy != items[i - 1].copy) copy = catalog_.find({owner, items[i].copy});
    if (copy == nullptr || !copy->body || items[i].offset >= kExtentPages) return false;
    versions[i] = pages.add(copy->body, items[i].offset);
    if (versions[i] == 0 || versions[i] < items[i].version) return false;
  }
  for (size_t i = 0; i < items.size(); ++i) {
    items[i].status = Status::ok;
    items[i].version = versions[i];
  }
  return true;
}

void Store::write(const CallerId& owner, std::span<PageItem> items, std::span<const SealedPage> pages) {
  for (size_t i = 0; i < items.size(); ++i) items[i].status = check_page(items[i], pages[i]);
  for (size_t first = 0; first < items.size();) {
    const auto run = items.subspan(first, leading_run(items.subspan(first)));
    if (!run.empty()) {
      const Status status = write_run({owner, run[0].copy}, run, pages.subspan(first));
      for (PageItem& item : run) item.status = status;
    }
    first += std::max<size_t>(run.size(), 1);
  }
}

std::optional<Store::Clone> Store::first_clone(const CallerId& owner, std::span<const PageItem> items) const {
  const std::shared_lock lock(catalog_mutex_);
  wire::CopyId last = 0;
  for (const PageItem& item : items) {
    const auto* copy =
        std::exchange(last, item.copy) == item.copy ? nullptr : catalog_.find({owner, item.copy});
    if (copy != nullptr && copy->body && copy->body->copies > 1) return Clone{item.copy, copy->ticket};
  }
  return std::nullopt;
}

bool Store::is_read_only(const CopyKey& key) const {
  const std::shared_lock lock(catalog_mutex_);
  const auto* copy = catalog_.find(key);
  return copy != nullptr && copy->read_only;
}

bool Store::make_writable(const CopyKey& key) {
  if (!is_read_only(key)) return true;
  const std::lock_guard lock(catalog_mutex_);
  return part(key, capacity_extents()) != Status::no_room;
}

bool Store::separate(const CopyKey& key) {
  const Binding binding = binding_of(key);
  return !binding.shared || give_own_body(key, binding.body);
}

Store::Binding Store::binding_of(const CopyKey& key) const {
  const std::shared_lock lock(catalog_mutex_);
  const auto* copy = catalog_.find(key);
  if (copy == nullptr) return {};
  return {.exists = true,
          .shared = copy->body && copy->body->copies > 1,
          .ticket = copy->ticket,
          .body = copy->body};
}

Status Store::write_run(const CopyKey& key, std::span<const PageItem> items,
                        std::span<const SealedPage> pages) {
  while (true) {
    const Binding binding = binding_of(key);
    if (!binding.exists) return Status::no_such_copy;
    if (!binding.body || binding.shared) {
      if (!give_own_body(key, binding.body)) return Status::no_room;
      continue;
    }
    std::shared_lock no_cloning(binding.body->writers);
    if (const Binding now = binding_of(key); now.body != binding.body || now.shared) continue;
    if (binding.body->was_shared()) {
      no_cloning.unlock();
      take_over_body(key, *binding.body);
      continue;
    }
    for (size_t i = 0; i < items.size(); ++i)
      binding.body->write(items[i].offset, items[i].version, pages[i]);
    return Status::ok;
  }
}

// Does nothing if another thread came first, or still holds the last free body.
// The old body may gain clones meanwhile: every grant would wait behind one that had to wait for the copying.
bool Store::give_own_body(const CopyKey& key, const std::shared_ptr<Body>& old_body) {
  const auto is_bound_to_old = [&] {
    const auto* copy = catalog_.find(key);
    return copy != nullptr && copy->body == old_body;
  };
  std::unique_lock<std::mutex> only_copier;
  if (old_body) {
    only_copier = std::unique_lock(old_body->parting);
    const std::lock_guard lock(catalog_mutex_);
    if (!is_bound_to_old() || old_body->copies == 1) return true;
    // A host asks before it writes to a read-only copy, so this is a repair.
    if (part(key, capacity_extents()) != Status::ok) return false;
    ++old_body->copies;
  }
  const auto body = pool_.allocate(key.owner, binding_of(key).ticket);
  if (!body) std::this_thread::yield();
  if (body && old_body) copy_body(*old_body, *body);
  const std::lock_guard lock(catalog_mutex_);
  if (old_body) --old_body->copies;
  if (body && is_bound_to_old() && part(key, capacity_extents()) == Status::ok) catalog_.set_body(key, body);
  return true;
}

// For the last of its clones. Does nothing if another thread came first.
void Store::take_over_body(const CopyKey& key, Body& body) {
  const std::lock_guard no_writers(body.writers);
  if (!body.was_shared()) return;
  body.check_labels();
  const uint64_t salt = pool_.draw_salt();
  {
    const std::lock_guard lock(catalog_mutex_);
    const auto* copy = catalog_.find(key);
    if (copy == nullptr || copy->body.get() != &body || body.copies != 1) return;
    catalog_.begin_tenancy(key, salt);
  }
  body.relabel();
}

std::array<wire::Version, kExtentPages> Store::versions(const CopyKey& key) const {
  std::array<wire::Version, kExtentPages> versions{};
  if (const auto body = binding_of(key).body) {
    for (uint32_t offset = 0; offset < kExtentPages; ++offset) versions[offset] = body->version(offset);
  }
  return versions;
}

// A copy that moves behind the scrub would otherwise miss its turn.
void Store::copy_body(Body& from, Body& to) {
  if (const uint32_t next = next_to_scrub_; to.slot() < next && next <= from.slot()) from.verify();
  to.fill_from(from);
}

// It goes by slots, so a round takes no more turns than there are of those, however copies come and go.
void Store::scrub_next() {
  std::shared_ptr<Body> body;
  {
    const std::shared_lock lock(catalog_mutex_);
    body = catalog_.body_from(next_to_scrub_);
    if (!body) body = catalog_.body_from(0);
    if (tables_.mend_next()) pool_.doubt_everything();  // Whatever changed them may have changed pages too.
  }
  if (body) {
    body->verify();
    next_to_scrub_ = body->slot() + 1;
  }
  if (const uint64_t now = pool_.losses.count(); std::exchange(losses_when_mended_, now) != now)
    mend_tables();
}

void Store::prepare_to_close() {
  mend_tables();
  if (pool_.losses.count() == 0 && damaged_pages() == 0) return;
  const std::shared_lock lock(catalog_mutex_);
  for (const auto& owner : catalog_.owners()) {
    for (const auto& [id, copy] : owner.second.copies) {
      if (copy.body) copy.body->forget_replaced_pages();
    }
  }
}

void Store::mend_tables() {
  const std::shared_lock lock(catalog_mutex_);
  if (tables_.mend_all()) pool_.doubt_everything();
}

}  // namespace farfence::donor
