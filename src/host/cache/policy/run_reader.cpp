#include "host/cache/policy/run_reader.h"

#include <algorithm>
#include <span>
#include <utility>

namespace farfence::host {
namespace {

constexpr uint32_t kShortestFollowedRun = 8;
constexpr uint32_t kLongestTinyRun = 24;
constexpr Duration kMemory = 1s;
constexpr double kMissesJudged = 32;
constexpr double kShareThatExplainsAll = 0.2;
constexpr uint32_t kMostCloseMisses = 32;
constexpr uint64_t kStepsUnread = 4;
constexpr uint64_t kMostRunsAmongRegions = 16;
constexpr uint64_t kStepsOfHeadroom = 4;
constexpr uint64_t kMostHeadroom = 2048;

}  // namespace

RunReader::Outcome RunReader::on_miss(Page page, bool write, Instant now, uint64_t budget, ReadAhead& ahead) {
  // A plan for tiny runs can seem to fit a long one, which it would then fetch a page or two at a time.
  close_misses_ = page - std::exchange(last_miss_, page) <= 2 ? close_misses_ + 1 : 0;
  if (close_misses_ == kMostCloseMisses) return {.finding = Finding::stream, .stream_length = close_misses_};
  share_in_runs_ -= share_in_runs_ / kMissesJudged;
  const bool marker = awaits(page, now);
  const std::optional<PageRuns::Step> step =
      marker ? PageRuns::Step{.scan = true} : fetch_own_run(page, write, now, budget, ahead);
  const Page first = step && step->run.count != 0 ? step->run.first : page;
  const PageRange wanted{first, page + 1 + (step ? step->fetch.count : 0) - first};
  if (now < reading_until_) note_wanted(wanted, now);
  if (marker && write) note_write(page);
  // The heads of runs that are read side by side would look like a stream with a stride, as would a walk
  // over blocks' headers.
  if (!step)
    return {share_in_runs_ > kShareThatExplainsAll || pages_in_regions(now) != 0 ? Finding::object
                                                                                 : Finding::nothing};
  if (step->outgrown != 0) return {.finding = Finding::stream, .stream_length = step->outgrown};
  share_in_runs_ += 1 / kMissesJudged;
  reading_until_ = now + kMemory;
  last_step_ = std::max(step->fetch.count, step->run.count);
  ahead.for_write = step->write;
  ahead.stored_only = true;

  uint64_t pages = fetch_regions(wanted, now, budget, ahead);
  const bool in_region = upwards_.has_fetched_around(page) || as_before_.has_fetched_around(page);
  if (!in_region) pages += fetch_next_runs(step->run, budget, ahead);
  const bool scan = step->scan || in_region || pages != 0;
  pages += replacement_.expect(wanted, scan);
  if (!scan) return {Finding::object};
  ahead.patient = true;
  scanning_until_ = reading_until_;
  return {Finding::scan, pages};
}

std::optional<PageRuns::Step> RunReader::fetch_own_run(Page page, bool write, Instant now, uint64_t budget,
                                                       ReadAhead& ahead) {
  if (const auto run = trail_.fetched_run(page)) {
    if (!queues_.is_resident(page + run->count / 2)) ahead.batch_end = run->end() - 1;
    note_wanted(*run, now);
    return PageRuns::Step{.run = *run, .scan = true, .write = runs_.usual().rewritten};
  }
  const auto step = runs_.on_miss(page, write, now, budget);
  if (step && step->fetch.count != 0) {
    ahead.ranges.push_back(step->fetch);
    if (step->scan) ahead.batch_end = step->fetch.end() - 1;
  }
  return step;
}

// These two return how many pages they have asked for.
uint64_t RunReader::fetch_next_runs(PageRange run, uint64_t budget, ReadAhead& ahead) {
  if (run.count < kShortestFollowedRun) return 0;
  uint64_t pages = 0;
  for (const PageRange next : trail_.record(run, budget)) {
    if (runs_.leave_for_measuring()) {
      trail_.pass_over(next);
    } else {
      pages += replacement_.expect(ahead.ranges.emplace_back(next.first + 1, next.count - 1), true);
    }
  }
  return pages;
}

uint64_t RunReader::fetch_regions(PageRange wanted, Instant now, uint64_t budget, ReadAhead& ahead) {
  const size_t own = ahead.ranges.size();
  if (const uint32_t usual = runs_.usual().pages; usual > RunLengths::kEarlyMisses)
    upwards_.set_eager(usual <= kLongestTinyRun);
  upwards_.advance(wanted, now, budget, ahead);
  if (!upwards_.following()) as_before_.advance(wanted, now, budget, ahead);
  uint64_t pages = 0;
  for (const PageRange range : std::span(ahead.ranges).subspan(own))
    pages += replacement_.expect(range, true);
  return pages;
}

void RunReader::note_write(Page page) {
  runs_.note_write(page);
  upwards_.note_write(page);
  as_before_.note_write(page);
}

bool RunReader::awaits(Page page, Instant now) const {
  return now < reading_until_ && (upwards_.is_marker(page) || as_before_.is_marker(page));
}

void RunReader::note_streamed(Page page, const ReadAhead& ahead, Instant now) {
  if (now >= reading_until_) return;
  note_wanted({page, 1}, now);
  for (const PageRange range : ahead.ranges) note_wanted(range, now);
}

void RunReader::note_wanted(PageRange pages, Instant now) {
  last_pass_.note_wanted(pages);
  upwards_.note_wanted(pages, now);
  as_before_.note_wanted(pages, now);
}

uint64_t RunReader::most_unread(Instant now) const {
  if (now >= reading_until_) return 0;
  const uint64_t in_regions = pages_in_regions(now);
  const uint64_t side_by_side =
      in_regions != 0 ? std::min(runs_.side_by_side(), kMostRunsAmongRegions) : runs_.side_by_side();
  return trail_.pages_waiting() + in_regions + (kStepsUnread + 2 * side_by_side) * usual_step();
}

uint64_t RunReader::headroom(Instant now) const {
  if (!is_scanning(now)) return 0;
  return std::min(pages_in_regions(now) + (kStepsOfHeadroom + runs_.side_by_side() / 2) * usual_step(),
                  kMostHeadroom);
}

uint64_t RunReader::pages_in_regions(Instant now) const {
  return std::max(upwards_.pages_waiting(now), as_before_.pages_waiting(now));
}

uint64_t RunReader::usual_step() const { return std::max(runs_.usual().pages, last_step_); }

}  // namespace farfence::host
