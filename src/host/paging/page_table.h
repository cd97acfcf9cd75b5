#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "base/result.h"
#include "host/paging/evicting/originals.h"
#include "host/paging/inherited_pages.h"
#include "host/paging/process.h"
#include "host/paging/unrecovered.h"
#include "host/replicas/replicas.h"
#include "host/replicas/stored_pages.h"

namespace farfence::host {

// Every state but `absent`, `zeros` and `shared_dirty` holds a frame.
enum class PageState : uint8_t {
  absent,        // On the donors; or, by its version, zeros or lost.
  zeros,         // It has the kernel's page of zeros, write-protected. See zero_pages.h.
  loading,       // Asked for, or about to be.
  installing,    // One thread is mapping it, outside the lock.
  clean,         // Write-protected ever since it was mapped, so the donors have its contents.
  unprotecting,  // Clean, but one thread is lifting its protection, outside the lock. See FirstWrites.
  dirty,         //
  stuck_clean,   // Chosen, but it could not leave. Out of the replacement queue for a while.
  stuck_dirty,   //
  shared_dirty,  // Chosen, but it cannot leave while a child of fork maps it. See Examiner.
  dropping,      // Under an order.
  moving,        //
  outbox,        // Waiting for acknowledgements.
};

// All that workers must agree on about a page without the lock.
struct PageWord {
  PageState state : 5;
  // While it is loading or installing:
  bool awaited : 1;  // A thread waits for it, and is woken if the load is called off.
  bool write : 1;    // It is to be mapped writable, if its mapping allows that.
  // While it is clean, unprotecting or dirty:
  bool unlisted : 1;  // The policy has yet to read of its arrival in the log, or Eviction has gathered it.
};

// Each page's state and version: nine bytes for each page that was touched.
//
// Workers inside the gate race for pages that are absent, loading or clean, so those are left only by
// `occupy` or `change`, unless the gate is closed. A page in any other state has one owner: the worker that
// has it in a call, or else the lock's holder. Versions change only under the lock. See docs/miss-path.md.
class PageTable {
 public:
  PageTable(Replicas& replicas, channel::Channel& channel);

  [[nodiscard]] PageWord word(Page page) const { return word_of(page).load(); }
  [[nodiscard]] PageState state(Page page) const { return word(page).state; }
  // Gives an absent page a frame, and makes it loading. False if it is not absent, or if `most_held` frames
  // are held already.
  [[nodiscard]] bool occupy(Page page, PageWord flags, uint64_t most_held);
  // Makes the first pages `zeros`, as far as they are absent, and returns how many. They are not yet
  // resident.
  [[nodiscard]] uint32_t take_for_zeros(PageRange pages);
  // Returns what the word was, or nothing if its state was not `from`. Neither state may be absent.
  [[nodiscard]] std::optional<PageWord> change(Page page, PageState from, PageState to);
  // For the page's owner.
  void set_state(Page page, PageState state, bool unlisted = false);
  // Sets flags of a page that is loading. Returns what its word was, or nothing if it is not loading.
  std::optional<PageWord> flag_loading(Page page, PageWord flags);
  // Clears that flag, and returns what it was.
  bool take_unlisted(Page page);
  // Starts to bring the page's entries into the CPU's cache, so that the waits for several overlap.
  void anticipate(Page page) const;
  void anticipate_word(Page page) const { prefetch_for_write(&word_of(page)); }
  // For the channel's `used` bits. Leaving `absent` marks a page too. Empty is unmapped, with no version.
  void mark_used(Page page) {
    if (!channel_.used.test(page)) channel_.used.set(page, true);
  }
  void mark_empty(PageRange pages);
  // For pages that are absent. An earlier daemon may have left their bits set.
  void mark_unmapped(PageRange pages);

  [[nodiscard]] wire::Version version(Page page) const {
    const auto stored = written(extent_of(page)) ? record_.versions[page].load(std::memory_order_relaxed) : 0;
    FARFENCE_CHECK(!overwritten_by_backup());  // The next daemon finds that too, by the channel.
    return stored < kLostMark ? stored : kLostVersion;
  }
  // Before a page that has no version gets one. False if `state-dir` has no room for its extent's table.
  [[nodiscard]] bool prepare_version(Page page);
  // Whether that has happened since the last call.
  bool take_lack_of_room() { return std::exchange(lacked_room_, false); }
  [[nodiscard]] bool has_lacked_room() const { return lacked_room_; }
  void set_version(Page page, wire::Version version);
  // After any change to the record without which the process could not be served.
  void count_change();
  // The process is to be told that it is lost, so it stays so.
  void confirm_loss(Page page) { record_.versions[page] = kLostVersion; }
  // Gives the extent's other lost pages their versions back. Returns whether there were any.
  bool revive(Extent extent);

  [[nodiscard]] bool written(Extent extent) const {
    return map_.committed(extent) && record_.extents[extent].written;
  }
  // False if every page of the extent is absent.
  [[nodiscard]] bool holds_any(Extent extent) const { return held_in(extent) != 0; }
  // Whether any page has been writable since `forget_changes`. Unlike `written`, that counts pages of zeros.
  [[nodiscard]] bool may_have_changed(Extent extent) const { return changed(extent); }
  void forget_changes(Extent extent) { changed(extent) = false; }
  [[nodiscard]] int frames_in(Extent extent) const { return held_in(extent); }

