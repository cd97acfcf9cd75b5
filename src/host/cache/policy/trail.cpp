#include "host/cache/policy/trail.h"

#include <algorithm>

namespace farfence::host {
namespace {

constexpr size_t kMostEntries = 1 << 19;  // 128 GiB in runs of 256 KiB, for some 14 MiB.
constexpr uint64_t kReach = 2048;         // In pages: 2.7 ms of a 25 Gbit/s link.
constexpr uint64_t kMostEntriesSearched = 128;
constexpr unsigned kMostAddedAtOnce = 3;  // Frames must be found for them.
constexpr double kPredictionsJudged = 48;
constexpr double kAccuracyToStart = 0.9;
constexpr double kAccuracyToStop = 0.8;

}  // namespace

std::optional<PageRange> Trail::fetched_run(Page page) const {
  if (pages_predicted_ == 0) return std::nullopt;
  const auto found = latest_.find(page);
  if (found == latest_.end() || at(found->second).state != State::fetched) return std::nullopt;
  return PageRange{page, at(found->second).pages};
}

Trail::NextRuns Trail::record(PageRange run, uint64_t budget) {
  pages_recorded_ += run.count;
  const std::optional<uint64_t> earlier = entry_holding(run.first);
  if (earlier && (at(*earlier).state == State::predicted || at(*earlier).state == State::fetched)) {
    score(true);
    settle(at(*earlier), State::idle);
  }
  expire_predictions(2 * budget);
  append(run);
  return earlier ? predict_from(std::max(*earlier + 1, forgotten_), budget) : NextRuns();
}

void Trail::pass_over(PageRange run) { at(latest_.at(run.first)).state = State::predicted; }

std::optional<uint64_t> Trail::entry_holding(Page page) const {
  auto found = latest_.upper_bound(page);
  if (found == latest_.begin()) return std::nullopt;
  --found;
  return page - found->first < at(found->second).pages ? std::optional(found->second) : std::nullopt;
}

Trail::NextRuns Trail::predict_from(uint64_t entry, uint64_t budget) {
  NextRuns next;
  const uint64_t end = std::min(entry + kMostEntriesSearched, forgotten_ + log_.size() - 1);
  unsigned added = 0;
  for (uint64_t passed = 0; entry < end && added < kMostAddedAtOnce && passed < std::min(kReach, budget / 2);
       ++entry) {
    Entry& later = at(entry);
    if (later.state == State::superseded) continue;
    passed += later.pages;
    // A run with its first page resident would not show that it had begun.
    if (later.state != State::idle || queues_.is_resident(later.first)) continue;
    if (pages_predicted_ + later.pages > budget) break;
    later.state = following_ && later.pages > 1 ? State::fetched : State::predicted;
    ++added;
    pages_predicted_ += later.pages;
    predictions_.push_back({entry, pages_recorded_});
    if (following_ && later.pages > 1) next.push_back({later.first, later.pages});
  }
  return next;
}

void Trail::expire_predictions(uint64_t patience) {
  for (; !predictions_.empty(); predictions_.pop_front()) {
    if (predictions_.front().entry < forgotten_) continue;
    Entry& entry = at(predictions_.front().entry);
    if (entry.state != State::predicted && entry.state != State::fetched) continue;
    if (pages_recorded_ - predictions_.front().made_at <= patience) return;
    if (entry.state == State::fetched) tally_.count_wasted(entry.pages - 1);
    score(false);
    settle(entry, State::idle);
  }
}

void Trail::settle(Entry& entry, State state) {
  if (entry.state == State::predicted || entry.state == State::fetched) pages_predicted_ -= entry.pages;
  entry.state = state;
}

void Trail::score(bool came_true) {
  accuracy_ += ((came_true ? 1 : 0) - accuracy_) / kPredictionsJudged;
  following_ = accuracy_ > (following_ ? kAccuracyToStop : kAccuracyToStart);
}

// No two entries overlap, so fetching one run never hides the start of another.
void Trail::append(PageRange run) {
  auto later = latest_.lower_bound(run.first);
  if (later != latest_.begin()) {
    Entry& before = at(std::prev(later)->second);
    if (const uint32_t room = run.first - before.first; before.pages > room) {
      settle(before, State::idle);
      before.pages = static_cast<uint16_t>(room);
    }
  }
  for (; later != latest_.end() && later->first < run.end(); later = latest_.erase(later)) {
    Entry& covered = at(later->second);
    if (covered.first != run.first &&
        (covered.state == State::fetched || queues_.place_of(covered.first) == Place::unread)) {
      run.count = covered.first - run.first;
      break;
    }
    settle(covered, State::superseded);
  }
  latest_.emplace(run.first, forgotten_ + log_.size());
  log_.push_back({run.first, static_cast<uint16_t>(run.count), State::idle});

  while (log_.size() > kMostEntries || log_.front().state == State::superseded) {
    if (log_.front().state != State::superseded) latest_.erase(log_.front().first);
    settle(log_.front(), State::superseded);
    log_.pop_front();
    ++forgotten_;
  }
}

}  // namespace farfence::host
