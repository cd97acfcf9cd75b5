#pragma once

#include "host/cache/page_policy.h"
#include "host/cache/policy/regions.h"
#include "host/cache/policy/replacement.h"
#include "host/cache/policy/runs.h"
#include "host/cache/policy/trail.h"

namespace farfence::host {

// Read-ahead for a process that jumps from run to run: the rest of this run, and either the regions that it
// is sweeping or the runs that came next the last time.
class RunReader {
 public:
  RunReader(const PageQueues& queues, Replacement& replacement, const IsStored& is_stored, Dice& dice,
            Tally& tally)
      : queues_(queues),
        replacement_(replacement),
        runs_(queues, tally),
        trail_(queues, tally),
        upwards_(ascent_, queues, is_stored, dice, tally),
        as_before_(last_pass_, queues, is_stored, dice, tally) {}

  enum class Finding : uint8_t {
    nothing,
    object,  // A short run, or a lone miss among runs.
    scan,
    stream,  // It is too long for a run, and nothing has been asked for.
  };
  struct Outcome {
    Finding finding = Finding::nothing;
    uint64_t pages_scanned = 0;
    uint32_t stream_length = 0;  // So far.
  };
  // Keeps the pages that wait for their readers near `budget`.
  Outcome on_miss(Page page, bool write, Instant now, uint64_t budget, ReadAhead& ahead);
  // Whether a miss on the page is certainly for on_miss.
  [[nodiscard]] bool awaits(Page page, Instant now) const;
  // A stream has asked for these.
  void note_streamed(Page page, const ReadAhead& ahead, Instant now);
  void note_write(Page page);

  [[nodiscard]] bool is_scanning(Instant now) const { return now < scanning_until_; }
  [[nodiscard]] uint64_t most_unread(Instant now) const;
  [[nodiscard]] uint64_t headroom(Instant now) const;

 private:
  std::optional<PageRuns::Step> fetch_own_run(Page page, bool write, Instant now, uint64_t budget,
                                              ReadAhead& ahead);
  uint64_t fetch_next_runs(PageRange run, uint64_t budget, ReadAhead& ahead);
  uint64_t fetch_regions(PageRange wanted, Instant now, uint64_t budget, ReadAhead& ahead);
  void note_wanted(PageRange pages, Instant now);
  [[nodiscard]] uint64_t pages_in_regions(Instant now) const;
  [[nodiscard]] uint64_t usual_step() const;

  const PageQueues& queues_;
  Replacement& replacement_;
  PageRuns runs_;
  Trail trail_;
  Ascent ascent_;
  LastPass last_pass_;
  Regions upwards_;
  Regions as_before_;
  Instant reading_until_;
  Instant scanning_until_;
  Page last_miss_ = 0;
  uint32_t close_misses_ = 0;  // In a row, each just above the last.
  double share_in_runs_ = 0;   // Of the latest misses.
  uint32_t last_step_ = 0;
};

}  // namespace farfence::host
