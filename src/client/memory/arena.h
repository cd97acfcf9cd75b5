// The addresses of far memory: one mapping that is never returned to the kernel, so that a late order cannot
// hit unrelated memory. Mapping and unmapping inside it are changes of protection and of bookkeeping.
//
// - Free pages are not backed, unless they are being filled for a mapping to come.
// - Pages that are not backed hold no data, here or on donors, so they read as zeros once mapped.
// - The daemon knows of no foreign page, and cannot install one.
// - Other threads see a call as one step, since their faults are held until it ends.
// - No page that the program has mapped is opened further than it has asked, even for a moment. A hold
//   stops only faults, and so no read of a page that is mapped.
// - Far and free pages stay out of children, except during a fork that the daemon has been told of.
#pragma once

#include "client/memory/commitment.h"
#include "client/memory/hold.h"
#include "client/memory/region_map.h"
#include "client/memory/shortcuts.h"
#include "client/memory/window.h"

namespace farfence::client {

// Used under the host link's mutex. Ranges are not empty. A call that fails loses no data.
class Arena {
 public:
  explicit Arena(HostLink& host) : host_(host), commitment_(host, regions_) {}

  // What a child of fork needs of an arena that it has not inherited. No far page has been below `lowest`.
  struct Past {
    uintptr_t base;
    Page lowest;
  };
  [[nodiscard]] Past past() const { return {base_, lowest_}; }

  // For a process that has chosen the place already, and has local pages there. They stay.
  void place_around(uintptr_t base, PageRange local);

  // These two come before and after the evictor's start. With a parent's past, the arena takes the same
  // place, and leaves inaccessible for good all that may have been in use.
  MaybeFailure claim_addresses(Past parents = {});
  MaybeFailure serve_faults();

  // These four need no mutex.
  [[nodiscard]] uintptr_t address_of(Page page) const { return base_ + bytes_of(page); }
  // kArenaPages or more for an address outside.
  [[nodiscard]] uint64_t page_of(uintptr_t address) const { return (address - base_) / kPageBytes; }
  [[nodiscard]] bool holds(uintptr_t address) const { return page_of(address) < kArenaPages; }
  // Nothing unless the bytes start on a page, and lie inside.
  [[nodiscard]] std::optional<PageRange> pages_at(uintptr_t address, size_t bytes) const;

  [[nodiscard]] const RegionMap& regions() const { return regions_; }
  // What lies between the foreign regions. A range may be empty.
  void for_each_own_range(const auto& visit) const {
    Page first = 0;
    regions_.for_each({0, kArenaPages}, [&](const Region& region) {
      if (!region.usage.is_foreign()) return;
      visit(PageRange{first, region.pages.first - first});
      first = region.pages.end();
    });
    visit(PageRange{first, kArenaPages - first});
  }
  // Makes a system call whose first two arguments are these pages. It changes no books.
  template <typename... Args>
  long on_pages(long number, PageRange pages, Args... args) const {
    return sys(number, address_of(pages.first), bytes_of(pages.count), args...);
  }
  // The same for madvise, which the evictor makes, since the program's own filter may forbid it.
  [[nodiscard]] long advise_kernel(PageRange pages, int advice) const;

  [[nodiscard]] Hold hold_access(PageRange pages) const {
    return {host_.evictor, host_.evictor.channel().holds.all_access, pages};
  }
  [[nodiscard]] Hold hold_writes(PageRange pages) const {
    return {host_.evictor, host_.evictor.channel().holds.writes, pages};
  }

  // Fresh far pages, in place of whatever was there. The daemon may map zeros there for a late fault, unless
  // the caller holds the pages and is to put contents there.
  enum class Contents : uint8_t { zeros, to_come };
  farfence_error map(PageRange pages, int protection, Contents contents = Contents::zeros);
  // Whether RLIMIT_DATA lets the pages become writable. With contents to come, the caller of `map` asks it.
  [[nodiscard]] bool kernel_would_open(PageRange pages) const;
  void unmap(PageRange pages);
  // Gives the pages up to a local mapping, which may be there already. The caller holds them until it is.
  void cede(PageRange pages);
  // The same, if `replace_them` says that it has changed what is mapped there. If not, they are as they were.
  void cede_if(PageRange pages, auto replace_them) {
    host_.evictor.spare(pages);
    if (replace_them()) cede(pages);
    Evictor::stop_sparing();
  }
  // Before such a mapping comes from this address, under a hold. A page that the daemon has begun to load
  // would land in it if the program has its own userfaultfd there. Then the pages are emptied at once.
  void shield_from_loads(uintptr_t mapping, PageRange pages);
  // Whether the process's limits let the foreign ones among the pages become far. With PROT_NONE, those for
  // which they do are replaced at once.
  [[nodiscard]] bool prepare_to_take_back(PageRange pages, int protection) const;

  [[nodiscard]] Mutex& mutex() const { return host_.mutex; }
  // See Commitment.
  farfence_error take_room(PageRange pages) { return commitment_.take_room(pages); }
  farfence_error keep_room(PageRange pages) { return commitment_.keep_room(pages); }
  [[nodiscard]] bool lacks_room(Page page) const { return commitment_.lacks_room(page); }
  // A place for a new mapping. If there is none, the refusal is told and counted.
  std::optional<PageRange> find_place(size_t bytes);

  // Has the daemon fill so many free pages with zeros. They stay free, but are no place that is found. Empty
  // if that cannot be done.
  PageRange fill_free(uint32_t count);
  // Maps such pages, readable and writable. False if some other mapping has taken their place since.
  bool map_filled(PageRange pages);
  void stop_filling_free(PageRange pages);
  [[nodiscard]] uint64_t quota() const { return host_.evictor.channel().statistics.quota_pages; }

