#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <optional>

#include "host/cache/policy/page_queues.h"
#include "host/cache/policy/tally.h"

namespace farfence::host {

// Remembers the order in which a process's runs began, and follows a sweep that repeats it.
//
// The start of each run predicts those that came next the last time. Predictions are always made and checked,
// and acted on only while nearly all come true. A run's first page is never fetched early, so its miss shows
// that the run was wanted, and records the order anew. Threads that share a sweep need not keep in step.
class Trail {
 public:
  using NextRuns = absl::InlinedVector<PageRange, 4>;

  Trail(const PageQueues& queues, Tally& tally) : queues_(queues), tally_(tally) {}

  // If the page begins a run that was fetched for it: that run, which is then to be recorded.
  [[nodiscard]] std::optional<PageRange> fetched_run(Page page) const;
  // A run has begun. Returns the runs to fetch now, so that at most `budget` pages wait.
  NextRuns record(PageRange run, uint64_t budget);
  // One of those is not fetched after all.
  void pass_over(PageRange run);

  [[nodiscard]] uint64_t pages_waiting() const { return following_ ? pages_predicted_ : 0; }

 private:
  enum class State : uint8_t { idle, predicted, fetched, superseded };
  struct Entry {
    Page first;
    uint16_t pages;
    State state;
  };
  struct Prediction {
    uint64_t entry;
    uint64_t made_at;  // In pages recorded.
  };

  [[nodiscard]] std::optional<uint64_t> entry_holding(Page page) const;
  [[nodiscard]] Entry& at(uint64_t entry) { return log_[entry - forgotten_]; }
  [[nodiscard]] const Entry& at(uint64_t entry) const { return log_[entry - forgotten_]; }
  NextRuns predict_from(uint64_t entry, uint64_t budget);
  void expire_predictions(uint64_t patience);
  void settle(Entry& entry, State state);
  void score(bool came_true);
  void append(PageRange run);

  const PageQueues& queues_;
  Tally& tally_;
  std::deque<Entry> log_;
  uint64_t forgotten_ = 0;
  absl::btree_map<Page, uint64_t> latest_;  // The entries that are not superseded, by first page.
  std::deque<Prediction> predictions_;      // Some may have been settled.
  uint64_t pages_predicted_ = 0;
  uint64_t pages_recorded_ = 0;
  double accuracy_ = 0;
  bool following_ = false;
};

}  // namespace farfence::host
