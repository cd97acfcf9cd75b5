#include "host/paging/fetching/prefetch.h"

#include <algorithm>

#include "host/paging/fetching/may_load.h"

namespace farfence::host {
namespace {

constexpr uint64_t kFramesLeftForDemand = 8;
constexpr uint64_t kFramesWorthResuming = 60;  // So that messages are full.
constexpr uint64_t kMostFramesAtOnce = 240;    // So that the lock is not held for long.
constexpr uint64_t kMostWarming = 1024;  // Pages on their way. A scan that begins would queue behind them.

}  // namespace

void Prefetch::start_batch(const Fault& marker, const ReadAhead& ahead, Instant now) {
  enlist(ahead);
  loader_.await(marker.page, marker.write, now);
  if (const auto last = std::find_if(waiting_.rbegin(), waiting_.rend(),
                                     [&](const Wish& wish) { return wish.page == *ahead.batch_end; });
      last != waiting_.rend()) {
    waiting_.insert(last.base(), {.page = marker.page, .marker = true});
  } else {
    loader_.ahead().add_after(*ahead.batch_end, marker.page);
  }
  grant_waiting();
  queued_ = true;
}

void Prefetch::start(const ReadAhead& ahead) {
  if (ahead.ranges.empty() || context_.frozen()) return;
  if (ahead.patient && !context_.run.latency_class) {
    enlist(ahead);
    return grant_waiting();
  }
  uint64_t pages = 0;
  for (const PageRange range : ahead.ranges) pages += range.count;
  ask_for_frames(pages);

  const bool may_dirty = !eviction_.short_of_replicas();
  uint64_t free_frames = context_.free_frames();
  for (const PageRange range : ahead.ranges) {
    for (Page page = range.first; page != range.end(); ++page) {
      if (!grant({page, ahead.for_write, ahead.stored_only}, may_dirty, free_frames)) return;
    }
  }
}

void Prefetch::resume() {
  if (context_.frozen()) waiting_.clear();
  if (context_.free_frames() >= kFramesLeftForDemand + std::min(waiting_.size(), kFramesWorthResuming))
    grant_waiting();
  if (Departures& departures = eviction_.departures();
      departures.are_wanted() && !context_.call_in_progress && !context_.frozen())
    start(departures.take(minus_or_zero(context_.free_frames(), kFramesLeftForDemand)));
  if (waiting_.empty() && !context_.call_in_progress && !context_.frozen()) warm();
  queued_ = false;  // The caller is the upkeep.
}

// These go as any read-ahead does, so they yield the link to misses.
void Prefetch::warm() {
  const PageTable& table = context_.table;
  if (table.count(PageState::loading) > kMostWarming || table.unrecovered_pages() != 0) return;
  const uint64_t frames = context_.frames.frames_to_warm(table.held() + context_.policy.headroom());
  if (frames == 0) return;
  ReadAhead ahead;
  if (!context_.policy.choose_to_warm(frames, [&](Extent extent) { return table.written(extent); }, ahead))
    context_.frames.end_warming();
  start(ahead);
}

void Prefetch::enlist(const ReadAhead& ahead) {
  // More than all streams' windows together: these have been overtaken.
  if (waiting_.size() > context_.frames.target() / 2) waiting_.clear();
  for (const PageRange range : ahead.ranges) {
    for (Page page = range.first; page != range.end(); ++page)
      waiting_.push_back({page, ahead.for_write, ahead.stored_only});
  }
  ask_for_frames(waiting_.size());
}

void Prefetch::ask_for_frames(uint64_t pages) {
  const uint64_t wanted = pages + kFramesLeftForDemand;
  if (context_.free_frames() < wanted) context_.frames.ask(wanted - context_.free_frames());
}

void Prefetch::grant_waiting() {
  const bool may_dirty = !eviction_.short_of_replicas();
  uint64_t free_frames = std::min(context_.free_frames(), kFramesLeftForDemand + kMostFramesAtOnce);
  while (!waiting_.empty() && grant(waiting_.front(), may_dirty, free_frames)) waiting_.pop_front();
}

bool Prefetch::grant(Wish wish, bool may_dirty, uint64_t& free_frames) {
  const Page page = wish.page;
  if (wish.marker) {
    loader_.ahead().add(page);
    return true;
  }
  if (!may_load(context_, page) || context_.table.state(page) != PageState::absent ||
      !context_.table.inherited.may_load(context_.table, context_.frames)) {
    return true;
  }
  const wire::Version version = context_.table.version(page);
  if (version == kLostVersion) return true;
  if (version == 0 &&
      (wish.stored_only || !(wish.write ? context_.may_dirty(page) : context_.is_writable(page))))
    return true;
  if (free_frames <= kFramesLeftForDemand) return false;
  // Plain misses take frames and pages meanwhile.
  if (!loader_.read_ahead(page, may_dirty && (wish.write || version == 0),
                          context_.allowance_but_for(kFramesLeftForDemand)))
    return context_.table.state(page) != PageState::absent;
  queued_ = true;
  --free_frames;
  return true;
}

}  // namespace farfence::host
