#include "donor/store/body.h"

#include <algorithm>
#include <utility>

#include "base/dice.h"
#include "crypto/page_seal.h"

namespace farfence::donor {

using wire::SealedPage;
using wire::Version;

namespace {

// Even reading a hole takes room.
bool can_read(Medium& medium, std::span<std::byte> range) {
  return medium.has_memory(range) || medium.back(range);
}

}  // namespace

Body::Body(BodyPool& pool, uint32_t slot, const CallerId& owner, layout::Tenancy tenancy, bool empty)
    : pool_(pool),
      data_(pool.view_.body(slot)),
      slot_(slot),
      salt_(pool.header_.format_version == 1 ? 0 : layout::salt_of_body(pool.header_.identity, slot, owner)),
      relabelled_(tenancy * kExtentPages) {
  marks_.fill(empty ? kAbsent : kUnseen);
  if (empty) return;
  may_be_cut_ = !pool.medium_.has_memory(layout::bytes_of(data_.pages.back()));
  if (pool.medium_.has_memory(layout::bytes_of(data_.labels))) return;
  for (uint32_t sheet = 0; sheet < is_hole_.size(); ++sheet)
    is_hole_[sheet] = !can_read(pool.medium_, bytes_of_sheet(sheet));
}

Body::~Body() {
  pool_.last_tenancies_[slot_] = tenancy();
  pool_.put(pool_.returned_, slot_);
}

std::span<std::byte> Body::bytes_of_sheet(uint32_t sheet) const {
  return layout::bytes_of(data_.labels).subspan(sheet * kPageBytes, kPageBytes);
}

layout::PageLabel& Body::label_at(uint32_t offset) const {
  if (!is_hole_[offset / kLabelsOfSheet]) return data_.labels[offset];
  thread_local layout::PageLabel absent{};
  return absent;
}

layout::Tenancy Body::tenancy_at(uint32_t offset) const {
  return (relabelled_ + kExtentPages - 1 - offset) / kExtentPages;
}

uint64_t Body::salt_at(uint32_t offset, int tenancies_ago) const {
  return salt_ == 0 ? 0 : salt_ + layout::salt_of_tenancy(tenancy_at(offset) - tenancies_ago);
}

Body::Mark Body::mark_of(const layout::PageLabel& label) {
  if (label.version == 0) return kAbsent;
  return std::max<Mark>(scramble(label.version + label.placed_checksum), kAbsent + 1);
}

std::mutex& Body::lock_of(uint32_t offset) const {
  return pool_.page_locks_[(size_t{slot_} * kExtentPages + offset) % pool_.page_locks_.size()];
}

bool Body::seen_intact(uint32_t offset) const { return (seen_intact_[offset / 64] >> offset % 64 & 1) != 0; }

void Body::mark_intact(uint32_t offset) {
  if (!seen_intact(offset)) seen_intact_[offset / 64] |= uint64_t{1} << offset % 64;
}

// The checksum is taken over the copy, so what is served is what was checked.
Version Body::read_locked(uint32_t offset, SealedPage& page) {
  layout::PageLabel& label = label_at(offset);
  const layout::PageLabel found = label;
  const Mark mark = std::exchange(marks_[offset], kAbsent);
  if (found.version == 0 && mark <= kAbsent) return 0;
  const bool cut_off =
      may_be_cut_ && mark == kUnseen && !can_read(pool_.medium_, layout::bytes_of(data_.pages[offset]));
  if (found.version != 0 && !cut_off && (mark == kUnseen || mark == mark_of(found))) {
    page.ciphertext = data_.pages[offset];
    page.seal = found.seal;
    page.checksum = page_checksum(page, found.version);
    const layout::PageLabel right{found.version, found.seal, page.checksum + offset + salt_at(offset)};
    const uint64_t salt = found.placed_checksum - page.checksum - offset;
    if (salt == salt_at(offset) || salt == salt_at(offset, 1) || salt == 0) {
      if (salt != salt_at(offset)) layout::store_in_order(label.placed_checksum, right.placed_checksum);
      marks_[offset] = mark_of(right);
      mark_intact(offset);
      return found.version;
    }
  }
  label.version = 0;
  digest_is_stale_ = true;
  if (mark == kAbsent) return 0;             // Nobody counts on a page here.
  for (auto& word : seen_intact_) word = 0;  // Damage seldom stops at one page.
  ++pool_.damaged_pages_;
  // Since the start, no audit has vouched for a page that was never checked. Were all copies audited again
  // for each such find, the time to mend a store would grow with the square of its size.
  if (mark != kUnseen) pool_.note_loss();
  return 0;
}

Version Body::read(uint32_t offset, SealedPage& page) {
  const std::lock_guard lock(lock_of(offset));
  return read_locked(offset, page);
}

Version Body::verify(uint32_t offset) {
  SealedPage page;
  return read(offset, page);
}

Version Body::version(uint32_t offset) {
  const std::lock_guard lock(lock_of(offset));
  return version_locked(offset);
}

Version Body::version_locked(uint32_t offset) {
  const layout::PageLabel label = label_at(offset);
  if (seen_intact(offset) && mark_of(label) == marks_[offset]) return label.version;
  SealedPage page;
  return read_locked(offset, page);
}

void Body::forget(uint32_t offset, Version version) {
  const std::lock_guard lock(lock_of(offset));
  if (label_at(offset).version != version) return;
  layout::store_in_order(label_at(offset).version, 0);
  marks_[offset] = kAbsent;
  digest_is_stale_ = true;
  ++pool_.damaged_pages_;
}

void Body::forget_replaced_pages() {
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
    const std::lock_guard lock(lock_of(offset));
    if (marks_[offset] != kUnseen && marks_[offset] != mark_of(label_at(offset))) version_locked(offset);
  }
}

