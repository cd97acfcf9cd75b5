#include "host/cache/policy/replacement.h"

#include <algorithm>

#include "host/cache/frame_account.h"

namespace farfence::host {
namespace {

constexpr uint32_t kTrickle = 256;  // One miss in this many enters the main queue, to test its pages.
constexpr int kMostPassesPerVictim = 64;
constexpr uint64_t kLongestLoop = 4;  // In multiples of the resident pages.
// In a random order, too, a scout often comes back.
constexpr int64_t kLoopsToDisplace = 3;
constexpr int64_t kCreditPerEviction = 4;
constexpr int64_t kDebitPerMiss = 64;
// The notes on a page that is away.
constexpr uint8_t kWasSpent = 1;
constexpr uint8_t kExpected = 2;
constexpr uint8_t kExpectedByScan = 3;
constexpr uint8_t kExpectedInBlock = 4;
// The notes on an unread one.
constexpr uint8_t kForScan = 1;
constexpr uint8_t kToKeep = 2;
constexpr uint8_t kInBlock = 3;

}  // namespace

void Replacement::admit(Page page, bool missed) {
  notice_scout(page);
  loop_credit_ = std::max(loop_credit_ - kDebitPerMiss, -64 * kDebitPerMiss);
  const Place from = queues_.place_of(page);
  if (from == Place::ghost) {
    queues_.move(page, Place::main, ghosts_.on_return(page, resident()));
  } else if (from == Place::probed) {
    queues_.move(page, Place::main, queues_.note_on(page));
  } else if (skips_probation() ? dice_.below(8) != 0 : dice_.below(kTrickle) == 0) {
    queues_.move(page, Place::main);
    if (missed) queues_.shuffle_newest(Place::main, dice_);  // As in put_on_probation.
  } else {
    put_on_probation(page, missed);
  }
}

void Replacement::admit_unread(Page page, bool for_scan) {
  notice_scout(page);
  queues_.move(page, Place::unread, for_scan ? kForScan : 0);
}

void Replacement::keep_after_stream(Page page) {
  if (queues_.place_of(page) == Place::unread && queues_.note_on(page) != kToKeep)
    queues_.move(page, Place::unread, kToKeep);
}

uint64_t Replacement::expect(PageRange pages, bool for_scan) {
  uint64_t to_come = 0;
  for (Page page = pages.first; page != pages.end(); ++page) {
    const Place place = queues_.place_of(page);
    if (place == Place::away || (for_scan && place == Place::ghost)) {
      queues_.move(page, Place::away, for_scan ? kExpectedByScan : kExpected);
      ++to_come;
    } else if (for_scan && place == Place::probation) {
      queues_.move(page, Place::unread, kForScan);
    }
  }
  return to_come;
}

void Replacement::expect_block(Page first) {
  for (Page page = first; page != first + kDenseBlockPages; ++page) {
    const Place place = queues_.place_of(page);
    if (place == Place::away || place == Place::ghost) {
      queues_.move(page, Place::away, kExpectedInBlock);
    } else if (place != Place::probed && place != Place::main) {
      queues_.move(page, Place::unread, kInBlock);
    }
  }
}

bool Replacement::is_expected(Page page) const {
  return queues_.place_of(page) == Place::away && queues_.note_on(page) >= kExpected;
}

void Replacement::admit_expected(Page page) {
  if (queues_.note_on(page) != kExpectedInBlock)
    return admit_unread(page, queues_.note_on(page) == kExpectedByScan);
  notice_scout(page);
  queues_.move(page, Place::unread, kInBlock);
}

bool Replacement::was_spent(Page page) const {
  return queues_.place_of(page) == Place::away && queues_.note_on(page) == kWasSpent;
}

void Replacement::admit_spent(Page page) {
  notice_scout(page);
  queues_.move(page, Place::spent);
}

void Replacement::put_back(Page page) {
  if (scout_ && scout_->page == page) scout_.reset();
  const bool spent = queues_.place_of(page) == Place::away && queues_.note_on(page) != 0;
  queues_.move(page, spent ? Place::spent : Place::main);
}

bool Replacement::mark_spent(Page page) {
  if (queues_.place_of(page) != Place::unread) return false;
  queues_.move(page, Place::spent);
  return true;
}

void Replacement::limit_unread(uint64_t most) {
  while (queues_.size(Place::unread) > most) {
    const Page page = queues_.oldest(Place::unread);
    if (queues_.note_on(page) == kToKeep) {
      queues_.move(page, Place::main);
    } else if (queues_.note_on(page) == kForScan) {
      mark_spent(page);
    } else if (queues_.note_on(page) == kInBlock) {
      mark_block_spent(page);
    } else {
      put_on_probation(page, false);
    }
  }
}

std::optional<Replacement::Victim> Replacement::choose_victim() {
  const bool displacing = loops_ >= kLoopsToDisplace && loop_credit_ >= kCreditPerEviction && reusable() > 0;
  if (queues_.size(Place::spent) > 0 && !displacing) return Victim{evict_spent(), true};
  if (displacing) loop_credit_ -= kCreditPerEviction;
  if (reusable() > 0) return Victim{evict_reusable(), false};
  if (queues_.size(Place::unread) == 0) return std::nullopt;
  const Page page = queues_.oldest(Place::unread);
  queues_.move(page, Place::away, kWasSpent);
  return Victim{page, true};
}

std::optional<Page> Replacement::choose_at_random(bool including_spent) {
  const uint64_t candidates = reusable() + (including_spent ? queues_.size(Place::spent) : 0);
  if (candidates == 0) return std::nullopt;
  const uint64_t drawn = dice_.below(candidates);
  const Place queue = drawn < queues_.size(Place::main) ? Place::main
                      : drawn < reusable()              ? Place::probation
                                                        : Place::spent;
  const Page page = queues_.any(queue, dice_);
  queues_.move(page, Place::probed, queues_.note_on(page));
  return page;
}

std::optional<Page> Replacement::choose_oldest_spent() {
  if (queues_.size(Place::spent) == 0) return std::nullopt;
  const Page page = queues_.oldest(Place::spent);
  queues_.move(page, Place::away, kWasSpent);
  return page;
}

uint64_t Replacement::resident() const {
  return reusable() + queues_.size(Place::unread) + queues_.size(Place::spent);
}

uint64_t Replacement::probation_length() const { return 16 + reusable() / 40; }

// While spent pages leave first, probation costs nothing, and what is known of its victims grows stale.
bool Replacement::skips_probation() const {
  return ghosts_.probation_is_futile() && queues_.size(Place::spent) == 0;
}

uint64_t Replacement::reusable() const { return queues_.size(Place::probation) + queues_.size(Place::main); }

void Replacement::put_on_probation(Page page, bool missed) {
  queues_.move(page, Place::probation);
  // It can be this long only when nothing is being evicted from it, and then there is room for all.
  if (queues_.size(Place::probation) <= probation_length() + eviction_slack(resident()) * 3 / 2) return;
  const Page oldest = queues_.oldest(Place::probation);
  if (!missed) return queues_.move(oldest, Place::main);
  // The hottest pages miss first. In that order they would also leave first, and miss again in one burst.
  queues_.move(oldest, Place::main,
               lives_for(static_cast<double>(resident()) / static_cast<double>(reusable())));
  queues_.shuffle_newest(Place::main, dice_);
}

void Replacement::mark_block_spent(Page page) {
  const Page first = page - (page % kDenseBlockPages);
  for (Page other = first; other != first + kDenseBlockPages; ++other) {
    if (queues_.note_on(other) == kInBlock) mark_spent(other);
  }
}

void Replacement::notice_scout(Page page) {
  if (!scout_ || scout_->page != page) return;
  scout_.reset();
  ++loops_;
}

// A scan that loops keeps its oldest pages, which then hit on every pass. Any other keeps its newest.
Page Replacement::evict_spent() {
  if (scout_ && --scout_->patience == 0) {
    scout_.reset();
    loops_ = 0;
  }
  if (loops_ != 0) loop_credit_ = std::min(loop_credit_ + 1, kDebitPerMiss);
  const Page page = loops_ != 0 && scout_ ? queues_.newest(Place::spent) : queues_.oldest(Place::spent);
  if (!scout_) scout_ = {page, kLongestLoop * resident()};
  queues_.move(page, Place::away, kWasSpent);
  return page;
}

Page Replacement::evict_reusable() {
  const bool from_main =
      queues_.size(Place::probation) <= probation_length() && queues_.size(Place::main) > 0;
  Page page = queues_.oldest(from_main ? Place::main : Place::probation);
  for (int passes = 0; queues_.note_on(page) > 0 && passes < kMostPassesPerVictim; ++passes) {
    queues_.move(page, Place::main, queues_.note_on(page) - 1);
    page = queues_.oldest(Place::main);
  }
  ghosts_.add(page, from_main, resident());
  return page;
}

}  // namespace farfence::host
