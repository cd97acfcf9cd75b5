// A body holds the pages of one copy, or of several clones that have not been written since they parted.
// Everything here is safe for any thread, and no lock is held for longer than one page, or the labels, take.
#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <vector>

#include "donor/store/layout.h"

namespace farfence::donor {

class BodyPool;

// Goes back to its pool when destroyed.
class Body {
 public:
  Body(BodyPool& pool, uint32_t slot, const CallerId& owner, layout::Tenancy tenancy, bool empty);
  Body(const Body&) = delete;
  Body& operator=(const Body&) = delete;
  ~Body();

  [[nodiscard]] uint32_t slot() const { return slot_; }
  [[nodiscard]] layout::Tenancy tenancy() const { return tenancy_at(0); }

  // Each returns the version of the intact page at `offset`, or zero, and forgets a damaged page.
  wire::Version read(uint32_t offset, wire::SealedPage& page);
  wire::Version verify(uint32_t offset);
  // Skips the checksum of a page that this process has already seen intact under the same label.
  wire::Version version(uint32_t offset);

  // Unchecked.
  [[nodiscard]] wire::Version labelled_version(uint32_t offset) const {
    return std::atomic_ref(label_at(offset).version).load();
  }
  // As damaged, if it still has that version.
  void forget(uint32_t offset, wire::Version version);
  // Those whose labels somebody else has changed. No later process could tell.
  void forget_replaced_pages();

  // Equal for bodies whose labels have the same versions, and zero if those are all zero.
  uint64_t digest();

  // Must succeed before those pages are written.
  [[nodiscard]] bool back(uint32_t first, uint32_t count);
  // Keeps an intact page of that version or a later one instead.
  void write(uint32_t offset, wire::Version version, const wire::SealedPage& page);
  // For a body that nobody else has yet, while nobody writes the original.
  [[nodiscard]] bool fill_from(Body& original);

  // A body that has been shared is not written until it has a new tenancy. That takes three steps, without
  // writers: `check_labels`, a record that names the next tenancy, and `begin_tenancy`. A kill therefore
  // leaves no label more than one behind.
  void note_shared() { was_shared_ = salt_ != 0; }  // Format 1 has no tenancies.
  [[nodiscard]] bool was_shared() const { return was_shared_; }
  void check_labels();
  void begin_tenancy();

  // The store's: held shared while writing pages, and exclusively while the body gains a clone or a tenancy.
  std::shared_mutex writers;
  std::mutex parting;   // Held while it is copied for one of its clones.
  uint32_t copies = 0;  // One more meanwhile, so that it stays shared, and so unwritten.

 private:
  // A hash of a page's label as this process last left it. It shows up a page that is sound in itself, but
  // was put there by somebody else, such as one from a backup.
  using Mark = uint16_t;
  static constexpr Mark kUnseen = 0;
  static constexpr Mark kAbsent = 1;
  static Mark mark_of(const layout::PageLabel& label);

  // A sheet is a page of labels. In a sparse copy of a store, one with no page's label is a hole, which on a
  // full tmpfs cannot even be read.
  static constexpr uint32_t kLabelsOfSheet = kPageBytes / sizeof(layout::PageLabel);
  [[nodiscard]] std::span<std::byte> bytes_of_sheet(uint32_t sheet) const;
  [[nodiscard]] layout::PageLabel& label_at(uint32_t offset) const;

  [[nodiscard]] layout::Tenancy tenancy_at(uint32_t offset) const;
  [[nodiscard]] uint64_t salt_at(uint32_t offset, int tenancies_ago = 0) const;
  [[nodiscard]] std::mutex& lock_of(uint32_t offset) const;
  [[nodiscard]] bool seen_intact(uint32_t offset) const;
  void mark_intact(uint32_t offset);
  wire::Version read_locked(uint32_t offset, wire::SealedPage& page);
  wire::Version version_locked(uint32_t offset);

