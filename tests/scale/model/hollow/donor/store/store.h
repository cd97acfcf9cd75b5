// Stands in for src/donor/store/store.h, so that the rest of the donor runs unchanged on terabytes.
// It knows which copies exist and which of their pages are present, but no contents and no versions.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bitset>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "donor/store/layout.h"
#include "donor/store/owner.h"

namespace farfence::donor {

using PageSet = std::bitset<kExtentPages>;

struct CopyKey {
  CallerId owner{};
  wire::CopyId copy = 0;

  auto operator<=>(const CopyKey&) const = default;
};

// In the model, a caller's id is its node's number.
inline CallerId caller_id(uint32_t node) {
  return {static_cast<uint8_t>(node >> 8), static_cast<uint8_t>(node)};
}
inline uint32_t node_of(const CallerId& id) { return id[0] << 8 | id[1]; }

// There are no pages to send from.
struct PagesInPlace {
  [[nodiscard]] std::span<const Bytes> parts() const { return {}; }
  void shorten(std::span<wire::PageItem> /*items*/) {}
  [[nodiscard]] bool changed() const { return false; }
};

class Store {
 public:
  Store(uint64_t identity, uint32_t capacity_extents) : identity_(identity), capacity_(capacity_extents) {}

  // Until this is called, copies are born full: as if their programs had written them long ago.
  void grant_empty_copies() { born_full_ = false; }
  [[nodiscard]] bool holds_in_full(const CopyKey& key) const {
    return exists(key) && filling(key) == nullptr;
  }

  void restart() { ++restarts_; }
  void set_draining(bool draining) { draining_ = draining; }
  [[nodiscard]] bool draining() const { return draining_; }
  [[nodiscard]] uint64_t identity() const { return identity_; }
  [[nodiscard]] uint64_t generation(const CallerId& /*owner*/) const { return identity_ + (restarts_ << 40); }
  static wire::Losses losses(const CallerId& /*owner*/) { return {}; }
  [[nodiscard]] uint32_t capacity_extents() const { return capacity_; }
  [[nodiscard]] static uint32_t coming_extents() { return 0; }
  [[nodiscard]] uint32_t size_extents() const { return capacity_; }
  [[nodiscard]] uint32_t committed_extents() const { return committed_; }
  [[nodiscard]] uint32_t count_copies(const CallerId& owner) const {
    return joined(owner, 0) ? owners_[node_of(owner)].copies : 0;
  }

  using Revision = tl::expected<OwnerState, wire::Status>;
  wire::Status revise_owner(const CallerId& owner, const auto& /*decide*/) {
    owners_.resize(std::max<size_t>(owners_.size(), node_of(owner) + 1));
    return wire::Status::ok;
  }
  [[nodiscard]] bool joined(const CallerId& owner, uint64_t /*incarnation*/) const {
    return node_of(owner) < owners_.size();
  }

  void grant(const CallerId& owner, const wire::Grant& grant, std::span<wire::GrantItem> items) {
    const uint64_t allowed = uint64_t{capacity_} * grant.ceiling_millionths / wire::kFullCeiling;
    for (wire::GrantItem& item : items) {
      const CopyKey key{owner, item.copy};
      if (exists(key)) continue;
      if (committed_ >= allowed) {
        item.status = wire::Status::no_room;
        continue;
      }
      set_exists(key, true);
      ++grants;
      if (!born_full_) filling_[packed(key)] = {};
    }
  }

  void free(const CopyKey& key) {
    if (exists(key)) set_exists(key, false);
    filling_.erase(packed(key));
  }

  // Without tickets, so hosts take every stray for rubbish.
  [[nodiscard]] std::vector<wire::Holding> holdings_after(const CopyKey& key) const {
    const std::vector<bool>& held = owners_[node_of(key.owner)].held;
    std::vector<wire::Holding> holdings;
    for (wire::CopyId id = key.copy + 1; id < held.size() && holdings.size() < wire::kMaxTicketsPerMessage;
         ++id) {
      if (held[id]) holdings.push_back({.copy = id});
    }
    return holdings;
  }

