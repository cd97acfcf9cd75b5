#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "base/time.h"
#include "host/cache/policy/alignment.h"
#include "host/cache/policy/page_queues.h"
#include "host/cache/policy/run_lengths.h"
#include "host/cache/policy/tally.h"

namespace farfence::host {

// Finds short runs among one partition's misses: pages that are read upwards from a jump, as a column
// store's blocks are.
//
// It learns how long they are, and fetches each whole at its first miss; or at its second or third, if too
// many misses begin no run. A run that is fetched whole shows nothing of its length, so now and then one is
// *measured* instead: it is fetched in steps that shrink towards its expected end, until its reader stops
// asking. Those lengths make the plan, and unmake it.
class PageRuns {
 public:
  // What to do about a miss.
  struct Step {
    PageRange fetch;        // Just after the missed page.
    PageRange run;          // From its first page, if its length has been guessed just now.
    bool scan = false;      // It is, or is expected to be, too long for one object.
    bool write = false;     // Its reader rewrites it.
    uint32_t outgrown = 0;  // If it is too long for a run, and so is for Streams: its pages so far.
  };

  PageRuns(const PageQueues& queues, Tally& tally) : queues_(queues), tally_(tally) {}

  // Nothing if the miss is not known to be in a run. Runs that are read side by side share `budget`.
  std::optional<Step> on_miss(Page page, bool write, Instant now, uint64_t budget);
  // For each run that could be fetched before its first miss: whether it should not be.
  bool leave_for_measuring();
  void note_write(Page page);

  [[nodiscard]] const RunLengths::Plan& usual() const { return lengths_.plan(RunLengths::kEarlyMisses); }
  [[nodiscard]] uint64_t side_by_side() const { return side_by_side_; }

 private:
  // Its lengths count from `first`.
  struct Run {
    uint64_t number = 0;
    Page first = 0;
    uint32_t reached = 1;   // Pages that the reader has certainly got to.
    uint32_t asked = 1;     // Pages that were fetched for it.
    uint32_t expected = 0;  // By the plan, if there was one.
    uint32_t behind = 0;    // Pages of the trusted runs that led straight to this one.
    uint32_t chained = 0;   // The same for any runs, from the first that was rewritten.
    uint32_t writes = 0;
    uint32_t writes_before_step = 0;
    uint64_t last_active = 0;  // In runs begun.
    uint64_t last_step = 0;
    // Otherwise it may be the rest of a block. If such runs counted, a plan that was wrong would make the
    // pieces that kept it wrong.
    bool after_jump = false;
    bool trusted = false;  // It was fetched whole.
    bool hidden = false;   // What followed it was resident, so its reader may have gone on unseen.
    bool closed = false;

    [[nodiscard]] Page next() const { return first + asked; }
    [[nodiscard]] uint32_t next_step() const;
  };

  Run& run_for(Page page);
  Run& begin(Page page, uint32_t behind, uint32_t chained);
  [[nodiscard]] bool has_outgrown(const Run& run) const;
  bool runs_are_common(const Run& run, Instant now);
  void apply_plan(Run& run, uint32_t most, Step& step);
  void note_pause(uint64_t pause);
  void close_idle_runs();
  void learn_from(const Run& run);
  [[nodiscard]] uint64_t begun() const { return forgotten_ + runs_.size(); }

  const PageQueues& queues_;
  Tally& tally_;
  RunLengths lengths_;
  Alignment alignment_;
  std::deque<Run> runs_;  // In the order of their first misses.
  uint64_t forgotten_ = 0;
  uint64_t first_open_ = 0;
  absl::flat_hash_map<Page, uint64_t> awaited_;  // Which run a miss on this page would continue.
  std::deque<Instant> third_misses_;             // Of the last few runs that began with a jump.
  uint64_t side_by_side_ = 0;                    // Runs begun between two misses of another.
  uint64_t steps_ = 0;
  uint32_t fetched_early_ = 0;
};

}  // namespace farfence::host
