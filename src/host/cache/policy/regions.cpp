#include "host/cache/policy/regions.h"

#include <algorithm>
#include <utility>

namespace farfence::host {
namespace {

constexpr size_t kFewestGuesses = 4;
constexpr size_t kMostGuesses = 64;
constexpr size_t kMostWatched = 32;
constexpr size_t kLongestReach = 6;
constexpr uint64_t kRegionsAwaited = 3;
constexpr Duration kLongestLife = 2s;  // Of a guess.
constexpr Duration kReadWithin = 50ms;
constexpr int kDrawsForMarker = 32;
constexpr size_t kRecentRuns = 64;
constexpr int kRunsToWatch = 2;
constexpr int kErrorsToStart = 4;  // Its credit must be able to pay for so many.
constexpr int kEagerCredit = 2;    // To start. It doubles with each false start.
constexpr int kMostCredit = 64;
constexpr int kWrittenMarkers = 4;

}  // namespace

const Regions::Guess* Regions::guess_for(Page page) const {
  const auto found = std::ranges::find(guesses_, region_of(page), &Guess::region);
  return found == guesses_.end() ? nullptr : &*found;
}

bool Regions::is_marker(Page page) const {
  return has_fetched_around(page) && guess_for(page)->marker == page;
}

bool Regions::has_fetched_around(Page page) const {
  const Guess* const guess = guess_for(page);
  return guess != nullptr && guess->fetched != 0;
}

void Regions::note_wanted(PageRange pages, Instant now) {
  for (std::deque<Guess>* const list : {&guesses_, &watched_}) {
    for (Guess& guess : *list) {
      if (!guess.marker || !pages.contains(*guess.marker) || guess.came_true()) continue;
      guess.reached_at = now;
      writing_ = std::max(writing_ - 1, 0);
      leads_.push_back(guess.lead);
    }
  }
}

// A marker comes in clean, so its write shows even while the rest come in writable.
void Regions::note_write(Page page) {
  if (!following_) return;
  for (Guess& guess : guesses_) {
    if (guess.marker == page && !std::exchange(guess.written, true))
      writing_ = std::min(writing_ + 2, 2 * kWrittenMarkers);
  }
}

void Regions::advance(PageRange wanted, Instant now, uint64_t budget, ReadAhead& ahead) {
  now_ = now;
  forget_old_guesses();
  const size_t most_guesses = std::min<size_t>(budget * 3 / 2 / kRegionPages, kMostGuesses);
  const std::vector<Lead> leads = std::exchange(leads_, {});
  judge(most_guesses);
  if (most_guesses < kFewestGuesses) {
    following_ = false;
    return;
  }
  for (const auto [from, reach] : leads) {
    const auto further =
        static_cast<uint32_t>(std::min({size_t{reach} + 1, most_guesses / 3, kLongestReach}));
    for (uint64_t step = from; step <= from + reach; ++step) {
      const std::optional<Page> region = course_.region_at(step);
      if (region && guess_for(*region) == nullptr) guess(*region, {step, further}, wanted, ahead);
    }
  }
  const Page here = region_of(wanted.first);
  if (guess_for(here) == nullptr) watch(here, wanted);
  if (following_ && writing_ > kWrittenMarkers) ahead.for_write = true;
  if (!is_marker(wanted.first)) return;
  // Its thread would soon catch up with the read-ahead, and then be woken by every message.
  const Guess* const awaited =
      guess_for(course_.region_at(guess_for(here)->lead.step + kRegionsAwaited).value_or(here));
  ahead.batch_end = awaited != nullptr ? awaited->last : wanted.first;
}

bool Regions::is_fetchable(Page page, PageRange wanted) const {
  return course_.includes(page) && !wanted.contains(page) && !queues_.is_resident(page) && is_stored_(page);
}

// A region with little to fetch mostly gets none.
std::optional<Page> Regions::draw_marker(Page region, PageRange wanted) {
  for (int draws = 0; draws < kDrawsForMarker; ++draws) {
    const Page page = region + static_cast<Page>(dice_.below(kRegionPages));
    if (is_fetchable(page, wanted)) return page;
  }
  return std::nullopt;
}

void Regions::watch(Page region, PageRange wanted) {
  if (std::ranges::count(watched_, region, &Guess::region) != 0) return;
  // A few lone misses can pass for runs, and would put the region in the wrong place in the course.
  recent_runs_.push_back(region);
  if (recent_runs_.size() > kRecentRuns) recent_runs_.pop_front();
  if (std::ranges::count(recent_runs_, region) < kRunsToWatch) return;
  const std::optional<uint64_t> step = course_.enter(region);
  watched_.push_back({region, now_, step ? draw_marker(region, wanted) : std::nullopt, {step.value_or(0)}});
  if (watched_.size() > kMostWatched) watched_.pop_front();
}

void Regions::guess(Page region, Lead lead, PageRange wanted, ReadAhead& ahead) {
  if (std::ranges::count(watched_, region, &Guess::region) == 0) course_.repeat(lead.step);
  Guess& guess = guesses_.emplace_back(region, now_, draw_marker(region, wanted), lead);
  if (!guess.marker) return;
  for (Page page = region; page < region + kRegionPages; ++page) {
    if (!is_fetchable(page, wanted)) continue;
    if (!following_) {
      course_.relearn(page);
    } else if (page != guess.marker) {
      if (guess.fetched == 0 || guess.last + 1 != page) ahead.ranges.push_back({page, 0});
      ++ahead.ranges.back().count;
      ++guess.fetched;
      guess.last = page;
    }
  }
}

// They are not judged: that a sweep has ended says nothing against following the next.
void Regions::forget_old_guesses() {
  for (; !guesses_.empty() && now_ - guesses_.front().made_at > kLongestLife; guesses_.pop_front()) {
    if (judged_ != 0) {
      --judged_;
    } else if (!guesses_.front().came_true()) {
      tally_.count_wasted(guesses_.front().fetched);
    }
  }
  while (!watched_.empty() && now_ - watched_.front().made_at > kLongestLife) watched_.pop_front();
}

// Threads that share a sweep do not keep in step, so a region is needed for a while after its marker.
uint64_t Regions::pages_waiting(Instant now) const {
  uint64_t pages = 0;
  for (const Guess& guess : guesses_) {
    if (now - guess.made_at < kLongestLife && now - kReadWithin < guess.reached_at) pages += guess.fetched;
  }
  return std::min(pages, guesses_.size() * kRegionPages / 2);
}

// In their order, or the true ones would always be heard first.
void Regions::judge(size_t most_guesses) {
  const int cost = course_.cost_of_error();
  for (; judged_ < guesses_.size(); ++judged_) {
    const Guess& guess = guesses_[judged_];
    if (!guess.marker) continue;
    if (!guess.came_true() && guesses_.size() - judged_ <= most_guesses) break;
    if (!guess.came_true()) {
      tally_.count_wasted(guess.fetched);
      course_.note_error(guess.lead.step);
    }
    credit_ = std::clamp(credit_ + (guess.came_true() ? 1 : -cost), 0, kMostCredit);
    if (following_ && credit_ == 0) false_starts_ = std::min(false_starts_ + 1, kErrorsToStart);
    if (credit_ == kMostCredit) false_starts_ = 0;
    const int to_start =
        std::min(kErrorsToStart * cost, eager_ ? kEagerCredit << false_starts_ : kMostCredit);
    following_ = credit_ >= (following_ ? 1 : to_start);
  }
  for (; guesses_.size() > most_guesses; --judged_) guesses_.pop_front();
}

}  // namespace farfence::host
