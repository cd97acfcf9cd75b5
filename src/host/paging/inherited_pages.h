#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "host/cache/frame_account.h"
#include "host/paging/lent_pages.h"
#include "host/paging/process.h"
#include "host/paging/sparse_pages.h"
#include "host/replicas/replicas.h"

namespace farfence::host {

enum class PageState : uint8_t;
class PageTable;

// A child of fork shares its pages with its parent, and they cost nothing until it copies one by writing to
// it. So they are write-protected, even the dirty ones, and while the cache has no frames for them all, the
// child's own pages are counted. Beyond a few, those take turns to leave with the shared ones, and a further
// copy or load waits until they have.
class InheritedPages {
 public:
  InheritedPages(channel::Channel& channel, bool is_child)
      : guarded_(is_child || channel.guarded_as_parent ? &channel.guarded : nullptr),
        was_rationed_(channel.guarded_as_parent) {}

  // The parent may have passed on protection of its own, so this comes before any daemon could take over.
  static void mark_guarded(channel::PageBits& guarded, std::span<const ResidentRun> resident);
  // For a new child, once its pages have been entered, and before it runs any of the program's code.
  void guard(std::span<const ResidentRun> resident, AddressSpace& space, const FrameAccount& frames);
  // In its place, for each page that an earlier daemon left mapped, once it has been entered.
  void recover(Page page, bool is_untouched);
  // For a parent whose writes must be seen, while the gate is closed.
  void guard_parent(channel::Channel& channel, std::span<const ResidentRun> dirty, AddressSpace& space);
  // Whether the page is dirty, whatever its protection says.
  [[nodiscard]] bool is_guarded(Page page) const { return guarded_ != nullptr && guarded_->test(page); }
  // The dirty pages that have been protected ever since it was born. Nothing can hold one to write for it.
  [[nodiscard]] const SparsePages& untouched() const { return untouched_; }
  // Spares the evictor a fault for each of the pages that it is about to move.
  void release(PageRange pages, AddressSpace& space) const;

  // The pages that are mapped now count as shared.
  void start_counting(const PageTable& table);
  [[nodiscard]] bool is_counting() const { return counting_; }
  // Stops once the process has frames for nearly all that it holds.
  void review(const PageTable& table, const FrameAccount& frames);
  void on_change(Page page, PageState before, PageState state) {
    if (guarded_ != nullptr) follow(page, before, state);
  }
  // A dirty page has lost its protection.
  void on_write(Page page);
  // The same, though it may never be written. If it was untouched, it counts as lifted.
  void on_lift(Page page);
  [[nodiscard]] bool has_lifted() const { return !lifted_.is_unused(); }
  // Those of one extent, which rise.
  std::vector<Page> take_some_lifted() { return lifted_.take_an_extent(); }
  // It is guarded again, and has never been written.
  void note_untouched(Page page) { untouched_.insert(page); }

  // For a write to a protected page.
  [[nodiscard]] bool may_copy(Page page, FrameAccount& frames, Instant now);
  [[nodiscard]] bool may_load(const PageTable& table, const FrameAccount& frames) const;
  // A shared page is copied as it leaves, so few are in the outbox at a time.
  [[nodiscard]] bool may_move_more(const PageTable& table, const FrameAccount& frames) const;
  [[nodiscard]] bool has_many_copies(const FrameAccount& frames) const;
  [[nodiscard]] bool is_own(Page page) const { return own_.contains(page); }
  // One of its own that is in the replacement queue. They take turns by address.
  std::optional<Page> next_copy(const PageTable& table);

  LentPages lent;

 private:
  void follow(Page page, PageState before, PageState state);

  channel::PageBits* guarded_;  // Null unless it is a child, or such a parent.
  bool was_rationed_;           // An earlier daemon may have rationed its copies.
  SparsePages untouched_;
  SparsePages lifted_;
  bool counting_ = false;
  absl::btree_set<Page> own_;  // Mapped, and loaded or written since the count began.
  uint64_t first_outbox_ = 0;  // Pages in the outbox when the count began.
  uint64_t departures_ = 0;    // From there, since.
  Page hand_ = 0;
  Instant waiting_since_ = kNever;
};

}  // namespace farfence::host
