#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <deque>

#include "host/cache/policy/replacement.h"
#include "host/cache/policy/tally.h"

namespace farfence::host {

// Fetches whole the blocks that a process goes through in no order, as the threads of an allocator or of a
// collector's sweep do. Their pages are a scan's, so they push out none that queries use.
//
// A block that misses a few times in quick succession is *guessed* to be wanted whole, and so are the next
// ones above it. One page of each is drawn as its *marker*. The guess comes true if that page misses while
// the others would still be resident. Either kind of guess is acted on only while most of its kind come true.
// See journal/collectors.md.
class DenseBlocks {
 public:
  static constexpr uint32_t kBlockPages = kDenseBlockPages;

  enum class Misses : uint8_t { reads, writes };

  DenseBlocks(Misses misses, const PageQueues& queues, Replacement& replacement, const IsStored& is_stored,
              Dice& dice, Tally& tally)
      : of_writes_(misses == Misses::writes),
        queues_(queues),
        replacement_(replacement),
        is_stored_(is_stored),
        dice_(dice),
        tally_(tally) {}

  // Fetched pages stay until `span` newer ones have come. Returns how many it has added to `ahead`.
  uint64_t on_miss(Page page, bool write, uint64_t span, ReadAhead& ahead);
  [[nodiscard]] bool has_fetched_around(Page page) const;
  [[nodiscard]] bool is_following() const { return dense_.is_good() || above_.is_good(); }
  // For a miss that on_miss does not get.
  void note_miss(Page page);
  void note_read_ahead(Page page);
  void note_write(Page page);

 private:
  using Block = uint32_t;
  using AbsentPages = absl::InlinedVector<Page, kBlockPages>;

  // Whether a kind of guess is worth acting on.
  class Credit {
   public:
    void count(bool came_true, int cost_of_error);
    [[nodiscard]] bool is_good() const { return is_good_; }
    [[nodiscard]] bool is_full() const;

   private:
    int credit_ = 0;
    bool is_good_ = false;
  };
  struct Guess {
    uint64_t made_at = 0;
    std::optional<Page> marker;
    uint32_t fetched = 0;  // Pages.
    bool is_dense = false;
    bool is_above = false;  // It lies above a dense one. It may be of both kinds.
    bool came_true = false;
  };
  struct RecentBlock {
    Block block = 0;
    uint32_t misses = 0;
    uint64_t since = 0;  // In misses of any block.
  };

  bool has_become_dense(Block block);
  Guess& guess_at(Block block);
  void note_true(Guess& guess);
  void count(const Guess& guess);
  void guess_above(Page missed, uint64_t span, ReadAhead& ahead);
  [[nodiscard]] AbsentPages absent_in(Block block, Page missed) const;
  void draw_marker(Guess& guess, const AbsentPages& pages);
  void fetch(Block block, Guess& guess, const AbsentPages& pages, ReadAhead& ahead);
  void judge_guesses_before(uint64_t time);

  bool of_writes_;
  const PageQueues& queues_;
  Replacement& replacement_;
  const IsStored& is_stored_;
  Dice& dice_;
  Tally& tally_;
  std::array<RecentBlock, 128> recent_{};
  absl::flat_hash_map<Block, Guess> guesses_;
  std::deque<Block> oldest_first_;
  uint64_t clock_ = 0;  // The pages that would have come in, had every guess been acted on.
  uint64_t misses_ = 0;
  uint64_t fetched_ = 0;  // In all.
  Credit dense_;
  Credit above_;
  int writing_ = 0;  // Rises with each marker that is written, and falls with each that is only read.
};

}  // namespace farfence::host
