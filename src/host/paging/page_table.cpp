#include "host/paging/page_table.h"

#include <algorithm>

namespace farfence::host {
namespace {

static_assert(sizeof(PageWord) == 1 && std::atomic<PageWord>::is_always_lock_free);

// Stores the word as `edit` leaves it, unless that returns false. Returns what it replaced.
template <typename Edit>
std::optional<PageWord> update(std::atomic<PageWord>& word, Edit edit) {
  PageWord before = word.load();
  for (PageWord after = before; edit(after); after = before) {
    if (word.compare_exchange_weak(before, after)) return before;
  }
  return std::nullopt;
}

// With the flags that still apply.
PageWord moved_on(PageWord word, PageState state) {
  const bool arriving = state == PageState::installing;
  word.state = state;
  word.awaited &= arriving;
  word.write &= arriving;
  word.unlisted &= is_queued(state);
  return word;
}

}  // namespace

PageTable::PageTable(Replicas& replicas, channel::Channel& channel)
    : inherited(channel, replicas.record.fork != 0),
      record_(replicas.record),
      map_(replicas.map),
      channel_(channel) {
  if (!record_.may_have_lost_pages) return;
  map_.restore_all();
  for (const Extent extent : replicas.map.open_extents()) {
    for (Page page = first_page_of(extent); written(extent) && page < first_page_of(extent + 1); ++page)
      lost_ += version(page) == kLostVersion ? 1 : 0;
  }
}

bool PageTable::occupy(Page page, PageWord flags, uint64_t most_held) {
  flags.state = PageState::loading;
  std::atomic<int32_t>& absent = count_of(PageState::absent);
  int32_t left = absent;
  do {
    if (minus_or_zero(kArenaPages - left, without_frames()) >= most_held) return false;
  } while (!absent.compare_exchange_weak(left, left - 1));
  mark_used(page);
  ++count_of(PageState::loading);  // First, so that this count is never too low. Hedges rest on it.
  if (PageWord before{}; !word_of(page).compare_exchange_strong(before, flags)) {
    --count_of(PageState::loading);
    ++absent;
    return false;
  }
  ++held_in(extent_of(page));
  inherited.on_change(page, PageState::absent, PageState::loading);
  return true;
}

uint32_t PageTable::take_for_zeros(PageRange pages) {
  Page page = pages.first;
  for (; page < pages.end(); ++page) {
    if (PageWord before{};
        !word_of(page).compare_exchange_strong(before, PageWord{.state = PageState::zeros}))
      break;
    ++held_in(extent_of(page));
    unrecovered.note_known(page);
  }
  const auto count = static_cast<int32_t>(page - pages.first);
  count_of(PageState::absent) -= count;  // First, so that `held` is never too low.
  count_of(PageState::zeros) += count;
  channel_.used.set({pages.first, page - pages.first}, true);
  return count;
}

std::optional<PageWord> PageTable::change(Page page, PageState from, PageState to) {
  const auto before = update(
      word_of(page), [&](PageWord& word) { return std::exchange(word, moved_on(word, to)).state == from; });
  if (before) follow(page, from, to);
  return before;
}

// The word comes last, since others may then take the page.
void PageTable::set_state(Page page, PageState state, bool unlisted) {
  const PageState before = this->state(page);
  if (before == PageState::absent) --count_of(before);
  unrecovered.note_known(page);
  follow(page, before, state);
  update(word_of(page), [&](PageWord& word) {
    FARFENCE_CHECK(word.state == before);
    word = moved_on(word, state);
    word.unlisted |= unlisted;
    return true;
  });
  if (state == PageState::absent) ++count_of(state);
}

void PageTable::expect_unrecovered(uint64_t pages) {
  const int32_t before = std::exchange(unrecovered_pages_, static_cast<int32_t>(pages));
  count_of(PageState::absent) += before - unrecovered_pages_;
}

std::optional<PageWord> PageTable::flag_loading(Page page, PageWord flags) {
  return update(word_of(page), [&](PageWord& word) {
    word.awaited |= flags.awaited;
    word.write |= flags.write;
    return word.state == PageState::loading;
  });
}

bool PageTable::take_unlisted(Page page) {
  const auto clear = [](PageWord& word) {
    const bool was_set = word.unlisted;
    word.unlisted = false;
    return was_set;
  };
  return update(word_of(page), clear).has_value();
}

void PageTable::follow(Page page, PageState before, PageState state) {
  if (before == state) return;
  before == PageState::absent ? ++held_in(extent_of(page)) : --count_of(before);
  state == PageState::absent ? --held_in(extent_of(page)) : ++count_of(state);
  inherited.on_change(page, before, state);
  if (before == PageState::absent) mark_used(page);
  if (state == PageState::unprotecting || is_newer_here(state)) note_change(extent_of(page));
  if (is_newer_here(before) != is_newer_here(state) && version(page) == 0)
    unstored_ += is_newer_here(state) ? 1 : -1;
  // The process takes a resident page that is not unprotected for a clean one, so the order matters.
  if (!is_mapped_dirty(before) && is_mapped_dirty(state)) channel_.unprotected.set(page, true);
  if (is_readable(before) != is_readable(state)) channel_.resident.set(page, is_readable(state));
  if (is_mapped_dirty(before) && !is_mapped_dirty(state)) channel_.unprotected.set(page, false);
}

void PageTable::note_change(Extent extent) {
  if (!changed(extent) && map_.committed(extent)) changed(extent) = true;
}

void PageTable::anticipate(Page page) const {
  anticipate_word(page);
  prefetch_for_write(&counts_);
  __builtin_prefetch(&record_.extents[extent_of(page)]);
  __builtin_prefetch(&record_.version_changes);
  __builtin_prefetch(&record_.versions[page]);
  prefetch_for_write(&held_in(extent_of(page)));
  prefetch_for_write(&channel_.resident.words[page / 64]);
}

void PageTable::mark_empty(PageRange pages) {
  for (Page page = pages.first; (page = channel_.used.find(true, page, pages.end())) != pages.end();) {
    const PageRange run{page, channel_.used.find(false, page + 1, pages.end()) - page};
    mark_unmapped(run);
    channel_.used.set(run, false);
    page = run.end();
  }
}

void PageTable::mark_unmapped(PageRange pages) {
  channel_.resident.set(pages, false);
  channel_.unprotected.set(pages, false);
}

bool PageTable::prepare_version(Page page) {
  const Extent extent = extent_of(page);
  if (written(extent)) return true;
  const bool has_room =
      back_versions(record_, {&extent, 1}) && (page >= copied_ || back_versions(*child_, {&extent, 1}));
  lacked_room_ |= !has_room;
  return has_room;
}

void PageTable::set_version(Page page, wire::Version version) {
  const wire::Version before = this->version(page);
  if (before == version) return;
  if (!written(extent_of(page))) record_.extents[extent_of(page)].written = true;
  if (version == kLostVersion) record_.may_have_lost_pages = true;
  record_.versions[page].store(version == kLostVersion ? before | kLostMark : version,
                               std::memory_order_release);
  if (version != kLostVersion && version > record_.latest_version)
    record_.latest_version.store(version, std::memory_order_release);
  count_change();
  if (version == kLostVersion) ++lost_;
  if (before == kLostVersion) --lost_;
  if (const int stored = int{version != 0} - int{before != 0}; stored != 0) {
    record_.stored_pages.store(record_.stored_pages + stored, std::memory_order_relaxed);
    if (is_newer_here(state(page))) unstored_ -= stored;
  }
  if (page >= copied_) return;
  child_->extents[extent_of(page)].written = true;
  child_->versions[page] = record_.versions[page].load();
}

void PageTable::count_change() {
  FARFENCE_CHECK(!overwritten_by_backup());
  record_.version_changes.store(changes_ + 1, std::memory_order_release);
  channel_.version_changes.store(++changes_, std::memory_order_release);
}

bool PageTable::revive(Extent extent) {
  const uint64_t lost_before = lost_;
  for (Page page = first_page_of(extent); lost_ != 0 && page < first_page_of(extent + 1); ++page) {
    if (version(page) != kLostVersion || state(page) != PageState::absent) continue;
    if (const wire::Version stored = record_.versions[page]; stored != kLostVersion)
      set_version(page, stored & ~kLostMark);
  }
  return lost_ != lost_before;
}

void PageTable::relied_on(Extent extent, ExtentVersions& versions) {
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
    const Page page = first_page_of(extent) + offset;
    versions[offset] = is_newer_here(state(page)) || version(page) == kLostVersion ? 0 : version(page);
  }
  originals.forget(extent);
}

void PageTable::list_resident(Extent extent, std::vector<ResidentRun>& runs) const {
  if (!holds_any(extent)) return;
  for (Page page = first_page_of(extent); page < first_page_of(extent + 1); ++page) {
    const PageState now = state(page);
    if (is_readable(now)) append_resident(runs, page, is_mapped_dirty(now), now == PageState::zeros);
  }
}

void PageTable::copy_versions(Extent extent, PartitionRecord& child) {
  child_ = &child;
  copied_ = first_page_of(extent + 1);
  if (!written(extent)) return;
  child.extents[extent].written = true;
  for (Page page = first_page_of(extent); page < first_page_of(extent + 1); ++page) {
    child.versions[page].store(record_.versions[page], std::memory_order_relaxed);
  }
}

void PageTable::stop_copying() {
  if (std::exchange(copied_, 0) == 0) return;
  child_->latest_version = record_.latest_version.load();
  child_->stored_pages = record_.stored_pages.load();
  child_->may_have_lost_pages = record_.may_have_lost_pages.load();
}

}  // namespace farfence::host