void Body::check_labels() {
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) version(offset);
}

void Body::begin_tenancy() {
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
    const std::lock_guard lock(lock_of(offset));
    ++relabelled_;
    layout::PageLabel label = label_at(offset);
    if (label.version == 0 || mark_of(label) != marks_[offset]) continue;
    label.placed_checksum += salt_at(offset) - salt_at(offset, 1);
    layout::store_in_order(label_at(offset).placed_checksum, label.placed_checksum);
    marks_[offset] = mark_of(label);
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

bool Body::back(uint32_t first, uint32_t count) {
  for (uint32_t sheet = first / kLabelsOfSheet; sheet * kLabelsOfSheet < first + count; ++sheet) {
    if (!is_hole_[sheet]) continue;
    if (!pool_.medium_.back(bytes_of_sheet(sheet))) return false;
    is_hole_[sheet] = false;
  }
  for (; count > 0 && seen_intact(first); --count) ++first;
  return count == 0 ||
         pool_.medium_.back(std::as_writable_bytes(std::span(data_.pages).subspan(first, count)));
}

void Body::write(uint32_t offset, Version version, const SealedPage& page) {
  const std::lock_guard lock(lock_of(offset));
  layout::PageLabel& label = label_at(offset);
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
  marks_[offset] = mark_of(written);
  digest_is_stale_.store(true, std::memory_order_release);
  mark_intact(offset);
}

// Damage to a page's contents is as easily found in the new body, so they are copied without a lock.
bool Body::fill_from(Body& original) {
  constexpr uint32_t kPagesAtOnce = 64;
  bool polite = true;
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
    const std::lock_guard lock(original.lock_of(offset));
    const Version version = original.version_locked(offset);
    const layout::PageLabel& old = original.label_at(offset);
    label_at(offset) = {version, old.seal, old.placed_checksum - original.salt_at(offset) + salt_at(offset)};
    marks_[offset] = mark_of(label_at(offset));
  }
  for (uint32_t first = 0; first < kExtentPages;) {
    const uint32_t most = std::min(first + kPagesAtOnce, kExtentPages);
    uint32_t end = first;
    while (end < most && label_at(end).version != 0) ++end;
    if (!back(first, end - first)) return false;
    std::copy_n(&original.data_.pages[first], end - first, &data_.pages[first]);
    if (polite && end - first == kPagesAtOnce) polite = pool_.medium_.offer_core();
    first = std::max(end, first + 1);
  }
  std::ranges::transform(original.seen_intact_, seen_intact_.begin(),
                         [](const auto& word) { return word.load(); });
  return true;
}

BodyPool::BodyPool(Medium& medium, const layout::Header& header, uint64_t first_generation)
    : medium_(medium),
      view_(medium),
      header_(header),
      generation_(first_generation),
      last_tenancies_(view_.slots()) {
  Dice dice(first_generation);  // No record says what they were.
  std::ranges::generate(last_tenancies_, [&] { return dice.next(); });
}

std::vector<std::shared_ptr<Body>> BodyPool::load(std::span<const layout::CopyRecord* const> users) {
  std::vector<bool> kept(users.begin(), users.end());
  for (uint32_t slot = 0; slot < view_.slots(); ++slot) {
    if (kept[slot] || !medium_.has_memory(layout::bytes_of(view_.body(slot)).first(kPageBytes))) continue;
    kept[slot] = true;
    returned_.push_back(slot);
  }

  std::vector<std::shared_ptr<Body>> bodies(view_.slots());
  uint32_t run = 0;  // Bare slots that end at this one, within its group.
  for (uint32_t slot = 0; slot < view_.slots(); ++slot) {
    if (const layout::CopyRecord* user = users[slot]) {
      bodies[slot] = std::make_shared<Body>(*this, slot, user->owner, user->tenancy(), /*empty=*/false);
      doubted_.push_back(bodies[slot]);  // The file may be an earlier release's, or a sparse copy.
    }
    if (kept[slot]) continue;
    bare_.push_back(slot);
    ++run;
    if ((slot + 1) % layout::kGroupSlots == 0 || kept[slot + 1]) {
      medium_.release(std::as_writable_bytes(std::span(&view_.body(slot + 1 - run), run)));
      run = 0;
    }
  }
  std::ranges::reverse(bare_);
  held_ = view_.slots() - bare_.size();
  return bodies;
}