  BodyPool& pool_;
  layout::Body& data_;
  uint32_t slot_;
  uint64_t salt_;
  std::atomic<uint32_t>
      relabelled_;  // kExtentPages for each tenancy, and one for each label that has the next.
  std::atomic<bool> was_shared_ = false;
  std::array<Mark, kExtentPages> marks_;  // Each under its page's lock.
  std::array<std::atomic<uint64_t>, kExtentPages / 64> seen_intact_{};
  std::array<std::atomic<bool>, kExtentPages / kLabelsOfSheet> is_hole_{};
  bool may_be_cut_ = false;  // Labels may then name pages that are holes.
  std::atomic<bool> digest_is_stale_ = true;
  uint64_t digest_ = 0;  // Under the first page's lock.
};

// Hands out empty bodies, and keeps memory set aside for as many as are wanted, in use or not.
// Returning one is quick. It is emptied later, or its memory given up, by `tend`.
class BodyPool {
 public:
  BodyPool(Medium& medium, const layout::Header& header, uint64_t first_generation);

  // Called once, with a record that names each slot, or null. Returns the bodies in use, by slot. The rest
  // keep memory that was set aside.
  std::vector<std::shared_ptr<Body>> load(std::span<const layout::CopyRecord* const> users);

  // Null if the medium is full.
  std::shared_ptr<Body> allocate(const CallerId& owner);

  struct Provision {
    uint32_t bodies = 0;  // That have memory.
    bool full = false;    // No more can be had.
  };
  // Wants at least so many, until the second review from now. If many are missing, `tend` has to get them.
  Provision provide(uint32_t bodies);
  // Wants no more than these, and what was lately asked for.
  void review(uint32_t bodies);
  // One step towards what is wanted. False if there was nothing to do.
  bool tend();
  // Keeps memory for so many, wanted or not, and takes one step towards that.
  bool stock_up(uint32_t bodies);
  [[nodiscard]] uint32_t bodies_with_memory();
  // Whether one of so many bodies lacks memory that it cannot get.
  [[nodiscard]] bool falls_short_of(uint32_t bodies);
  // Its memory may not all be there.
  void doubt(const std::shared_ptr<Body>& body);

  [[nodiscard]] uint64_t generation() const { return generation_; }
  [[nodiscard]] uint64_t damaged_pages() const { return damaged_pages_; }
  // Call it once the pages are gone, so that whoever sees the new generation also sees the loss.
  void note_loss() { ++generation_; }

 private:
  friend class Body;

  std::optional<uint32_t> take(std::deque<uint32_t>& slots);
  void put(std::deque<uint32_t>& slots, uint32_t slot);
  // These need memory_mutex_, and most let go of it while the medium works.
  using Lock = std::unique_lock<std::mutex>;
  bool set_aside(uint32_t slot, Lock& lock);
  bool grow(Lock& lock);
  bool shrink(Lock& lock);
  bool recycle(Lock& lock);
  bool settle_doubt(Lock& lock);
  void release(uint32_t slot, Lock& lock);

  Medium& medium_;
  layout::View view_;
  const layout::Header header_;
  std::atomic<uint64_t> generation_;
  std::atomic<uint64_t> damaged_pages_ = 0;
  std::vector<layout::Tenancy> last_tenancies_;  // Of the slots that are not in use.
  std::array<std::mutex, 509> page_locks_;       // A prime, so that no stride of pages shares one.

  std::mutex memory_mutex_;
  std::vector<uint32_t> bare_;  // Slots without memory.
  std::deque<std::weak_ptr<Body>> doubted_;
  uint32_t held_ = 0;  // Slots with it.
  uint32_t wanted_ = 0;
  uint32_t stock_ = 0;
  uint32_t asked_since_review_ = 0;
  bool full_ = false;  // At the last try.

  std::mutex slots_mutex_;  // Taken last.
  std::deque<uint32_t> empty_;
  std::deque<uint32_t> returned_;
};

}  // namespace farfence::donor
