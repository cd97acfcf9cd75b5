// A body holds the pages of one copy, or of several clones that have not been written since they parted.
// Everything here is safe for any thread, and no lock is held for longer than one page, or the labels, take.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <vector>

#include "base/mapping.h"
#include "donor/store/free_slots.h"
#include "donor/store/layout.h"
#include "donor/store/loss_log.h"

namespace farfence::donor {

class BodyPool;

// Goes back to its pool when destroyed.
class Body {
 public:
  Body(BodyPool& pool, const CallerId& owner, uint64_t ticket, const layout::Tenancy& tenancy);
  Body(const Body&) = delete;
  Body& operator=(const Body&) = delete;
  ~Body();

  [[nodiscard]] uint32_t slot() const { return slot_; }
  [[nodiscard]] const CallerId& owner() const { return owner_; }
  [[nodiscard]] uint64_t ticket() const { return ticket_; }
  // Not while one begins.
  [[nodiscard]] layout::Tenancy tenancy() const { return {slot_, 0, salt_, former_salt_}; }

  // Reads every page, and forgets the damaged ones.
  void verify();
  // Each returns the version of the intact page at `offset`, or zero, and forgets a damaged page.
  wire::Version read(uint32_t offset, wire::SealedPage& page);
  // Skips the checksum of a page that this process has already seen intact under the same label.
  wire::Version version(uint32_t offset);

  // See PagesInPlace.
  struct InPlace {
    uint32_t offset = 0;
    wire::Version version = 0;
    Bytes ciphertext;
    struct {
      decltype(wire::SealedPage::seal) seal;
      uint64_t checksum;
    } ending{};
  };
  // Only a page that this process has seen intact under the same label. Neither takes a lock.
  [[nodiscard]] std::optional<InPlace> find_in_place(uint32_t offset) const;
  [[nodiscard]] bool still_has(const InPlace& page) const;

  // Unchecked.
  [[nodiscard]] wire::Version labelled_version(uint32_t offset) const {
    return std::atomic_ref(data_.labels[offset].version).load();
  }
  // As damaged, if it still has that version.
  void forget(uint32_t offset, wire::Version version);
  // Those whose labels somebody else has changed. No later process could tell.
  void forget_replaced_pages();

  // Equal for bodies whose labels have the same versions, and zero if those are all zero.
  uint64_t digest();

  // Keeps an intact page of that version or a later one instead.
  void write(uint32_t offset, wire::Version version, const wire::SealedPage& page);
  // For a body that nobody else has yet, while nobody writes the original.
  void fill_from(Body& original);

  // A body that has been shared is not written until it has a new tenancy. That takes three steps, without
  // writers: `check_labels`, `begin_tenancy` together with a record that names it, and `relabel`. A kill
  // therefore leaves no label more than one behind.
  void note_shared() { was_shared_ = true; }
  [[nodiscard]] bool was_shared() const { return was_shared_; }
  void check_labels();
  void begin_tenancy(uint64_t salt);
  void relabel();

  // The store's: held shared while writing pages, and exclusively while the body gains a clone or a tenancy.
  std::shared_mutex writers;
  std::mutex parting;   // Held while it is copied for one of its clones.
  uint32_t copies = 0;  // One more meanwhile, so that it stays shared, and so unwritten.
  uint32_t read_only_copies = 0;

 private:
  friend class BodyPool;

  // A hash of a page's label as this process last left it. It shows up a page that is sound in itself, but
  // was put there by somebody else, such as one from a backup.
  using Mark = uint16_t;
  static constexpr Mark kUnseen = 0;
  static constexpr Mark kAbsent = 1;
  static Mark mark_of(const layout::PageLabel& label);

  // What this process knows of the pages. All zeros at its start, which thus need not touch them.
  struct Known {
    std::array<Mark, kExtentPages> marks;  // Each under its page's lock.
    std::array<std::atomic<uint64_t>, kExtentPages / 64> intact;
  };

  void clear();
  [[nodiscard]] uint64_t salt_at(uint32_t offset) const;
  [[nodiscard]] std::mutex& lock_of(uint32_t offset) const;
  [[nodiscard]] bool seen_intact(uint32_t offset) const;
  void mark_intact(uint32_t offset);
  wire::Version read_locked(uint32_t offset, wire::SealedPage& page);
  wire::Version version_locked(uint32_t offset);

  BodyPool& pool_;
  layout::Body& data_;
  Known& known_;
  const CallerId owner_;
  const uint64_t ticket_;  // Of its first copy. Any other is a clone of that.
  const uint32_t slot_;
  std::atomic<uint64_t> salt_;
  std::atomic<uint64_t> former_salt_;
  std::atomic<uint32_t> relabelled_ = kExtentPages;  // The other pages still go by the former salt.
  std::atomic<bool> was_shared_ = false;
  std::atomic<bool> digest_is_stale_ = true;
  uint64_t digest_ = 0;  // Under the first page's lock.
};

// Hands out empty bodies.
class BodyPool {
 public:
  BodyPool(Medium& medium, uint64_t first_generation);

  // Called once, with a record that names each slot, or null. Returns the bodies in use, by slot.
  std::vector<std::shared_ptr<Body>> load(std::span<const layout::CopyRecord* const> users);

  // In a slot before `end`. There is a body for all granted room, but another thread may for a moment hold
  // one that no copy has. So this may give null.
  std::shared_ptr<Body> allocate(const CallerId& owner, uint64_t ticket, uint32_t end = UINT32_MAX);
  uint64_t draw_salt();

  void grow_to(uint32_t slots);
  // As far towards that as the bodies in use allow. Returns how many slots are left.
  uint32_t shrink_towards(uint32_t slots);

  [[nodiscard]] uint64_t damaged_pages() const { return damaged_pages_; }

  // Any page may be damaged. So hosts audit every copy, and no page passes for having been intact before.
  void doubt_everything();
  // Does that if the medium has found holes since the last call.
  void heed_holes();

  LossLog losses;

 private:
  friend class Body;

  Medium& medium_;
  layout::View view_;
  Mapping known_;  // By slot.
  std::atomic<uint64_t> damaged_pages_ = 0;
  std::array<std::mutex, 509> page_locks_;  // A prime, so that no stride of pages shares one.

  std::mutex heeding_;
  std::atomic<uint64_t> holes_heeded_ = medium_.holes_found();

  std::mutex slots_mutex_;  // Taken last.
  FreeSlots free_;
  Dice salts_;
};

}  // namespace farfence::donor