std::shared_ptr<Body> BodyPool::allocate(const CallerId& owner) {
  auto slot = take(empty_);
  if (!slot) {
    Lock lock(memory_mutex_);
    while (!(slot = take(empty_))) {
      if (!recycle(lock) && !grow(lock)) return nullptr;
    }
  }
  // Two on, since a label may be one behind.
  const layout::Tenancy tenancy = header_.format_version == 1 ? 0 : last_tenancies_[*slot] + 2;
  auto body = std::make_shared<Body>(*this, *slot, owner, tenancy, /*empty=*/true);
  return medium_.back(layout::bytes_of(view_.body(*slot).labels)) ? body : nullptr;
}

BodyPool::Provision BodyPool::provide(uint32_t bodies) {
  constexpr uint32_t kAtOnce = 4;  // Each takes up to 3 ms.
  Lock lock(memory_mutex_);
  asked_since_review_ = std::max(asked_since_review_, bodies);
  wanted_ = std::max(wanted_, bodies);
  if (full_ || bodies <= held_ + kAtOnce) {
    for (const uint32_t goal = std::min(bodies, held_ + kAtOnce); held_ < goal && grow(lock);) continue;
  }
  return {.bodies = held_, .full = full_ && held_ < bodies};
}

void BodyPool::review(uint32_t bodies) {
  Lock lock(memory_mutex_);
  wanted_ = std::max(bodies, std::exchange(asked_since_review_, 0));
  if (full_ && !settle_doubt(lock) && held_ < wanted_) grow(lock);
}

bool BodyPool::tend() {
  Lock lock(memory_mutex_);
  if ((held_ > std::max(wanted_, stock_) && shrink(lock)) || recycle(lock)) return true;
  return !full_ && ((held_ < wanted_ && grow(lock)) || settle_doubt(lock));
}

bool BodyPool::falls_short_of(uint32_t bodies) {
  const Lock lock(memory_mutex_);
  return full_ && (held_ < bodies || !doubted_.empty());
}

void BodyPool::doubt(const std::shared_ptr<Body>& body) {
  const Lock lock(memory_mutex_);
  if (doubted_.empty()) doubted_.push_back(body);
}

bool BodyPool::stock_up(uint32_t bodies) {
  Lock lock(memory_mutex_);
  stock_ = bodies;
  return held_ < stock_ && !full_ && grow(lock);
}

uint32_t BodyPool::bodies_with_memory() {
  const Lock lock(memory_mutex_);
  return held_;
}

bool BodyPool::set_aside(uint32_t slot, Lock& lock) {
  lock.unlock();
  const bool done = medium_.set_aside(layout::bytes_of(view_.body(slot)));
  lock.lock();
  full_ = !done;
  return done;
}

bool BodyPool::grow(Lock& lock) {
  if (bare_.empty()) return false;
  const uint32_t slot = bare_.back();
  bare_.pop_back();
  if (!set_aside(slot, lock)) {
    medium_.release(layout::bytes_of(view_.body(slot)));  // It may have got a part.
    bare_.push_back(slot);
    return false;
  }
  ++held_;
  put(empty_, slot);
  return true;
}

bool BodyPool::shrink(Lock& lock) {
  auto slot = take(returned_);
  if (!slot) slot = take(empty_);
  if (slot) release(*slot, lock);
  return slot.has_value();
}

// The lock is kept, so that a writer never finds the last body on its way from one list to the other.
bool BodyPool::recycle(Lock& lock) {
  const auto slot = take(returned_);
  if (!slot) return false;
  layout::Body& body = view_.body(*slot);
  if (medium_.set_aside(layout::bytes_of(body)) && medium_.back(layout::bytes_of(body.labels))) {
    body.labels = {};
    put(empty_, *slot);
  } else {
    release(*slot, lock);
  }
  return true;
}

bool BodyPool::settle_doubt(Lock& lock) {
  if (doubted_.empty()) return false;
  const auto body = doubted_.front().lock();
  if (body && !set_aside(body->slot(), lock)) return false;
  if (!doubted_.empty() && doubted_.front().lock() == body) doubted_.pop_front();
  return true;
}

void BodyPool::release(uint32_t slot, Lock& lock) {
  --held_;
  lock.unlock();
  medium_.release(layout::bytes_of(view_.body(slot)));
  lock.lock();
  bare_.push_back(slot);
}

std::optional<uint32_t> BodyPool::take(std::deque<uint32_t>& slots) {
  const std::lock_guard lock(slots_mutex_);
  if (slots.empty()) return std::nullopt;
  const uint32_t slot = slots.front();
  slots.pop_front();
  return slot;
}

void BodyPool::put(std::deque<uint32_t>& slots, uint32_t slot) {
  const std::lock_guard lock(slots_mutex_);
  slots.push_back(slot);
}

}  // namespace farfence::donor
