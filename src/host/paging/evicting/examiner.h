// Dirty pages after a fork
//
// The evictor can move a page that a fork has shared only after writing to it. If the kernel holds that page,
// as for a direct read, the write makes a copy, and the read arrives in the original. The evictor's own test
// for holders comes too late, and would pass over a page that a child maps.
//
// So a page that was dirty when its process forked is *examined* before it may leave. The evictor migrates
// it in place, and the daemon looks: the kernel gives a page other memory only if nobody holds it. No holder
// that writes can come later and find the page still shared.
//
// A page that a child maps cannot be migrated, and so stays. Its leaving would free no memory, and the child
// pays for it, so it gives its frame up. It takes one again when it is written, or the children have let go.
//
// A child's page that an older process maps needs no examination (see arena/sharers.h). So a child has the
// pages that stay looked for there, unless it remembers that it has never written them.
#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "host/paging/context.h"
#include "host/paging/sparse_pages.h"

namespace farfence::host {

// Used under the partition's lock. It has one examination at a time.
class Examiner {
 public:
  // Of the victims that have waited.
  struct Findings {
    std::vector<Page> free;
    std::vector<Page> held;  // Or not examined.
  };

  explicit Examiner(Context& context) : context_(context) {}

  // For a fork that an earlier daemon saw, once the extent's pages have been entered.
  void note_dirty_pages_in(Extent extent);
  // While orders are held, for a fork that is about to happen.
  void on_fork();
  // Once they are no longer held.
  void note_dirty_pages();
  [[nodiscard]] bool must_examine(Page dirty) const { return has_forked_ || unexamined_.contains(dirty); }
  [[nodiscard]] std::vector<Page> unexamined_in(PageRange range) const;
  // It is known in another way that nothing holds the page for this process.
  void excuse(Page page) { unexamined_.erase(page); }
  // A dirty page that still has the kernel's page of zeros looks shared, but nothing holds it for a write.
  void excuse_zero_pages(PageRange range);

  // Sets a victim aside until it has been examined.
  void add_victim(Page page);
  [[nodiscard]] bool has_victims() const { return !victims_.empty(); }
  // With more, the order of replacement would be lost.
  [[nodiscard]] bool is_full() const;

  // These two deal with some pages, and write the order in that place if `is_examining` afterwards.
  Findings begin_for_victims(size_t order);
  // Returns the rest of the range.
  PageRange begin_for_flush(PageRange pages, size_t order);
  [[nodiscard]] bool is_examining() const { return !examined_.empty(); }
  // Once that order is done, and before it is settled.
  Findings finish();

  // Makes victims of some pages that children no longer share. Returns when to call again.
  Instant look_at_shared(Instant now);
  // Whether many more of those are to come. A new child would inherit them, and so keep them here.
  [[nodiscard]] bool is_taking_many_back(Instant now);
  // For a write to a shared page, which has been found a frame.
  void take_back(Page page);

 private:
  struct Examined {
    Page page;
    PhysicalPage before;
  };

  [[nodiscard]] PageRange first_window(PageRange pages) const;
  // Returns the pages that a child shares.
  std::vector<Page> begin(PageRange window, size_t order);
  void leave_to_children(std::span<const Page> pages);
  [[nodiscard]] bool take_victim(Page page);
  void excuse_inherited_pages(Instant now);

  Context& context_;
  bool has_forked_ = false;  // Since `unexamined_` was made.
  // All three may also name pages that have since moved on.
  SparsePages unexamined_;
  absl::btree_set<Page> victims_;
  absl::btree_set<Page> shared_;
  std::vector<Examined> examined_;
  absl::btree_set<Page> unsought_;  // A child's shared pages, until it knows which older processes map.
  std::vector<Page> sought_;        // Some of those.
  std::shared_ptr<Unsharing> search_;
  Instant next_search_{};
  Page next_victim_ = 0;
  Page next_shared_ = 0;
  Instant next_look_{};
  bool is_taking_back_ = false;  // The last look found that children are letting go.
};

}  // namespace farfence::host
