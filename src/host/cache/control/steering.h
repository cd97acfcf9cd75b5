#pragma once

#include <list>
#include <nlohmann/json_fwd.hpp>

#include "host/cache/account.h"
#include "host/cache/control/controller.h"
#include "host/cache/control/goal.h"
#include "host/cache/control/outlook.h"
#include "host/cache/control/processor_use.h"

namespace farfence::host {

// A run with its processes. It is remembered for a while after its end.
struct SteeredRun {
  struct Terms {
    std::string name;
    bool latency = false;
    uint64_t reserved = 0;
    uint64_t limit = 0;
    uint64_t stated_limit = 0;

    // Needs the ledger's lock.
    static Terms of(const RunEntry& run);
  };

  RunEntry* run;  // Null once it has ended.
  Instant ended;
  std::vector<Account*> accounts;
  Terms terms;            // As at the last epoch.
  std::vector<int> pids;  // Likewise.
  Tenant tenant;
  Gauge::Trust trust;
  // Smoothed. The first goes by timed stalls alone, and the others count threads.
  double unstalled = 1;
  double running = 1;
  double waiting = 0;
  int64_t scanning_lead = 0;  // The epochs in which it scanned, less those in which it reused pages.
  ProcessorUse processor_use;
  ProcessorUse user_use;
  Outlook outlook;
  std::optional<Goal> goal;
  Instant last_had_enough;    // For that goal.
  uint64_t least_frames = 0;  // Its reservation, or a window.
  Instant last_scanned;
  double thrashed = 0;      // Its misses, for as long as they have taken much of its time.
  uint64_t warmed_for = 0;  // The reservation that it has had the pages for.

  // Null if it has no process.
  [[nodiscard]] Account* largest() const;
  // Of its largest process.
  [[nodiscard]] Behaviour behaviour() const;
};

// The loop from gauges through the controller to the ledger. Its owner provides a lock, which faults never
// take, and which comes before the ledger's.
class Steering {
 public:
  Steering(LockedLedger& books, const CacheOptions& options);

  SteeredRun& add(RunEntry& run) {
    return runs_.emplace_back(SteeredRun{.run = &run, .warmed_for = run.promised()});
  }
  void remove(const SteeredRun& run);

  // True while frames are on the move.
  bool tick(Instant now);
  [[nodiscard]] nlohmann::json explain(const SteeredRun& steered) const;
  // The last such run that ended, or null.
  [[nodiscard]] nlohmann::json explain_ended(
      const std::function<bool(std::string_view name)>& is_wanted) const;
  [[nodiscard]] std::vector<MissedGoal> missed_goals() const;

 private:
  // Several times in an epoch.
  void take_step(Instant now);
  void follow_goal(SteeredRun& steered, const Account::Stalls& stalls, Duration length);
  // These need the ledger's lock.
  void apply_goal(SteeredRun& steered);
  void claim_for_goals();
  // True while some process warms.
  bool order_warming();
  [[nodiscard]] uint64_t frames_worth_filling(const SteeredRun& steered, const Account& chief) const;
  [[nodiscard]] bool is_warm(const SteeredRun& steered) const;
  // Empty unless it misses its goal for want of frames.
  [[nodiscard]] std::optional<uint64_t> frames_lacking(const SteeredRun& steered) const;

  void end_epoch(Instant now);
  // Returns each run's stalls since the last call.
  std::vector<Account::Stalls> update_miss_time();
  void measure(SteeredRun& steered, const Account::Stalls& stalls, Duration elapsed);
  // By its processor time. `epoch` has its length, its misses and its other waits.
  void measure_slowdown(SteeredRun& steered, Outlook::Epoch epoch, const Curve& misses);
  void schedule_probes(Duration elapsed);
  // Returns the frames that the open runs divide.
  uint64_t read_terms();
  [[nodiscard]] nlohmann::json outline(const SteeredRun& steered, const SteeredRun::Terms& terms) const;

  LockedLedger& books_;
  Controller controller_;
  ProcessorClock processor_clock_;
  ProcessorClock user_clock_;
  uint64_t user_reserve_frames_;
  std::list<SteeredRun> runs_;
  std::list<SteeredRun> ended_;  // The latest first.
  Instant now_;
  Instant epoch_start_;
  Instant step_start_;
  // One figure for the host, so that no run gains by making its own misses slow.
  double seconds_per_miss_ = 30e-6;
};

}  // namespace farfence::host
