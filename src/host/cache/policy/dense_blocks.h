#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <deque>

#include "host/cache/frame_account.h"
#include "host/cache/policy/replacement.h"
#include "host/cache/policy/tally.h"

namespace farfence::host {

// Fetches whole the blocks that a process writes in no order, as an allocator's threads do while they go
// through the free part of a heap. Those pages leave first, so garbage pushes out nothing that queries use.
//
// A block is *dense* if writes miss it a few times in quick succession. It is then *guessed* to be wanted
// whole, and so are the next ones above it. One page of each is drawn as its *marker*. The guess comes true
// if that page is needed while the others would still be resident. Either kind of guess is acted on only
// while most of its kind come true. See journal/collectors.md.
class DenseBlocks {
 public:
  DenseBlocks(const PageQueues& queues, Replacement& replacement, const IsStored& is_stored, Dice& dice,
              Tally& tally)
      : queues_(queues), replacement_(replacement), is_stored_(is_stored), dice_(dice), tally_(tally) {}

  // For a write that no stream or scan explains, or any fault that has_fetched_around. Returns how many pages
  // it has added to `ahead`.
  uint64_t on_absent(Page page, Absence absence, uint64_t quota, ReadAhead& ahead);
  // A marker that a stream has fetched counts as needed. An allocator keeps starting short ones, which would
  // otherwise leave only the markers that are false.
  void note_arrival(Page page);
  void note_eviction() { evictions_left_ = minus_or_zero(evictions_left_, 1); }

  [[nodiscard]] bool has_fetched_around(Page page) const;
  [[nodiscard]] uint64_t most_unread() const { return std::min(evictions_left_, stay_); }

 private:
  using Block = uint32_t;
  using AbsentPages = absl::InlinedVector<Page, kDenseBlockPages>;

  // Whether a kind of guess is worth acting on.
  class Credit {
   public:
    void add(int amount);
    [[nodiscard]] bool is_good() const { return is_good_; }
    [[nodiscard]] bool is_ample() const;

   private:
    int credit_ = 0;
    int to_start_ = 8;  // It doubles with each false start.
    bool is_good_ = false;
  };
  struct Guess {
    uint64_t made_at = 0;
    std::optional<Page> marker;
    uint32_t fetched = 0;  // Pages.
    bool is_dense = false;
    bool is_above = false;  // It may be of both kinds.
    bool came_true = false;
  };
  struct RecentBlock {
    Block block = 0;
    uint32_t misses = 0;
    uint64_t since = 0;  // In misses of any block.
  };

  [[nodiscard]] bool is_following() const { return dense_.is_good() || above_.is_good(); }
  bool has_become_dense(Block block);
  // False if too little of it is absent.
  bool guess_dense(Page missed, ReadAhead& ahead);
  void guess_above(Page missed, ReadAhead& ahead);
  Guess& guess_at(Block block);
  [[nodiscard]] AbsentPages absent_in(Block block, Page missed) const;
  void draw_marker(Guess& guess, const AbsentPages& pages);
  void fetch(Block block, Guess& guess, const AbsentPages& pages, ReadAhead& ahead);
  void judge(const Guess& guess);
  void note_passed(Block block);
  void end_guesses_before(uint64_t time);

  const PageQueues& queues_;
  Replacement& replacement_;
  const IsStored& is_stored_;
  Dice& dice_;
  Tally& tally_;
  std::array<RecentBlock, 128> recent_{};
  absl::flat_hash_map<Block, Guess> guesses_;
  std::deque<Block> oldest_first_;
  absl::flat_hash_set<Block> passed_;  // The latest whose guesses have ended.
  std::deque<Block> passed_in_order_;
  Credit dense_;
  Credit above_;
  uint64_t clock_ = 0;  // The pages that would have come in, had every dense block been fetched.
  uint64_t stay_ = 0;   // A fetched page stays until so many newer ones have come.
  // Each fetched page adds to it. So the frames go back to other pages once few blocks are fetched.
  uint64_t evictions_left_ = 0;
  uint64_t misses_ = 0;
  uint64_t fetched_ = 0;
};

}  // namespace farfence::host
