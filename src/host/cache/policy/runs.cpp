#include "host/cache/policy/runs.h"

#include <algorithm>
#include <utility>

namespace farfence::host {
namespace {

constexpr uint32_t kEarlyMisses = RunLengths::kEarlyMisses;
constexpr uint32_t kShortestScannedRun = 40;  // A shorter one is more likely a service's large object.
constexpr uint32_t kLongestRun = 2048;
constexpr size_t kRunsRemembered = 1024;
constexpr uint64_t kLeastPatience = 24;  // In runs begun.
constexpr uint32_t kRunsHead = 8;
constexpr size_t kCommonRuns = 16;
constexpr Duration kCommonWithin = 2s;
constexpr uint64_t kMostSharers = 32;
constexpr uint32_t kFewestFetchedEarly = 16;
constexpr size_t kRunsSearchedForWrite = 32;

}  // namespace

// Pages to fetch after the one missed. The first few come singly, to tell how many misses make a run.
uint32_t PageRuns::Run::next_step() const {
  if (reached < kEarlyMisses) return 0;
  if (reached > expected) return (reached - expected) / 2;
  const uint32_t left = expected - reached;
  return left > expected / 8 ? left / 2 : left * 3 / 4;
}

std::optional<PageRuns::Step> PageRuns::on_miss(Page page, bool write, Instant now, uint64_t budget) {
  Run& run = run_for(page);
  if (run.reached == kEarlyMisses && !runs_are_common(run, now)) {
    run.closed = true;
    return std::nullopt;
  }
  if (has_outgrown(run)) return Step{.outgrown = std::max(run.chained, run.behind) + run.reached};
  run.writes += write ? 1 : 0;
  const bool still_writes = run.writes > std::max(std::exchange(run.writes_before_step, run.writes), 1U);
  Step step{.write = write || still_writes};

  const uint64_t sharers =
      run.reached > kEarlyMisses ? std::min(steps_ - run.last_step + 1, kMostSharers) : 2;
  const auto most = static_cast<uint32_t>(
      std::min<uint64_t>({budget / sharers + 1, kLongestRun - run.reached, kArenaPages - page - 1}));
  if (run.expected == 0 && run.reached <= kEarlyMisses) apply_plan(run, most, step);
  step.fetch = {page + 1, run.trusted ? run.expected - run.reached : std::min(run.next_step(), most)};
  run.asked = run.reached + step.fetch.count;
  const auto is_hidden = [&] { return run.next() == kArenaPages || queues_.is_resident(run.next()); };
  // A block's header is often resident by itself.
  if (run.asked >= kEarlyMisses && run.asked < run.expected && is_hidden() && run.next() < kArenaPages)
    ++run.asked;
  run.hidden = is_hidden();
  awaited_[run.next()] = run.number;
  if (run.expected == 0 && run.reached < kEarlyMisses) return std::nullopt;

  run.last_step = ++steps_;
  step.scan = std::max(run.expected != 0 ? usual().pages : 0, run.asked) >= kShortestScannedRun;
  return step;
}

// Where most runs are short, one thread may still write far, as a JVM's allocator does while its collector
// marks. Fetched by their plan, it would miss every few pages.
bool PageRuns::has_outgrown(const Run& run) const {
  const uint32_t planned = usual().pages;
  const bool among_short_runs = planned != 0 && planned < kShortestScannedRun;
  return run.reached > kLongestRun || run.behind > 2 * kLongestRun ||
         (among_short_runs && run.chained > std::max(2 * kRunsHead, 2 * planned));
}

void PageRuns::apply_plan(Run& run, uint32_t most, Step& step) {
  const RunLengths::Plan& plan = run.behind != 0 ? usual() : lengths_.plan(run.reached);
  if (plan.pages == 0 || most == 0) return;
  const uint32_t pages =
      run.behind != 0 ? std::max({plan.pages / 2, run.behind / 4, kEarlyMisses}) : plan.pages;
  run.expected = std::min(pages, run.reached + most);
  // Pages fetched past a block's end would make the next block's first miss late, and its fetch overshoot
  // more.
  const auto line = alignment_.end_of_block(run.first + run.reached, plan.pages);
  if (line) run.expected = std::min(run.expected, *line - run.first);
  if (run.after_jump) alignment_.note_start(run.first);
  step.run = {run.first, run.expected};
  run.trusted =
      !run.after_jump || queues_.is_resident(run.first + run.reached) || !lengths_.take_turn_to_measure();
  if (!run.trusted) return;
  step.write |= plan.rewritten;
  tally_.count_wasted(plan.waste * (run.expected - run.reached));
}

bool PageRuns::leave_for_measuring() {
  if (++fetched_early_ <= std::max(lengths_.between_measurements(), kFewestFetchedEarly)) return false;
  fetched_early_ = 0;
  lengths_.measure_next();
  return true;
}

void PageRuns::note_write(Page page) {
  if (third_misses_.size() < kCommonRuns) return;
  for (size_t back = 1; back <= std::min(runs_.size(), kRunsSearchedForWrite); ++back) {
    Run& run = runs_[runs_.size() - back];
    if (PageRange{run.first, run.asked}.contains(page)) ++run.writes;
  }
}

// A process that begins only a few is better served by streams, which keep ahead of their readers.
bool PageRuns::runs_are_common(const Run& run, Instant now) {
  if (run.after_jump) third_misses_.push_back(now);  // A loop's misses begin where its resident part ends.
  if (third_misses_.size() > kCommonRuns) third_misses_.pop_front();
  if (third_misses_.size() < kCommonRuns) return false;
  return usual().pages != 0 || now - third_misses_.front() < kCommonWithin;
}

PageRuns::Run& PageRuns::run_for(Page page) {
  const auto awaited = awaited_.extract(page);
  if (!awaited) return begin(page, 0, 0);
  Run& run = runs_[awaited.mapped() - forgotten_];
  const uint64_t pause = begun() - run.last_active;
  if (run.asked >= kEarlyMisses && run.asked <= kRunsHead + run.expected / 2) note_pause(pause);
  // At a run's end, a miss that comes late is its neighbour's first.
  const bool ended = run.asked == run.expected && pause > side_by_side_ + 1;
  const uint32_t chained = run.chained != 0 || run.writes > 1 ? run.chained + run.asked : 0;
  if (run.closed || ended) return begin(page, 0, chained);
  if (run.trusted) return begin(page, run.behind + run.asked, chained);
  run.reached = ++run.asked;
  run.last_active = begun();
  return run;
}

// Follows a high quantile, since a miss can continue an old run by chance.
void PageRuns::note_pause(uint64_t pause) {
  if (pause > side_by_side_) {
    side_by_side_ = std::min(pause, side_by_side_ + 2 + side_by_side_ / 8);
  } else if (pause < side_by_side_) {
    side_by_side_ -= 1 + side_by_side_ / 32;
  }
}

PageRuns::Run& PageRuns::begin(Page page, uint32_t behind, uint32_t chained) {
  close_idle_runs();
  if (runs_.size() == kRunsRemembered) {
    const auto awaited = awaited_.find(runs_.front().next());
    if (awaited != awaited_.end() && awaited->second == forgotten_) awaited_.erase(awaited);
    runs_.pop_front();
    first_open_ = std::max(first_open_, ++forgotten_);
  }
  return runs_.emplace_back(Run{.number = begun(),
                                .first = page,
                                .behind = behind,
                                .chained = chained,
                                .last_active = begun() + 1,
                                .after_jump = behind == 0 && (page == 0 || !queues_.is_resident(page - 1))});
}

void PageRuns::close_idle_runs() {
  const uint64_t patience = std::clamp<uint64_t>(2 * side_by_side_, kLeastPatience, kRunsRemembered / 2);
  for (; first_open_ < begun(); ++first_open_) {
    Run& run = runs_[first_open_ - forgotten_];
    if (begun() - run.last_active < patience) break;
    if (!std::exchange(run.closed, true)) learn_from(run);
  }
}

// A length is rounded up, because a plan that falls short costs a second fetch.
void PageRuns::learn_from(const Run& run) {
  if (!run.trusted) tally_.count_wasted((run.asked - run.reached) / 2.0);
  if (!run.after_jump && usual().pages != 0) return;
  if (run.hidden && run.asked > 1 && run.asked < run.expected) return;
  // A trusted run says nothing of the plan that it was fetched by, but it did get past the earlier misses.
  lengths_.add({std::min(run.asked, kLongestRun), run.writes > 1},
               std::min(run.reached - (run.trusted ? 1 : 0), kEarlyMisses));
}

}  // namespace farfence::host
