#include "host/cache/policy/dense_blocks.h"

#include <algorithm>
#include <utility>

namespace farfence::host {
namespace {

// So many of a block's misses among so many of any. By chance that is rare unless few blocks miss at all.
constexpr uint32_t kMissesOfDenseBlock = 6;
constexpr uint64_t kMissesRemembered = 256;
constexpr size_t kFewestAbsent = 16;
constexpr int kCostOfFalseGuess = 2;
constexpr int kFullCredit = 64;
constexpr uint64_t kQuotaForEachStay = 8;
constexpr uint64_t kLeastStay = 256;
constexpr uint64_t kMostStay = 16384;  // Each of Go's processors takes 128 pages at a time.
constexpr uint64_t kEvictionsForEachPage = 8;
constexpr uint64_t kBlocksWatchedAbove = 2;
constexpr uint64_t kMostBlocksAbove = 24;
constexpr uint64_t kMostFetchedAtOnce = 256;  // A service's read-ahead is dropped if it finds no frames.

}  // namespace

void DenseBlocks::Credit::add(int amount) {
  credit_ = std::clamp(credit_ + amount, 0, kFullCredit);
  if (is_good_ && credit_ == 0) to_start_ = std::min(2 * to_start_, kFullCredit);
  if (credit_ == kFullCredit) to_start_ = Credit().to_start_;
  is_good_ = credit_ >= (is_good_ ? 1 : to_start_);
}

bool DenseBlocks::Credit::is_ample() const { return credit_ > kFullCredit / 2; }

// New memory is no evidence, since a process that loads its data writes that in the same way.
uint64_t DenseBlocks::on_absent(Page page, Absence absence, uint64_t quota, ReadAhead& ahead) {
  if (absence == Absence::arriving || (absence == Absence::fresh && !is_following())) return 0;
  stay_ = std::min(quota / kQuotaForEachStay, kMostStay);
  end_guesses_before(minus_or_zero(++clock_, stay_));
  if (stay_ < kLeastStay) return 0;

  const uint64_t fetched_before = fetched_;
  const Block block = page / kDenseBlockPages;
  if (const auto known = guesses_.find(block); known != guesses_.end() && known->second.marker == page) {
    note_arrival(page);
    if (above_.is_good()) guess_above(page, ahead);
  } else if (has_become_dense(block) && guess_dense(page, ahead)) {
    guess_above(page, ahead);
  }
  const uint64_t pages = fetched_ - fetched_before;
  evictions_left_ = std::min(evictions_left_ + (kEvictionsForEachPage * pages), 2 * stay_);
  return pages;
}

void DenseBlocks::note_arrival(Page page) {
  const auto known = guesses_.find(page / kDenseBlockPages);
  if (known == guesses_.end() || known->second.marker != page) return;
  if (!std::exchange(known->second.came_true, true)) judge(known->second);
}

bool DenseBlocks::has_fetched_around(Page page) const {
  if (evictions_left_ == 0) return false;
  const auto known = guesses_.find(page / kDenseBlockPages);
  return known != guesses_.end() && known->second.fetched != 0;
}

bool DenseBlocks::has_become_dense(Block block) {
  RecentBlock& recent = recent_[block % recent_.size()];
  ++misses_;
  if (recent.block != block || misses_ - recent.since > kMissesRemembered)
    recent = {.block = block, .since = misses_};
  return ++recent.misses % kMissesOfDenseBlock == 0;
}

// A block that has been fetched becomes dense again if its read-ahead was dropped.
bool DenseBlocks::guess_dense(Page missed, ReadAhead& ahead) {
  const Block block = missed / kDenseBlockPages;
  const AbsentPages pages = absent_in(block, missed);
  if (pages.size() < kFewestAbsent) return false;
  // Garbage is not wanted again so soon. Where few blocks are absent, even writes at random find each marker.
  if (passed_.erase(block) != 0) dense_.add(-kCostOfFalseGuess);
  Guess& guess = guess_at(block);
  if (!guess.marker) draw_marker(guess, pages);
  if (!std::exchange(guess.is_dense, true) && guess.fetched == 0) clock_ += pages.size();
  if (dense_.is_good()) fetch(block, guess, pages, ahead);
  return true;
}

void DenseBlocks::guess_above(Page missed, ReadAhead& ahead) {
  const uint64_t reach =
      above_.is_good() ? std::min(stay_ / 3 / kDenseBlockPages, kMostBlocksAbove) : kBlocksWatchedAbove;
  const Block first = (missed / kDenseBlockPages) + 1;
  const uint64_t end = std::min<uint64_t>(first + reach, kArenaPages / kDenseBlockPages);
  const uint64_t enough = fetched_ + kMostFetchedAtOnce;
  for (Block block = first; block < end && fetched_ < enough; ++block) {
    if (guesses_.contains(block) || passed_.contains(block)) continue;
    Guess& guess = guess_at(block);
    guess.is_above = true;
    const AbsentPages pages = absent_in(block, missed);
    if (!above_.is_ample() || block % 2 == 0) draw_marker(guess, pages);  // Each makes a thread wait.
    if (!above_.is_good()) continue;
    clock_ += pages.size();
    fetch(block, guess, pages, ahead);
  }
}

DenseBlocks::Guess& DenseBlocks::guess_at(Block block) {
  const auto [entry, is_new] = guesses_.try_emplace(block, Guess{.made_at = clock_});
  if (is_new) oldest_first_.push_back(block);
  return entry->second;
}

DenseBlocks::AbsentPages DenseBlocks::absent_in(Block block, Page missed) const {
  AbsentPages pages;
  for (Page page = block * kDenseBlockPages; page < (block + 1) * kDenseBlockPages; ++page) {
    if (page != missed && !queues_.is_resident(page) && (is_following() || is_stored_(page)))
      pages.push_back(page);
  }
  return pages;
}

void DenseBlocks::draw_marker(Guess& guess, const AbsentPages& pages) {
  if (pages.size() >= kFewestAbsent) guess.marker = pages[dice_.below(pages.size())];
}

void DenseBlocks::fetch(Block block, Guess& guess, const AbsentPages& pages, ReadAhead& ahead) {
  for (const Page page : pages) {
    if (page == guess.marker) continue;
    if (ahead.ranges.empty() || ahead.ranges.back().end() != page) ahead.ranges.push_back({page, 0});
    ++ahead.ranges.back().count;
    ahead.for_write = true;
    ++guess.fetched;
    ++fetched_;
  }
  replacement_.expect_block(block * kDenseBlockPages);
}

void DenseBlocks::judge(const Guess& guess) {
  const int amount = guess.came_true ? 1 : -kCostOfFalseGuess;
  if (guess.is_dense) dense_.add(amount);
  if (guess.is_above) above_.add(amount);
  if (!guess.came_true) tally_.count_wasted(guess.fetched);
}

void DenseBlocks::note_passed(Block block) {
  passed_.insert(block);
  passed_in_order_.push_back(block);
  for (; passed_in_order_.size() > 2 * stay_ / kDenseBlockPages; passed_in_order_.pop_front())
    passed_.erase(passed_in_order_.front());
}

void DenseBlocks::end_guesses_before(uint64_t time) {
  for (; !oldest_first_.empty() && guesses_.at(oldest_first_.front()).made_at < time;
       oldest_first_.pop_front()) {
    const Guess guess = guesses_.extract(oldest_first_.front()).mapped();
    if (guess.marker && !guess.came_true) judge(guess);
    if (guess.fetched != 0 || guess.came_true) note_passed(oldest_first_.front());
  }
}

}  // namespace farfence::host