  // While the gate is open, these may leave out pages that are just changing their state. `held` never does.
  [[nodiscard]] uint64_t count(PageState state) const {
    return std::max(counts_[static_cast<size_t>(state)].load(), 0);
  }
  [[nodiscard]] uint64_t held() const {
    return minus_or_zero(kArenaPages - count(PageState::absent), without_frames());
  }
  [[nodiscard]] uint64_t queued() const {
    uint64_t sum = 0;  // Against the order of a page's life, so that none is counted twice.
    for (const auto state : {PageState::dirty, PageState::unprotecting, PageState::clean})
      sum += count(state);
    return sum;
  }
  [[nodiscard]] uint64_t stuck() const {
    return count(PageState::stuck_clean) + count(PageState::stuck_dirty);
  }
  [[nodiscard]] uint64_t in_calls() const {
    return count(PageState::installing) + count(PageState::unprotecting);
  }
  [[nodiscard]] uint64_t mapped() const { return queued() + stuck(); }
  [[nodiscard]] uint64_t lost() const { return lost_; }
  // Those that donors have, and the dirty ones. A page of zeros ceases to count when it leaves.
  [[nodiscard]] uint64_t written_pages() const {
    return std::max<int64_t>(record_.stored_pages + unstored_, 0);
  }

  // See StoredPages. It forgets the extent's originals.
  void relied_on(Extent extent, ExtentVersions& versions);
  // Adds the extent's mapped pages. None may be under an order or in a call.
  void list_resident(Extent extent, std::vector<ResidentRun>& runs) const;
  // For every extent, in rising order. The child gets their later changes too, until `stop_copying`.
  void copy_versions(Extent extent, PartitionRecord& child);
  void stop_copying();

  // After a takeover. So many frames count as held, for pages that are mapped and have yet to be recovered.
  void expect_unrecovered(uint64_t pages);
  [[nodiscard]] uint64_t unrecovered_pages() const { return unrecovered_pages_; }
  void prepare(Extent extent) {
    touch_for_writing(word_of(first_page_of(extent)));
    touch_for_writing(held_in(extent));
  }
  // Before the version is used of a page whose extent may be unrecovered.
  void restore_copies_of(Page page) { map_.restore(extent_of(page)); }

  Unrecovered unrecovered;
  InheritedPages inherited;
  Originals originals;

 private:
  // A restorer writes the count before the versions.
  [[nodiscard]] bool overwritten_by_backup() const {
    const uint64_t changes = changes_.load(std::memory_order_acquire);
    return record_.version_changes < changes;
  }
  [[nodiscard]] std::atomic<PageWord>& word_of(Page page) const {
    return words_.as<std::atomic<PageWord>>()[page];
  }
  [[nodiscard]] std::atomic<uint16_t>& held_in(Extent extent) const {
    return held_by_extent_.as<std::atomic<uint16_t>>()[extent];
  }
  [[nodiscard]] std::atomic<bool>& changed(Extent extent) const {
    return changed_by_extent_.as<std::atomic<bool>>()[extent];
  }
  [[nodiscard]] uint64_t without_frames() const {
    return count(PageState::zeros) + count(PageState::shared_dirty);
  }
  void note_change(Extent extent);
  std::atomic<int32_t>& count_of(PageState state) { return counts_[static_cast<size_t>(state)]; }
  // Brings all else in line with a change of state, but for the count of absent pages.
  void follow(Page page, PageState before, PageState state);

  PartitionRecord& record_;
  ExtentMap& map_;
  channel::Channel& channel_;
  Mapping words_ = Mapping::zeroed(kArenaPages);
  Mapping held_by_extent_ = Mapping::zeroed(kArenaExtents * sizeof(uint16_t));
  Mapping changed_by_extent_ = Mapping::zeroed(kArenaExtents * sizeof(bool));
  uint64_t lost_ = 0;
  int32_t unrecovered_pages_ = 0;
  PartitionRecord* child_ = nullptr;
  bool lacked_room_ = false;
  Page copied_ = 0;  // It has the versions before this.
  alignas(64) std::array<std::atomic<int32_t>, static_cast<size_t>(PageState::outbox) + 1> counts_{
      kArenaPages};
  std::atomic<uint64_t> changes_ = record_.version_changes.load();
  std::atomic<int32_t> unstored_ = 0;  // Pages that are newer here, and have no version.
};

constexpr bool is_queued(PageState state) { return state >= PageState::clean && state <= PageState::dirty; }
// Some thread is making a call on it, outside the lock.
constexpr bool is_in_call(PageState state) {
  return state == PageState::installing || state == PageState::unprotecting;
}
constexpr bool is_mapped(PageState state) {
  return state >= PageState::clean && state <= PageState::shared_dirty;
}
constexpr bool is_readable(PageState state) { return is_mapped(state) || state == PageState::zeros; }
constexpr bool is_mapped_dirty(PageState state) {
  return state == PageState::dirty || state == PageState::stuck_dirty || state == PageState::shared_dirty;
}
// Than on the donors.
constexpr bool is_newer_here(PageState state) {
  return is_mapped_dirty(state) || state == PageState::moving || state == PageState::outbox;
}

// Adds a page to the last run if it continues it.
inline void append_resident(std::vector<ResidentRun>& runs, Page page, bool dirty, bool zeros = false) {
  if (!runs.empty() && runs.back().pages.end() == page && runs.back().dirty == dirty &&
      runs.back().zeros == zeros) {
    ++runs.back().pages.count;
  } else {
    runs.push_back({.pages = {page, 1}, .dirty = dirty, .zeros = zeros});
  }
}

}  // namespace farfence::host
