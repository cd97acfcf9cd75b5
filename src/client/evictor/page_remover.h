#pragma once

#include <sys/uio.h>

#include <span>

#include "client/evictor/block_tests.h"
#include "client/evictor/core_offers.h"
#include "client/evictor/leaving_pages.h"
#include "client/evictor/page_marks.h"
#include "client/evictor/pauses.h"
#include "client/evictor/userfaults.h"
#include "client/os/move_pages.h"

namespace farfence::client {

// Carries out the daemon's orders (see channel/channel.h). It has no policy, and waits for no page.
// Used only by the evictor thread, whose descriptors it opens, except that assistants carry out orders too.
class PageRemover {
 public:
  // The number of the thread that puts wanted pages back: see channel/wanted.h.
  static constexpr uint32_t kReturner = channel::kEvictors - 1;

  using Orders = std::span<channel::Order* const>;

  MaybeFailure open(uintptr_t arena_address, Userfaults& userfaults, uint32_t own_filters);
  // Once the userfaultfd has been enabled. If that one reports removals, the staging area needs a new one.
  [[nodiscard]] MaybeFailure register_staging(std::optional<int> new_userfaultfd = {});
  // After open, if the thread has failed.
  void close();

  // Before an assistant with this number starts. The evictor's own is zero.
  [[nodiscard]] bool prepare_for(uint32_t evictor);
  // Fills in the outcomes and the outbox, and leaves `done` to the caller. Several orders share a test for
  // holders. They must have only moves, and no more pages together than one may have.
  void carry_out(channel::Channel& channel, Orders orders, uint32_t evictor);
  void return_wanted(channel::Channel& channel) { leaving_.return_wanted(channel); }

  Pauses& pauses() { return pauses_; }
  // Whether a dirty page can leave that the program has made inaccessible.
  [[nodiscard]] bool reads_closed_pages() const { return reads_closed_pages_; }
  // If so. It stops at a page that is not mapped, and returns the bytes read or a negative errno.
  [[nodiscard]] long read_closed(void* to, uintptr_t from, size_t bytes) const {
    return sys(SYS_pread64, own_memory_, to, bytes, from);
  }
  [[nodiscard]] long own_pidfd() const { return own_pidfd_; }
  [[nodiscard]] uintptr_t staged_at(size_t index) const { return staging_ + (index * kPageBytes); }
  // The page after a part of the staging area is never opened.
  [[nodiscard]] uintptr_t closed_page() const { return staged_at(channel::kOrderPages); }
  [[nodiscard]] static size_t block_of(uint32_t evictor) {
    return ((evictor + 1) * kPlacesEach) - channel::kBlockPages;
  }

  // These two are for the process's other threads too. The kernel moves only writable pages, so dirty ones
  // that are not writable need one of two marks.

  // Pages that the daemon may fill with zeros while the program cannot yet reach them. They are dropped. Such
  // a page lies beyond the end of its heap, and is inaccessible except in the call that moves that end past
  // it.
  PageMarks& unreachable_zeros() { return unreachable_zeros_; }
  // Pages that are neither writable nor locked. They are copied and dropped, which is slow.
  PageMarks& read_only_pages() { return read_only_pages_; }
  // Orders that begin from now on leave these pages alone, as they do foreign ones.
  static void spare(PageRange pages);

 private:
  using Pages = std::span<channel::OrderedPage>;

  struct Staged {
    Page page;
    channel::OrderedPage* ordered;
  };

  // An order's drop steps, and where each one's outcomes go.
  struct Drops {
    size_t count = 0;
    std::array<iovec, channel::kOrderSteps + 1> ranges;
    std::array<channel::OrderedPage*, channel::kOrderSteps> outcomes;

    void set(size_t i, uintptr_t address, Pages pages) {
      ranges[i] = {reinterpret_cast<void*>(address), bytes_of(pages.size())};
      outcomes[i] = pages.data();
    }
    [[nodiscard]] uintptr_t address_of(size_t i) const {
      return reinterpret_cast<uintptr_t>(ranges[i].iov_base);
    }
    [[nodiscard]] Pages pages_of(size_t i) const { return {outcomes[i], ranges[i].iov_len / kPageBytes}; }
  };

  // Each evictor has a part of the staging area, then a gap that keeps that a mapping of its own, and then
  // a block that can become a huge page.
  static constexpr size_t kPlacesEach = channel::kOrderPages + (2 * channel::kBlockPages);
  static constexpr size_t kPlaces = channel::kEvictors * kPlacesEach;

  [[nodiscard]] uintptr_t address_of(Page page) const { return arena_ + bytes_of(page); }
  [[nodiscard]] size_t first_place_for(const channel::Channel& channel, Orders orders, uint32_t evictor);
  void offer_core(const channel::Channel& channel, uint32_t evictor);
  size_t take_steps(channel::Channel& channel, Orders orders, uint32_t evictor, size_t first, Drops& drops);
  void list_drop(channel::Removals& removals, PageRange pages, Pages ordered, uint32_t evictor, Drops& drops);
  [[nodiscard]] static bool is_block(size_t first_place) { return first_place % kPlacesEach != 0; }
  void discard(channel::Channel& channel, PageRange pages);
  void migrate_in_place(const channel::Channel& channel, const channel::Order& order) const;
  void shorten_runs(const channel::Channel& channel, Drops& drops, uint32_t evictor);
  void drop(Drops& drops, uintptr_t staged, size_t staged_bytes) const;
  void drop_by_moving(channel::Removals& removals, const Drops& drops, size_t first, size_t end);
  void move(channel::Channel& channel, Page first, size_t first_staged, Pages pages);
  [[nodiscard]] Moved move_out(uintptr_t from, size_t index, size_t pages) const;
  uint32_t remove_marked(channel::Channel& channel, PageRange pages, Pages ordered);
  [[nodiscard]] bool copy_out(channel::Channel& channel, PageRange pages, Pages ordered) const;
  [[nodiscard]] bool read_page(void* to, uintptr_t from) const;
  long set_write_protection(PageRange pages, uint64_t mode) const;
  void settle(channel::Channel& channel, size_t first, size_t end);
  [[nodiscard]] bool is_staged(size_t index) const {
    return leaving_.is_staged(staged_[index].ordered->slot);
  }
  void return_uncounted(size_t index) const;
  void return_held(size_t index);
  [[nodiscard]] bool any_held(size_t first, size_t end, size_t least_bytes = 0) const;

  uintptr_t arena_ = 0;
  uintptr_t mapping_ = 0;  // Of the staging area, which is aligned within it.
  uintptr_t staging_ = 0;  // Dirty pages stop here, to be copied once nothing can write them.
  Userfaults* userfaults_ = nullptr;
  int stagings_userfaultfd_ = -1;
  long own_pidfd_ = -1;
  long own_memory_ = -1;
  bool reads_closed_pages_ = false;
  PageMarks unreachable_zeros_;
  PageMarks read_only_pages_;
  LeavingPages leaving_;
  Pauses pauses_;
  std::array<BlockTests, channel::kEvictors> block_tests_;
  std::array<CoreOffers, channel::kEvictors> offers_;
  Word removing_ = 0;                   // The channel names one ordered removal at a time.
  std::array<Staged, kPlaces> staged_;  // By place in the staging area.
};

}  // namespace farfence::client
