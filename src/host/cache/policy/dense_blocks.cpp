#include "host/cache/policy/dense_blocks.h"

#include <algorithm>
#include <utility>

#include "host/cache/frame_account.h"

namespace farfence::host {
namespace {

constexpr auto kMissesOfDenseBlock = 6;
constexpr int kCostOfError = 2;
constexpr int kCreditToStart = 8;
constexpr int kFullCredit = 64;
constexpr uint64_t kBlocksWatchedAbove = 2;
constexpr auto kMostBlocksAbove = uint64_t(24);
constexpr auto kBlocksForEachMarker = uint32_t(2);
constexpr int kMarkersOfWriter = 4;

}  // namespace

void DenseBlocks::Credit::count(bool came_true, int cost_of_error) {
  credit_ = std::clamp(credit_ + (came_true ? 1 : -cost_of_error), 0, kFullCredit);
  is_good_ = credit_ >= (is_good_ ? 1 : kCreditToStart);
}

bool DenseBlocks::Credit::is_full() const { return credit_ > kFullCredit / 2; }

uint64_t DenseBlocks::on_miss(Page page, bool write, uint64_t span, ReadAhead& ahead) {
  const Block block = page / kBlockPages;
  const uint64_t fetched_before = fetched_;
  judge_guesses_before(minus_or_zero(++clock_, span));
  const auto known = guesses_.find(block);
  const bool is_marker = known != guesses_.end() && known->second.marker == page;
  if (is_marker) {
    note_true(known->second);
    writing_ = std::max(writing_ - 1, 0);
    if (write) note_write(page);
  }
  const bool is_dense = !is_marker && has_become_dense(block);
  if (is_dense) {
    Guess& guess = guess_at(block);
    const AbsentPages pages = absent_in(block, page);
    if (!guess.marker) draw_marker(guess, pages);
    if (!std::exchange(guess.is_dense, true) && guess.fetched == 0) clock_ += pages.size();
    if (dense_.is_good()) fetch(block, guess, pages, ahead);
  }
  if (is_dense || (is_marker && above_.is_good())) guess_above(page, span, ahead);
  if (fetched_ != fetched_before) ahead.for_write |= of_writes_ || writing_ > kMarkersOfWriter;
  return fetched_ - fetched_before;
}

bool DenseBlocks::has_fetched_around(Page page) const {
  const auto known = guesses_.find(page / kBlockPages);
  return known != guesses_.end() && known->second.fetched != 0;
}

void DenseBlocks::note_miss(Page page) {
  const auto known = guesses_.find(page / kBlockPages);
  if (known != guesses_.end() && known->second.marker == page) note_true(known->second);
}

// Such a marker can no longer miss. An allocator's threads keep starting short streams, which would leave
// only the markers that are false. But what a reader's streams fetch is better left to them.
void DenseBlocks::note_read_ahead(Page page) {
  if (of_writes_) return note_miss(page);
  const auto known = guesses_.find(page / kBlockPages);
  if (known != guesses_.end() && known->second.marker == page && !known->second.came_true)
    known->second.marker.reset();
}

// A marker comes in clean, so its write shows even while the rest come in writable.
void DenseBlocks::note_write(Page page) {
  const auto known = guesses_.find(page / kBlockPages);
  if (known != guesses_.end() && known->second.marker == page)
    writing_ = std::min(writing_ + int(4), 4 * kMarkersOfWriter);
}

bool DenseBlocks::has_become_dense(Block block) {
  RecentBlock& recent = recent_[block % recent_.size()];
  ++misses_;
  if (recent.block != block || misses_ - recent.since > 256) recent = {.block = block, .since = misses_};
  return ++recent.misses % uint32_t(dense_.is_full() && of_writes_ ? 3 : kMissesOfDenseBlock) == 0;
}

void DenseBlocks::note_true(Guess& guess) {
  if (!std::exchange(guess.came_true, true)) count(guess);
}

void DenseBlocks::count(const Guess& guess) {
  if (guess.is_dense) dense_.count(guess.came_true, of_writes_ ? int(1) : kCostOfError);
  if (guess.is_above) above_.count(guess.came_true, of_writes_ ? int(1) : kCostOfError);
}

DenseBlocks::Guess& DenseBlocks::guess_at(Block block) {
  const auto [entry, is_new] = guesses_.try_emplace(block, Guess{.made_at = clock_});
  if (is_new) oldest_first_.push_back(block);
  return entry->second;
}

void DenseBlocks::guess_above(Page missed, uint64_t span, ReadAhead& ahead) {
  const uint64_t reach =
      above_.is_good() ? std::min(span / 3 / kBlockPages, kMostBlocksAbove) : kBlocksWatchedAbove;
  const Block first = (missed / kBlockPages) + 1;
  const uint64_t fetched_before = fetched_;
  for (Block block = first; block < std::min<uint64_t>(first + reach, kArenaPages / kBlockPages); ++block) {
    if (guesses_.contains(block)) continue;
    if (fetched_ - fetched_before >= 256) break;
    Guess& guess = guess_at(block);
    guess.is_above = true;
    const AbsentPages pages = absent_in(block, missed);
    if (!above_.is_full() || block % kBlocksForEachMarker == 0) draw_marker(guess, pages);
    if (!above_.is_good()) continue;
    clock_ += pages.size();
    fetch(block, guess, pages, ahead);
  }
}

DenseBlocks::AbsentPages DenseBlocks::absent_in(Block block, Page missed) const {
  const bool takes_new_pages = of_writes_ && is_following() && 1;
  AbsentPages pages;
  for (Page page = block * kBlockPages; page < (block + 1) * kBlockPages; ++page) {
    if (page != missed && !queues_.is_resident(page) && (takes_new_pages || is_stored_(page)))
      pages.push_back(page);
  }
  return pages;
}

void DenseBlocks::draw_marker(Guess& guess, const AbsentPages& pages) {
  if (pages.size() >= 16) guess.marker = pages[dice_.below(pages.size())];
}

void DenseBlocks::fetch(Block block, Guess& guess, const AbsentPages& pages, ReadAhead& ahead) {
  for (const Page page : pages) {
    if (page == guess.marker) continue;
    if (ahead.ranges.empty() || ahead.ranges.back().end() != page) ahead.ranges.push_back({page, 0});
    ++ahead.ranges.back().count;
    ++guess.fetched;
    ++fetched_;
  }
  // What a collector has read it may need again, so that stands or falls as if it had been missed.
  const PageRange whole{block * kBlockPages, kBlockPages};
  if (of_writes_) {
    replacement_.expect_in_block(whole);
  } else {
    replacement_.expect(whole, /*for_scan=*/false);
  }
}

void DenseBlocks::judge_guesses_before(uint64_t time) {
  for (; !oldest_first_.empty() && guesses_.at(oldest_first_.front()).made_at < time;
       oldest_first_.pop_front()) {
    const Guess guess = guesses_.extract(oldest_first_.front()).mapped();
    if (!guess.marker || guess.came_true) continue;
    count(guess);
    tally_.count_wasted(guess.fetched);
  }
}

}  // namespace farfence::host