  // For far pages.
  farfence_error protect(PageRange pages, int protection);
  void discard(PageRange pages);
  // For MADV_FREE, which may keep any page, and must keep one that the kernel holds.
  void discard_unheld(PageRange pages);
  // Commits pages that are not backed, and lets the daemon fill them, though they stay inaccessible.
  bool fill_ahead(PageRange pages);
  // The same, but the regions have them as writable already, so that opening them changes no books.
  void fill_ahead_as_writable(PageRange pages);
  // Opens such pages if `following` more come after. It needs no mutex, but no other call may change them.
  bool open_filled(PageRange pages, uint32_t following);
  [[nodiscard]] bool is_filled_ahead(PageRange pages) const {
    return host_.evictor.unreachable_zeros().any_marked(pages);
  }
  [[nodiscard]] bool is_readable(Page page) const;
  // For a page that has just been written: see `getting_zeros` in the channel. It needs no mutex.
  void await_end_of_zeroing(Page page) const;
  // These three need no mutex, and err towards no.
  [[nodiscard]] bool is_far_and_writable(Page page) const {
    return host_.evictor.channel().writable.test(page);
  }
  // The pages, if they are far, writable and not locked.
  [[nodiscard]] std::optional<PageRange> plain_pages(uintptr_t address, size_t bytes) const;
  // Whether discarding the bytes would succeed and change nothing.
  [[nodiscard]] bool is_plainly_empty(uintptr_t address, size_t bytes) const;
  // The first run of these pages that may hold anything but zeros.
  [[nodiscard]] PageRange next_used(PageRange pages) const;
  [[nodiscard]] bool is_resident(PageRange pages) const {
    return host_.evictor.channel().resident.all(true, pages);
  }
  // For pages whose writes are held. False if some dirty page could not leave.
  bool write_back(PageRange pages, channel::Call flush = channel::Call::flush);
  // Before a fork. A child could not be given its own copy of a page that it may not read: see `unshare`.
  void write_back_closed();
  // Whether pages that the program may not read can be read here, and can leave once they are dirty.
  [[nodiscard]] bool reads_closed_pages() const { return host_.evictor.reads_closed_pages(); }
  [[nodiscard]] bool daemon_serves_closed_pages() const {
    return host_.evictor.channel().ends.both_have(channel::kClosedPages);
  }
  // If both, copies such pages of one extent to local memory. Their writes are held. Returns zero, -EFAULT
  // for a lost page, or -EBUSY if they cannot be fetched just now.
  [[nodiscard]] long read_closed(PageRange pages, uintptr_t to);
  // Before pages are moved, far or local. False if a child of fork still shares one that the kernel may hold.
  [[nodiscard]] bool unshare(uintptr_t address, size_t bytes);
  // Empties pages that are held, so that contents can come.
  void clear(PageRange pages) { commitment_.clear(pages); }
  // Empties pages whose contents have gone elsewhere. They stay backed, so that those can return.
  void vacate(PageRange pages) { commitment_.give_back(pages); }
  // Moves as many of the first pages as will go without copying, and returns how many.
  uint32_t move(PageRange from, Page to);
  void fill(PageRange pages, uintptr_t local_contents);
  // Makes a read-only page dirty, as a write would a writable one, so that it is tested before it leaves.
  void rewrite_read_only(Page page);
  // Asks the daemon whether the run has room for so many beside the pages that are locked already.
  [[nodiscard]] bool may_lock(uint32_t count) const;
  // The same for RLIMIT_MEMLOCK.
  [[nodiscard]] bool kernel_would_lock(uint32_t count) const;
  // Before the kernel locks pages, and after it has unlocked them.
  void set_locked(PageRange pages, bool locked);
  void set_flag(PageRange pages, bool Usage::* flag, bool value);

  long set_inherited(bool inherited);
  // In a child of fork, once its evictor has started.
  void settle_in_child();

 private:
  void recount_locks() const;
  MaybeFailure take_new_place();
  MaybeFailure take_place_of(Past parents);
  void poison(PageRange pages);
  void drop_inherited_poison(const Region& region) const;
  void replace(PageRange pages, Usage usage);
  void stop_filling(PageRange pages);
  [[nodiscard]] long map_replacement(PageRange pages, int protection) const;
  void take_back(PageRange pages, int protection);
  long enrol(uintptr_t address, size_t bytes, Stripe stripe);
  [[nodiscard]] const Userfaults& userfaults() const { return host_.evictor.userfaults(); }
  [[nodiscard]] long change_protection(PageRange pages, int protection) const;
  void prepare_for_no_writing(PageRange pages, int protection);
  [[nodiscard]] bool may_leave_dirty(const Region& region) const;
  [[nodiscard]] bool has_own_frames(PageRange pages) const;
  void write_back_in_new_child(const Region& region);
  void write_back_under(const Region& region, int protection);
  void mark_protection(PageRange pages);
  void mark_writable(PageRange pages, bool writable);

  uintptr_t base_ = 0;
  uintptr_t chosen_base_ = 0;
  Page lowest_ = kArenaPages;
  bool has_guards_ = false;               // Any free page may bear a guard mark.
  bool has_poison_ = false;               // Or poison that stands in for one.
  std::atomic<bool> has_locked_ = false;  // Some page has been locked, now or earlier.
  BriefProtections brief_protections_;
  HostLink& host_;
  RegionMap regions_;
  Commitment commitment_;
};

}  // namespace farfence::client
