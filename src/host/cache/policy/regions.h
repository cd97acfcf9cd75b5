#pragma once

#include <deque>
#include <vector>

#include "host/cache/policy/courses.h"
#include "host/cache/policy/page_queues.h"
#include "host/cache/policy/tally.h"

namespace farfence::host {

// Follows a sweep along a course, a region at a time, in whatever order its threads read the runs within.
//
// The next few regions are *guessed* to be wanted. One page of each is drawn at random as its *marker*, and
// the guess comes true if that page is asked for in time. So the share of true guesses is the share of such
// pages that are used. While it is high, guessed regions are fetched, all but their markers. Each true guess
// leads to the next ones. A run in a region that was not guessed gets a marker too, but is only *watched*.
class Regions {
 public:
  Regions(Course& course, const PageQueues& queues, const IsStored& is_stored, Dice& dice, Tally& tally)
      : course_(course), queues_(queues), is_stored_(is_stored), dice_(dice), tally_(tally) {}

  [[nodiscard]] bool is_marker(Page page) const;
  [[nodiscard]] bool has_fetched_around(Page page) const;
  void note_wanted(PageRange pages, Instant now);
  void note_write(Page page);
  // For a run, or a marker, that is being fetched. Adds to `ahead`, and keeps its guesses within `budget`.
  void advance(PageRange wanted, Instant now, uint64_t budget, ReadAhead& ahead);

  // While runs are tiny, reading them one by one is so slow that less evidence will do. Threads that each
  // read one column also drift apart unless their regions are fetched, and then show none.
  void set_eager(bool eager) { eager_ = eager; }

  [[nodiscard]] bool following() const { return following_; }
  [[nodiscard]] uint64_t pages_waiting(Instant now) const;

 private:
  // Guesses are due from this step, and for `reach` beyond it.
  struct Lead {
    uint64_t step = 0;
    uint32_t reach = 1;
  };
  struct Guess {
    Page region = 0;
    Instant made_at;
    std::optional<Page> marker;
    Lead lead;
    uint32_t fetched = 0;         // Pages.
    Page last = 0;                // Of those.
    Instant reached_at = kNever;  // Its marker.
    bool written = false;

    [[nodiscard]] bool came_true() const { return reached_at != kNever; }
  };

  [[nodiscard]] const Guess* guess_for(Page page) const;
  [[nodiscard]] bool is_fetchable(Page page, PageRange wanted) const;
  std::optional<Page> draw_marker(Page region, PageRange wanted);
  void watch(Page region, PageRange wanted);
  void guess(Page region, Lead lead, PageRange wanted, ReadAhead& ahead);
  void forget_old_guesses();
  void judge(size_t most_guesses);

  Course& course_;
  const PageQueues& queues_;
  const IsStored& is_stored_;
  Dice& dice_;
  Tally& tally_;
  std::deque<Guess> guesses_;
  size_t judged_ = 0;  // The first so many. They stay, so that their regions are not guessed again.
  std::deque<Guess> watched_;
  std::deque<Page> recent_runs_;  // Their regions.
  std::vector<Lead> leads_;
  Instant now_;  // Of the last advance.
  int credit_ = 0;
  int writing_ = 0;  // Rises with each marker that is written, and falls with each that is only read.
  int false_starts_ = 0;
  bool eager_ = false;
  bool following_ = false;
};

}  // namespace farfence::host
