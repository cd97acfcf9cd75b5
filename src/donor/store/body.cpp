#include "donor/store/body.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/dice.h"
#include "crypto/page_seal.h"

namespace farfence::donor {

using wire::SealedPage;
using wire::Version;

Body::Body(BodyPool& pool, const CallerId& owner, uint64_t ticket, const layout::Tenancy& tenancy)
    : pool_(pool),
      data_(pool.view_.body(tenancy.body)),
      known_(pool.known_.as<Known>()[tenancy.body]),
      owner_(owner),
      ticket_(ticket),
      slot_(tenancy.body),
      salt_(tenancy.salt),
      former_salt_(tenancy.former_salt) {}

Body::~Body() {
  const std::lock_guard lock(pool_.slots_mutex_);
  pool_.free_.put(slot_);
}

void Body::clear() {
  data_.labels = {};
  known_.marks.fill(kAbsent);
  for (auto& word : known_.intact) word = 0;
}

// Under the page's lock. The salt changes only once `relabelled_` is zero, so it is read first.
uint64_t Body::salt_at(uint32_t offset) const {
  const uint64_t salt = salt_;
  return offset < relabelled_ ? salt : former_salt_.load();
}

Body::Mark Body::mark_of(const layout::PageLabel& label) {
  if (label.version == 0) return kAbsent;
  return std::max<Mark>(scramble(scramble(label.version) + label.placed_checksum), kAbsent + 1);
}

std::mutex& Body::lock_of(uint32_t offset) const {
  return pool_.page_locks_[(size_t{slot_} * kExtentPages + offset) % pool_.page_locks_.size()];
}

bool Body::seen_intact(uint32_t offset) const { return (known_.intact[offset / 64] >> offset % 64 & 1) != 0; }

void Body::mark_intact(uint32_t offset) {
  if (!seen_intact(offset)) known_.intact[offset / 64] |= uint64_t{1} << offset % 64;
}

// The checksum is taken over the copy, so what is served is what was checked.
Version Body::read_locked(uint32_t offset, SealedPage& page) {
  layout::PageLabel& label = data_.labels[offset];
  const layout::PageLabel found = label;
  const Mark mark = std::exchange(known_.marks[offset], kAbsent);
  if (found.version == 0 && mark <= kAbsent) return 0;
  if (found.version != 0 && (mark == kUnseen || mark == mark_of(found))) {
    page.ciphertext = data_.pages[offset];
    page.seal = found.seal;
    page.checksum = page_checksum(page, found.version);
    const uint64_t own_salt = salt_at(offset);
    const layout::PageLabel right{found.version, found.seal, page.checksum + offset + own_salt};
    const uint64_t salt = found.placed_checksum - page.checksum - offset;
    if (salt == own_salt || salt == former_salt_) {
      if (salt != own_salt) layout::store_in_order(label.placed_checksum, right.placed_checksum);
      known_.marks[offset] = mark_of(right);
      mark_intact(offset);
      return found.version;
    }
  }
  label.version = 0;
  digest_is_stale_ = true;
  if (mark == kAbsent) return 0;              // Nobody counts on a page here.
  for (auto& word : known_.intact) word = 0;  // Damage seldom stops at one page.
  ++pool_.damaged_pages_;
  if (mark == kUnseen) return 0;  // Since the start, no audit has vouched for it.
  if (mark == mark_of(found)) {
    pool_.losses.note_copy(owner_, ticket_);
  } else {
    pool_.losses.note_everything();  // Somebody has written over the store, as with a backup.
  }
  return 0;
}

Version Body::read(uint32_t offset, SealedPage& page) {
  const std::lock_guard lock(lock_of(offset));
  return read_locked(offset, page);
}

// A write zeroes the label's version first and sets it last, so that serves as a sequence lock.
std::optional<Body::InPlace> Body::find_in_place(uint32_t offset) const {
  const Bytes ciphertext = data_.pages[offset];
  __builtin_prefetch(ciphertext.data());
  const layout::PageLabel& place = data_.labels[offset];
  const layout::PageLabel label{labelled_version(offset), place.seal, place.placed_checksum};
  if (label.version == 0 || mark_of(label) != known_.marks[offset] || !seen_intact(offset))
    return std::nullopt;
  // If the file was cut, the medium learns of it here. A send would only fail.
  [[maybe_unused]] const volatile std::byte touched = ciphertext.front();
  return InPlace{
      offset, label.version, ciphertext, {label.seal, label.placed_checksum - offset - salt_at(offset)}};
}

bool Body::still_has(const InPlace& page) const {
  return labelled_version(page.offset) == page.version && data_.labels[page.offset].seal == page.ending.seal;
}

void Body::verify() {
  SealedPage page;
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) read(offset, page);
}

Version Body::version(uint32_t offset) {
  const std::lock_guard lock(lock_of(offset));
  return version_locked(offset);
}

Version Body::version_locked(uint32_t offset) {
  const layout::PageLabel label = data_.labels[offset];
  if (seen_intact(offset) && mark_of(label) == known_.marks[offset]) return label.version;
  SealedPage page;
  return read_locked(offset, page);
}

void Body::forget(uint32_t offset, Version version) {
  const std::lock_guard lock(lock_of(offset));
  if (data_.labels[offset].version != version) return;
  layout::store_in_order(data_.labels[offset].version, 0);
  known_.marks[offset] = kAbsent;
  digest_is_stale_ = true;
  ++pool_.damaged_pages_;
}

void Body::forget_replaced_pages() {
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
    const std::lock_guard lock(lock_of(offset));
    if (known_.marks[offset] != kUnseen && known_.marks[offset] != mark_of(data_.labels[offset]))
      version_locked(offset);
  }
}

void Body::check_labels() {
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) version(offset);
}

