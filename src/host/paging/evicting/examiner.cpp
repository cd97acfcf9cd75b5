#include "host/paging/evicting/examiner.h"

#include <algorithm>
#include <utility>

namespace farfence::host {
namespace {

// A migration costs as much as hundreds of its pages do, so it takes in the victim's neighbours.
constexpr int kWindowFrames = 1024;
constexpr Extent kWindowExtents = 256;
constexpr uint64_t kFramesForEachVictim = 16;

constexpr size_t kPagesInALook = 256;
constexpr Duration kBetweenLooksAtShared = 20ms;
constexpr Duration kBetweenIdleLooks = 100ms;
constexpr Duration kWaitForFreeFrames = 1ms;
// A search reads about every process of the machine.
constexpr size_t kPagesInASearch = 16384;
constexpr Duration kBetweenSearches = 250ms;

SparsePages::Bits bits_in(Extent extent, const channel::PageBits& bits) {
  constexpr size_t kWords = kExtentPages / 64;
  SparsePages::Bits result;
  for (size_t word = kWords; word-- != 0;)
    result = result << 64 | SparsePages::Bits(bits.words[(extent * kWords) + word]);
  return result;
}

}  // namespace

// What a search finds holds only until the next fork.
void Examiner::on_fork() {
  has_forked_ = context_.channel.ends.both_have(channel::kMigrations);
  search_.reset();
  for (const Page page : std::exchange(sought_, {})) unsought_.insert(page);
}

void Examiner::note_dirty_pages() {
  if (!std::exchange(has_forked_, false)) return;
  unexamined_.clear();
  for (const Extent extent : context_.map.open_extents()) note_dirty_pages_in(extent);
}

void Examiner::note_dirty_pages_in(Extent extent) {
  if (!context_.table.holds_any(extent) || !context_.channel.ends.both_have(channel::kMigrations)) return;
  const SparsePages& untouched = context_.table.inherited.untouched();
  unexamined_.assign(extent, bits_in(extent, context_.channel.unprotected) & ~untouched.in(extent));
}

void Examiner::add_victim(Page page) {
  context_.table.set_state(page, PageState::stuck_dirty);
  victims_.insert(page);
}

bool Examiner::is_full() const {
  return victims_.size() >= std::max<uint64_t>(kWindowFrames, context_.table.mapped() / kFramesForEachVictim);
}

bool Examiner::take_victim(Page page) {
  return victims_.erase(page) != 0 && context_.table.state(page) == PageState::stuck_dirty;
}

Examiner::Findings Examiner::begin_for_victims(size_t order) {
  const auto next = victims_.lower_bound(next_victim_);
  const Page first = next != victims_.end() ? *next : *victims_.begin();
  const PageRange window = first_window({first, kArenaPages - first});
  next_victim_ = window.end();
  std::vector<Page> shared = begin(window, order);
  std::erase_if(shared, [&](Page page) { return !take_victim(page); });
  leave_to_children(shared);

  Findings findings;
  for (const Page page : std::vector(victims_.lower_bound(first), victims_.lower_bound(window.end()))) {
    const bool is_settled = !unexamined_.contains(page) || !is_mapped_dirty(context_.table.state(page));
    if (is_settled && take_victim(page)) findings.free.push_back(page);
  }
  return findings;
}

PageRange Examiner::begin_for_flush(PageRange pages, size_t order) {
  if (unexamined_.is_unused()) return {pages.end(), 0};
  const PageRange window = first_window(pages);
  begin(window, order);
  return {window.end(), pages.count - window.count};
}

// The evictor migrates every page in it, so it has none that is foreign.
PageRange Examiner::first_window(PageRange pages) const {
  const Extent first = extent_of(pages.first);
  const Extent most = std::min(first + kWindowExtents, extent_of(pages.end() - 1) + 1);
  Extent end = first + 1;
  for (int frames = context_.table.frames_in(first); end < most; ++end) {
    frames += context_.table.frames_in(end);
    if (frames > kWindowFrames) break;
  }
  const Page last = std::min(pages.end(), first_page_of(end));
  return {pages.first, context_.channel.foreign.find(true, pages.first + 1, last) - pages.first};
}

std::vector<Page> Examiner::unexamined_in(PageRange range) const {
  std::vector<Page> pages;
  for (Extent extent = extent_of(range.first); first_page_of(extent) < range.end(); ++extent) {
    const SparsePages::Bits bits = unexamined_.in(extent);
    for (uint32_t offset = bits.any() ? 0 : kExtentPages; offset < kExtentPages; ++offset) {
      const Page page = first_page_of(extent) + offset;
      if (bits[offset] && range.contains(page) && is_mapped_dirty(context_.table.state(page)))
        pages.push_back(page);
    }
  }
  return pages;
}

void Examiner::excuse_zero_pages(PageRange range) {
  if (unexamined_in(range).empty()) return;
  for (const ResidentRun& run : context_.surroundings.resident(range).value_or(std::vector<ResidentRun>())) {
    for (Page page = run.pages.first; run.zeros && page < run.pages.end(); ++page) excuse(page);
  }
}

std::vector<Page> Examiner::begin(PageRange window, size_t order) {
  excuse_zero_pages(window);
  const std::vector<Page> pages = unexamined_in(window);
  const std::vector<PhysicalPage> memory = context_.surroundings.memory_of(pages);
  std::vector<Page> shared;
  uint32_t swapped = 0;
  for (size_t index = 0; index < pages.size(); ++index) {
    if (memory[index].is_shared) {
      shared.push_back(pages[index]);
      continue;
    }
    examined_.push_back({pages[index], memory[index]});
    if (!memory[index].is_present() && swapped < channel::kOrderPages)
      context_.channel.orders[order].pages[swapped++].slot = pages[index];
  }
  if (!is_examining()) return shared;
  const Page first = examined_.front().page;
  context_.channel.orders[order].step_count = 0;
  context_.channel.migrations[order] = {.pages = {first, examined_.back().page + 1 - first},
                                        .swapped = swapped};
  return shared;
}

Examiner::Findings Examiner::finish() {
  std::vector<Page> pages;
  for (const Examined& each : examined_) pages.push_back(each.page);
  const std::vector<PhysicalPage> memory = context_.surroundings.memory_of(pages);
  Findings findings;
  for (size_t index = 0; index < pages.size(); ++index) {
    const PhysicalPage before = examined_[index].before;
    const bool has_moved =
        before.is_present() && memory[index].is_present() && memory[index].number != before.number;
    if (has_moved) {
      unexamined_.erase(pages[index]);
      context_.table.inherited.lent.forget(pages[index]);
    }
    if (take_victim(pages[index])) (has_moved ? findings.free : findings.held).push_back(pages[index]);
  }
  examined_.clear();
  return findings;
}

// A write would make a copy, so the pages are guarded. One that is written just before that may be one that
// must stay writable, and is no longer shared. Its writer waits while the channel says so, and only a look
// that comes after that can rule it out.
void Examiner::leave_to_children(std::span<const Page> pages) {
  if (pages.empty()) return;
  InheritedPages& inherited = context_.table.inherited;
  std::vector<ResidentRun> runs;
  context_.gate.close();
  context_.channel.getting_zeros = PageRange{pages.front(), pages.back() + 1 - pages.front()};
  const std::vector<PhysicalPage> before = context_.surroundings.memory_of(pages);
  for (size_t index = 0; index < pages.size(); ++index) {
    if (before[index].is_shared && !context_.channel.staying_at_fork.test(pages[index]))
      append_resident(runs, pages[index], /*dirty=*/true);
  }
  for (const ResidentRun& run : runs) inherited.guard_parent(context_.channel, {&run, 1}, context_.space);
  const std::vector<PhysicalPage> memory = context_.surroundings.memory_of(pages);
  for (size_t index = 0; index < pages.size(); ++index) {
    const Page page = pages[index];
    if (memory[index].is_shared) {
      context_.table.set_state(page, PageState::shared_dirty);
      shared_.insert(page);
      if (context_.replicas.record.fork != 0) unsought_.insert(page);
    } else {
      victims_.insert(page);
      if (context_.space.unprotect({page, 1})) inherited.on_write(page);
    }
  }
  context_.channel.getting_zeros = PageRange{};
}

void Examiner::excuse_inherited_pages(Instant now) {
  if (search_ && !search_->is_done) return;
  InheritedPages& inherited = context_.table.inherited;
  for (const Page page : search_ ? search_->inherited : std::vector<Page>()) {
    if (context_.table.state(page) != PageState::shared_dirty) continue;
    excuse(page);
    if (inherited.is_guarded(page)) inherited.note_untouched(page);
  }
  search_.reset();
  sought_.clear();
  if (unsought_.empty() || now < next_search_) return;
  const auto end = std::ranges::next(unsought_.begin(), kPagesInASearch, unsought_.end());
  sought_.assign(unsought_.begin(), end);
  unsought_.erase(unsought_.begin(), end);
  search_ = context_.surroundings.find_inherited(sought_);
  next_search_ = now + kBetweenSearches;
}

// They take the frames that its quota still has, and beyond those only a quarter of the free ones, so that no
// fault waits for them all to leave.
Instant Examiner::look_at_shared(Instant now) {
  if (context_.table.count(PageState::shared_dirty) == 0) {
    shared_.clear();
    unsought_.clear();
    is_taking_back_ = false;
    return kNever;
  }
  if (now < next_look_) return is_taking_back_ ? next_look_ : next_look_ + kBetweenIdleLooks;
  excuse_inherited_pages(now);
  std::vector<Page> pages;
  auto next = shared_.lower_bound(next_shared_);
  while (next != shared_.end() && pages.size() < kPagesInALook) {
    if (context_.table.state(*next) == PageState::shared_dirty) {
      pages.push_back(*next++);
    } else {
      next = shared_.erase(next);
    }
  }
  next_shared_ = next != shared_.end() ? *next : 0;

  const std::vector<PhysicalPage> memory = context_.surroundings.memory_of(pages);
  std::vector<Page> alone;
  for (size_t index = 0; index < pages.size(); ++index) {
    if (memory[index].is_present() && (!memory[index].is_shared || !must_examine(pages[index])))
      alone.push_back(pages[index]);
  }
  // An examination unmaps every page in its window for a while, which says nothing of the children.
  const size_t seen =
      is_examining() ? std::ranges::count_if(memory, &PhysicalPage::is_present) : pages.size();
  is_taking_back_ = alone.size() >= (seen + 7) / 8;
  const uint64_t free_frames = context_.free_frames();
  const uint64_t granted = alone.empty() ? 0 : context_.frames.ask_for_mapped(alone.size());
  const size_t frames = std::min<size_t>(granted + (free_frames / 4), alone.size());
  if (frames < alone.size()) next_shared_ = alone[frames];
  for (const Page page : std::span(alone).first(frames)) {
    shared_.erase(page);
    add_victim(page);
    if (!must_examine(page)) context_.table.inherited.lent.lend(page);
  }
  next_look_ = now + (!is_taking_back_ ? kBetweenLooksAtShared : frames == 0 ? kWaitForFreeFrames : 0ms);
  return next_look_;
}

bool Examiner::is_taking_many_back(Instant now) {
  if (context_.table.count(PageState::shared_dirty) <= context_.frames.loose_copies()) return false;
  if (!is_taking_back_) next_look_ = now;
  look_at_shared(now);
  return is_taking_back_;
}

void Examiner::take_back(Page page) {
  shared_.erase(page);
  context_.table.set_state(page, PageState::dirty);
  context_.policy.keep(page);
}

}  // namespace farfence::host
