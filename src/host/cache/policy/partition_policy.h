#pragma once

#include <absl/container/btree_set.h>

#include "host/cache/curve/gauge.h"
#include "host/cache/frame_account.h"
#include "host/cache/page_policy.h"
#include "host/cache/policy/dense_blocks.h"
#include "host/cache/policy/first_touches.h"
#include "host/cache/policy/replacement.h"
#include "host/cache/policy/run_reader.h"
#include "host/cache/policy/streams.h"
#include "host/cache/policy/warming.h"

namespace farfence::host {

// Joins read-ahead to replacement, and tells the gauge what both see.
class PartitionPolicy final : public PagePolicy {
 public:
  // Without the fence, every page joins the main queue, which is then plain first-in-first-out.
  PartitionPolicy(const FrameAccount& account, Gauge& gauge, bool fence, uint64_t seed)
      : account_(account), gauge_(gauge), fence_(fence), dice_(seed) {}

  void set_stored_test(IsStored test) override { is_stored_ = std::move(test); }
  void anticipate(Page page) const override { queues_.anticipate(page); }
  void on_absent(Page page, Absence absence, bool write, Instant now, ReadAhead& ahead) override;
  [[nodiscard]] uint64_t headroom() const override;
  [[nodiscard]] ReadAheadTotals read_ahead_totals() const override { return tally_.totals(); }
  bool choose_to_warm(uint64_t most, const HasStored& has_stored, ReadAhead& ahead) override {
    return warming_.choose(account_.warmings(), most, has_stored, ahead);
  }
  void on_first_write(Page page) override;
  void admit(Page page, Arrival arrival) override;
  std::optional<Page> choose_victim() override;
  [[nodiscard]] Page likely_victim() const override { return queues_.soon_oldest(); }
  std::optional<Page> choose_probe(Instant now) override;
  void keep(Page page) override;
  void put_back(Page page) override;
  void forget(Page page) override;

 private:
  [[nodiscard]] uint64_t read_ahead_budget() const;
  void follow_blocks(Page page, Absence absence, ReadAhead& ahead);
  void limit_unread();
  void drop_behind(Stream& stream, Absence absence);
  void count_in_trial(Page page, ReadAhead& ahead);
  void stop_watching(Page page);
  void publish_sizes();

  const FrameAccount& account_;
  Gauge& gauge_;
  bool fence_;
  Dice dice_;
  PageQueues queues_;
  Replacement replacement_{queues_, dice_};
  IsStored is_stored_ = [](Page) { return true; };
  FirstTouches first_touches_{queues_};
  Warming warming_{queues_, replacement_, is_stored_};
  Tally tally_;
  Streams streams_{queues_, tally_};
  RunReader runs_{queues_, replacement_, is_stored_, dice_, tally_};
  DenseBlocks blocks_{queues_, replacement_, is_stored_, dice_, tally_};
  absl::btree_set<Page> trial_;  // The pages of a trial that are still out.
  uint64_t trial_misses_ = 0;
  Instant last_trial_page_;
  Instant now_;  // As last told.
  Instant frames_scarce_until_;
};

}  // namespace farfence::host