void Body::begin_tenancy(uint64_t salt) {
  former_salt_ = salt_.load();
  relabelled_ = 0;
  salt_ = salt;
}

void Body::relabel() {
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
    const std::lock_guard lock(lock_of(offset));
    ++relabelled_;
    layout::PageLabel label = data_.labels[offset];
    if (label.version == 0 || mark_of(label) != known_.marks[offset]) continue;
    label.placed_checksum += salt_ - former_salt_;
    layout::store_in_order(data_.labels[offset].placed_checksum, label.placed_checksum);
    known_.marks[offset] = mark_of(label);
  }
  was_shared_ = false;
}

uint64_t Body::digest() {
  // One intact page shows that the labels are of this tenancy.
  for (uint32_t offset = 0; digest_is_stale_ && offset < kExtentPages; ++offset) {
    if (labelled_version(offset) != 0 && version(offset) != 0) break;
  }
  const std::lock_guard lock(lock_of(0));
  if (!digest_is_stale_.exchange(false)) return digest_;
  digest_ = 0;
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) digest_ += scramble(labelled_version(offset));
  return digest_;
}

void Body::write(uint32_t offset, Version version, const SealedPage& page) {
  const std::lock_guard lock(lock_of(offset));
  layout::PageLabel& label = data_.labels[offset];
  if (SealedPage held; label.version >= version) {
    // Another page of the same version is how a host mends one that does not open.
    const Version found = read_locked(offset, held);
    if (found > version || (found == version && held.checksum == page.checksum)) return;
  }
  const layout::PageLabel written{version, page.seal, page.checksum + offset + salt_at(offset)};
  layout::store_in_order(label.version, 0);
  data_.pages[offset] = page.ciphertext;
  label.seal = written.seal;
  label.placed_checksum = written.placed_checksum;
  layout::store_in_order(label.version, version);
  known_.marks[offset] = mark_of(written);
  digest_is_stale_.store(true, std::memory_order_release);
  mark_intact(offset);
}

// Damage to a page's contents is as easily found in the new body, so they are copied without a lock.
void Body::fill_from(Body& original) {
  constexpr uint32_t kPagesAtOnce = 64;
  bool polite = true;
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
    const std::lock_guard lock(original.lock_of(offset));
    const Version version = original.version_locked(offset);
    const layout::PageLabel& old = original.data_.labels[offset];
    data_.labels[offset] = {version, old.seal,
                            old.placed_checksum - original.salt_at(offset) + salt_at(offset)};
    known_.marks[offset] = mark_of(data_.labels[offset]);
  }
  for (uint32_t first = 0; first < kExtentPages;) {
    const uint32_t most = std::min(first + kPagesAtOnce, kExtentPages);
    uint32_t end = first;
    while (end < most && data_.labels[end].version != 0) ++end;
    std::copy_n(&original.data_.pages[first], end - first, &data_.pages[first]);
    if (polite && end - first == kPagesAtOnce) polite = pool_.medium_.offer_core();
    first = std::max(end, first + 1);
  }
  std::ranges::transform(original.known_.intact, known_.intact.begin(),
                         [](const auto& word) { return word.load(); });
}

BodyPool::BodyPool(Medium& medium, uint64_t first_generation)
    : losses(first_generation),
      medium_(medium),
      view_(medium),
      known_(Mapping::zeroed((view_.most_slots() + size_t{1}) * sizeof(Body::Known))),
      salts_(first_generation) {}

std::vector<std::shared_ptr<Body>> BodyPool::load(std::span<const layout::CopyRecord* const> users) {
  std::vector<std::shared_ptr<Body>> bodies;
  bodies.reserve(users.size());
  for (const layout::CopyRecord* user : users) {
    free_.add(user == nullptr);
    bodies.push_back(user == nullptr
                         ? nullptr
                         : std::make_shared<Body>(*this, user->owner, user->ticket, user->tenancy()));
  }
  return bodies;
}

std::shared_ptr<Body> BodyPool::allocate(const CallerId& owner, uint64_t ticket, uint32_t end) {
  const uint64_t salt = draw_salt();
  std::unique_lock lock(slots_mutex_);
  const auto slot = free_.first() < end ? free_.take() : std::nullopt;
  lock.unlock();
  if (!slot) return nullptr;
  auto body = std::make_shared<Body>(*this, owner, ticket, layout::Tenancy{*slot, 0, salt, salt});
  body->clear();
  return body;
}

uint64_t BodyPool::draw_salt() {
  const std::lock_guard lock(slots_mutex_);
  return salts_.next();
}

void BodyPool::doubt_everything() {
  for (std::mutex& mutex : page_locks_) const std::lock_guard checks_under_way_end(mutex);
  const uint32_t slots = view_.slots();
  for (Body::Known& known : std::span(known_.as<Body::Known>(), slots)) {
    for (auto& word : known.intact) {
      if (word != 0) word = 0;  // Unused ones take no memory.
    }
  }
  losses.note_everything();
}

void BodyPool::heed_holes() {
  const uint64_t found = medium_.holes_found();
  if (found <= holes_heeded_) return;
  const std::lock_guard lock(heeding_);
  if (found <= holes_heeded_) return;
  spdlog::error("part of the store was cut off or has vanished, so hosts will check all its copies");
  doubt_everything();
  holes_heeded_ = found;
}

void BodyPool::grow_to(uint32_t slots) {
  const std::lock_guard lock(slots_mutex_);
  free_.grow_to(slots);
}

uint32_t BodyPool::shrink_towards(uint32_t slots) {
  const std::lock_guard lock(slots_mutex_);
  const uint32_t end = free_.end_of_use(slots);
  free_.shrink_to(end);
  return end;
}

}  // namespace farfence::donor
