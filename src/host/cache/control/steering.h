#pragma once

#include <list>
#include <nlohmann/json_fwd.hpp>

#include "host/cache/account.h"
#include "host/cache/control/controller.h"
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

  // Of its largest process.
  [[nodiscard]] Behaviour behaviour() const;
};

// The loop from gauges through the controller to the ledger. Its owner provides a lock, which faults never
// take, and which comes before the ledger's.
class Steering {
 public:
  Steering(LockedLedger& books, const Damping& damping, ProcessorClock processor_clock,
           ProcessorClock user_clock);

  SteeredRun& add(RunEntry& run) { return runs_.emplace_back(SteeredRun{.run = &run}); }
  void remove(const SteeredRun& run);

  // True while frames are on the move.
  bool tick(Instant now);
  [[nodiscard]] nlohmann::json explain(const SteeredRun& steered) const;
  // The last such run that ended, or null.
  [[nodiscard]] nlohmann::json explain_ended(
      const std::function<bool(std::string_view name)>& is_wanted) const;

 private:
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
  std::list<SteeredRun> runs_;
  std::list<SteeredRun> ended_;  // The latest first.
  Instant now_;
  Instant epoch_start_;
  // One figure for the host, so that no run gains by making its own misses slow.
  double seconds_per_miss_ = 30e-6;
};

}  // namespace farfence::host
