#include "host/paging/inherited_pages.h"

#include "host/paging/page_table.h"

namespace farfence::host {
namespace {

// A write goes ahead after this long, since whatever keeps pages from leaving may be waiting for the writer.
constexpr Duration kLongestWait = 500ms;
constexpr size_t kLongestSearch = 64;

// What lies between the runs is protected already, or absent. But a call fails at a mapping that is not far.
bool protect(std::span<const PageRange> runs, AddressSpace& space) {
  if (runs.empty() || space.protect({runs.front().first, runs.back().end() - runs.front().first}))
    return true;
  if (runs.size() == 1) return false;
  const bool first_half = protect(runs.first(runs.size() / 2), space);
  return protect(runs.subspan(runs.size() / 2), space) && first_half;
}

// Shared pages stay in memory even if the parent gives up its frames for the child. So a child that has pages
// to give up needs its frames for those.
uint64_t frames_for_copies(const FrameAccount& frames) {
  return frames.allowance() > frames.target() + frames.loose_copies() ? 0 : frames.backed();
}

uint64_t most_own_pages(const FrameAccount& frames) {
  return frames_for_copies(frames) + frames.loose_copies() / 2;
}

bool is_mapped_in_frame(PageState state) { return is_mapped(state) && state != PageState::shared_dirty; }

}  // namespace

void InheritedPages::mark_guarded(channel::PageBits& guarded, std::span<const ResidentRun> resident) {
  for (const ResidentRun& run : resident) {
    if (run.dirty) guarded.set(run.pages, true);
  }
}

// A page that was in the outbox too has lost its mark on being entered.
void InheritedPages::guard(std::span<const ResidentRun> resident, AddressSpace& space,
                           const FrameAccount& frames) {
  if (guarded_ == nullptr) return;
  std::vector<PageRange> dirty;
  uint64_t inherited = 0;
  for (const ResidentRun& run : resident) {
    inherited += run.pages.count;
    if (run.dirty) dirty.push_back(run.pages);
  }
  mark_guarded(*guarded_, resident);
  if (inherited <= frames.loose_copies() || !protect(dirty, space)) return;
  for (const PageRange run : dirty) {
    for (Page page = run.first; page < run.end(); ++page) untouched_.insert(page);
  }
}

void InheritedPages::recover(Page page, bool is_untouched) {
  if (counting_) own_.erase(page);
  if (was_rationed_) lent.lend(page);
  if (is_untouched && is_guarded(page)) untouched_.insert(page);
}

void InheritedPages::guard_parent(channel::Channel& channel, std::span<const ResidentRun> dirty,
                                  AddressSpace& space) {
  channel.guarded_as_parent = true;
  guarded_ = &channel.guarded;
  mark_guarded(*guarded_, dirty);
  std::vector<PageRange> runs;
  for (const ResidentRun& run : dirty) runs.push_back(run.pages);
  protect(runs, space);
}

void InheritedPages::release(PageRange pages, AddressSpace& space) const {
  if (guarded_ != nullptr && !guarded_->all(false, pages)) std::ignore = space.unprotect(pages);
}

void InheritedPages::start_counting(const PageTable& table) {
  counting_ = guarded_ != nullptr;
  first_outbox_ = table.count(PageState::outbox);
}

void InheritedPages::review(const PageTable& table, const FrameAccount& frames) {
  if (!counting_ || table.held() > frames.backed() + frames.loose_copies()) return;
  counting_ = false;
  own_.clear();
}

// A page that comes back from an order is pinned, and is not counted, since no wait would make it leave.
void InheritedPages::follow(Page page, PageState before, PageState state) {
  if (!is_mapped_dirty(state) && state != PageState::moving && guarded_->test(page))
    guarded_->set(page, false);
  if (is_mapped_dirty(before) && !is_mapped_dirty(state)) untouched_.erase(page);
  if (is_mapped_in_frame(before) && !is_mapped_in_frame(state)) {
    // A child that discards its parent's page has no frame for another.
    if (counting_ && state == PageState::absent && !own_.contains(page)) lent.lend(page);
    lent.on_leaving(page);
  }
  if (!counting_) return;
  if (before == PageState::outbox) ++departures_;
  if (!is_mapped(state)) {
    own_.erase(page);
  } else if (state == PageState::unprotecting || (is_queued(state) && !is_mapped(before))) {
    own_.insert(page);
  }
}

void InheritedPages::on_write(Page page) {
  if (!is_guarded(page)) return;
  guarded_->set(page, false);
  untouched_.erase(page);
  if (counting_) own_.insert(page);
}

void InheritedPages::on_lift(Page page) {
  if (untouched_.contains(page)) lifted_.insert(page);
  on_write(page);
}

bool InheritedPages::may_copy(Page page, FrameAccount& frames, Instant now) {
  const auto has_room = [&] { return own_.size() < most_own_pages(frames); };
  if (!counting_ || own_.contains(page)) return true;
  if (!has_room() && waiting_since_ == kNever) {
    waiting_since_ = now;
    frames.end_grace();
  }
  if (!has_room() && now - waiting_since_ < kLongestWait) return false;
  waiting_since_ = kNever;
  return true;
}

bool InheritedPages::may_load(const PageTable& table, const FrameAccount& frames) const {
  return !counting_ || own_.size() + table.count(PageState::loading) < most_own_pages(frames);
}

// A full outbox from the parent shrinks at half the pace, so that copies can leave meanwhile.
bool InheritedPages::may_move_more(const PageTable& table, const FrameAccount& frames) const {
  const uint64_t leaving = table.count(PageState::moving) + table.count(PageState::outbox);
  return !counting_ || leaving < frames.loose_copies() / 2 || leaving + departures_ / 2 < first_outbox_;
}

bool InheritedPages::has_many_copies(const FrameAccount& frames) const {
  return own_.size() > frames_for_copies(frames) + frames.loose_copies() / 4;
}

std::optional<Page> InheritedPages::next_copy(const PageTable& table) {
  for (size_t seen = 0; seen < std::min(own_.size(), kLongestSearch); ++seen) {
    const auto next = own_.upper_bound(hand_);
    hand_ = next != own_.end() ? *next : *own_.begin();
    if (const PageState state = table.state(hand_); is_queued(state) && !is_in_call(state)) return hand_;
  }
  return std::nullopt;
}

}  // namespace farfence::host