  bool read_in_place(const CallerId& /*owner*/, std::span<wire::PageItem> /*items*/,
                     PagesInPlace& /*pages*/) const {
    return false;
  }
  void read(const CallerId& owner, uint64_t /*ticket*/, wire::PageItem& item,
            wire::SealedPage& /*page*/) const {
    const CopyKey key{owner, item.copy};
    const PageSet* present = filling(key);
    if (present != nullptr && !present->test(item.offset)) item.status = wire::Status::no_such_page;
    if (!exists(key)) item.status = wire::Status::no_such_copy;
  }

  // All items of one message are for one copy.
  void write(const CallerId& owner, std::span<wire::PageItem> items,
             std::span<const wire::SealedPage> /*pages*/) {
    if (items.empty()) return;
    const CopyKey key{owner, items[0].copy};
    if (!exists(key)) {
      for (wire::PageItem& item : items) item.status = wire::Status::no_such_copy;
    } else if (const auto found = filling_.find(packed(key)); found != filling_.end()) {
      for (const wire::PageItem& item : items) found->second.set(item.offset);
      if (found->second.all()) filling_.erase(found);
    }
  }

  [[nodiscard]] std::optional<PageSet> lacking(const CopyKey& key,
                                               std::span<const wire::Version, kExtentPages> /*wanted*/,
                                               wire::Depth /*depth*/ = {}) const {
    if (!exists(key)) return std::nullopt;
    const PageSet* present = filling(key);
    return present == nullptr ? PageSet() : ~*present;
  }

  [[nodiscard]] wire::AuditResult audit(const CallerId& owner, const wire::Audit& /*audit*/,
                                        const wire::AuditItem& item) const {
    if (!holds_in_full({owner, item.copy})) return {};
    return {.copy = item.copy, .later = item.wanted};
  }

  // No upkeep and no absent host are modelled.
  static bool make_writable(const CopyKey& /*key*/) { return true; }
  static bool forget_foreign_pages(const CallerId& /*owner*/, const wire::Sync& /*sync*/) { return true; }
  static void add_rescue(const wire::Absentee& /*host*/, uint64_t /*ticket*/, wire::CopyId /*clone_of*/ = 0) {
  }
  static bool is_read_only(const CopyKey& /*key*/) { return false; }
  static void note_rescues_listed(const CallerId& /*owner*/) {}
  static bool free_unlisted_rescue(const CopyKey& /*key*/) { return false; }
  static uint64_t rescues_entered(const CallerId& /*owner*/) { return 0; }
  static std::vector<wire::Holding> holdings_with(const CallerId& /*owner*/,
                                                  std::span<const uint64_t> /*tickets*/) {
    return {};
  }
  static std::array<wire::Version, kExtentPages> versions(const CopyKey& /*key*/) { return {}; }
  static std::vector<OwnerSummary> owners() { return {}; }
  static void forget(const CallerId& /*owner*/) {}
  static void scrub_next() {}

  uint64_t grants = 0;

 private:
  struct Owner {
    std::vector<bool> held;  // By CopyId.
    uint32_t copies = 0;
  };

  static uint64_t packed(const CopyKey& key) { return key.copy << 16 | node_of(key.owner); }

  [[nodiscard]] bool exists(const CopyKey& key) const {
    const std::vector<bool>& held = owners_[node_of(key.owner)].held;
    return key.copy < held.size() && held[key.copy];
  }
  void set_exists(const CopyKey& key, bool exists) {
    Owner& owner = owners_[node_of(key.owner)];
    if (key.copy >= owner.held.size()) owner.held.resize(key.copy + 1);
    owner.held[key.copy] = exists;
    owner.copies += exists ? 1 : -1;
    committed_ += exists ? 1 : -1;
  }
  [[nodiscard]] const PageSet* filling(const CopyKey& key) const {
    const auto found = filling_.find(packed(key));
    return found == filling_.end() ? nullptr : &found->second;
  }

  uint64_t identity_;
  uint64_t restarts_ = 0;
  uint32_t capacity_;
  uint32_t committed_ = 0;
  bool born_full_ = true;
  bool draining_ = false;
  std::vector<Owner> owners_;                       // By node.
  absl::flat_hash_map<uint64_t, PageSet> filling_;  // The pages present, of copies that lack some.
};

}  // namespace farfence::donor
