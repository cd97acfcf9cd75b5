// A store takes memory until it has its size. It gives some back only when its size is lowered.
#include <deque>
#include <ranges>

#include "base/units.h"
#include "donor/store/store.h"

namespace farfence::donor {

Result<> Store::resize(uint32_t extents) {
  const uint32_t most = layout::View(medium_).most_slots();
  if (extents == 0 || extents > most)
    return fail("its size can be from {} to {}", format_size(kExtentBytes), format_size(most * kExtentBytes));
  const std::lock_guard lock(granting_);
  write_in_headers(&layout::Header::resized, uint64_t{configured_size_} << 32 | extents);
  size_ = extents;
  out_of_memory_ = false;
  return {};
}

bool Store::tend_memory() { return slots_ < size_ ? grow() : slots_ > size_ && shrink(); }

bool Store::grow() {
  const size_t step = std::max<size_t>(medium_.next_step() / sizeof(layout::Body), 1);
  const uint32_t slots = std::min<size_t>(slots_ + step, std::max<uint32_t>(size_, slots_));
  out_of_memory_ = !medium_.grow_to(layout::bytes_for(slots));
  if (out_of_memory_) return false;
  const std::lock_guard no_grants(granting_);
  const std::lock_guard lock(catalog_mutex_);
  catalog_.set_slots(slots);
  pool_.grow_to(slots);
  slots_ = slots;
  return true;
}

// Once hosts have moved enough copies off, the rest move from the end to the free slots before it.
bool Store::shrink() {
  constexpr uint32_t kSlotsAtOnce = 256;
  const uint32_t end = size_;
  if (committed_extents() > end) return false;
  if (!to_move_.empty()) {
    const CopyKey key = to_move_.back();
    to_move_.pop_back();
    move_body_down(key, end);
    const std::lock_guard lock(catalog_mutex_);
    if (const auto* copy = catalog_.find(key); copy != nullptr && copy->slot >= end * layout::kSlotRecords)
      catalog_.move_record_down(key);
    if (!to_move_.empty()) return true;
  }

  uint32_t left = 0;
  bool shrunk = false;
  {
    const std::lock_guard no_grants(granting_);
    const std::lock_guard lock(catalog_mutex_);
    const uint32_t least = std::clamp<uint32_t>(std::max<uint32_t>(size_, catalog_.room_taken()),
                                                slots_ - std::min<uint32_t>(slots_, kSlotsAtOnce), slots_);
    left = pool_.shrink_towards(catalog_.slots_for_records(least));
    catalog_.set_slots(left);
    shrunk = slots_.exchange(left) != left;
  }
  if (shrunk) {
    medium_.shrink_to(layout::bytes_for(left));
    return true;
  }

  to_move_ = copies_beyond(end);
  return false;
}

// In the order of their bodies. Grants and first writes wait for the catalog, so it is locked for one copy at
// a time.
std::vector<CopyKey> Store::copies_beyond(uint32_t end) const {
  std::deque<std::pair<uint32_t, CopyKey>> found;
  for (CopyKey key;;) {
    const std::shared_lock lock(catalog_mutex_);
    const std::optional<CopyKey> next = catalog_.next_after(key);
    if (!next || *next <= key) break;
    key = *next;
    const Catalog::Copy& copy = *catalog_.find(key);
    const uint32_t body = copy.body ? copy.body->slot() : 0;
    if (copy.slot >= end * layout::kSlotRecords || body >= end) found.emplace_back(body, key);
  }
  std::ranges::sort(found);
  const auto keys = found | std::views::values;
  return {keys.begin(), keys.end()};
}

// Clones part as they move, unless they are read-only.
void Store::move_body_down(const CopyKey& key, uint32_t end) {
  const std::shared_ptr<Body> old_body = binding_of(key).body;
  if (!old_body || old_body->slot() < end) return;
  const std::scoped_lock left_alone(old_body->writers, old_body->parting);
  const auto body = pool_.allocate(key.owner, old_body->ticket(), end);
  if (!body) return;
  {
    const std::lock_guard lock(catalog_mutex_);
    ++old_body->copies;
  }
  copy_body(*old_body, *body);
  const std::lock_guard lock(catalog_mutex_);
  --old_body->copies;
  const auto* copy = catalog_.find(key);
  if (copy == nullptr || copy->body != old_body) return;
  if (!copy->read_only) return catalog_.set_body(key, body);
  std::vector<CopyKey> clones{key};
  for (const CopyKey& next : to_move_ | std::views::reverse) {
    const auto* clone = catalog_.find(next);
    if (clone == nullptr || clone->body != old_body) break;
    if (clone->read_only) clones.push_back(next);
  }
  if (clones.size() != old_body->read_only_copies) return;  // The next listing has them all.
  for (const CopyKey& clone : clones) catalog_.set_body(clone, body, /*read_only=*/true);
}

}  // namespace farfence::donor
