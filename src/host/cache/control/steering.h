#pragma once

#include <list>
#include <nlohmann/json_fwd.hpp>

#include "host/cache/account.h"
#include "host/cache/control/controller.h"
#include "host/cache/control/recent_misses.h"

namespace farfence::host {

// An open run with its processes.
struct SteeredRun {
  RunEntry* run;
  std::vector<Account*> accounts;
  Tenant tenant;
  double unstalled = 1;     // The part of its time that it ran, smoothed.
  bool is_trusted = false;  // With its fair share, as another service is with its reservation.
  RecentMisses recent;
};

// The loop from gauges through the controller to the ledger. Its owner provides a lock, which faults never
// take, and which comes before the ledger's.
class Steering {
 public:
  Steering(LockedLedger& books, const Damping& damping);

  SteeredRun& add(RunEntry& run) { return runs_.emplace_back(SteeredRun{.run = &run}); }
  void remove(const SteeredRun& run);

  // True while frames are on the move.
  bool tick(Instant now);
  [[nodiscard]] nlohmann::json explain(const SteeredRun& steered) const;

 private:
  void end_epoch(Instant now);
  // Returns each run's misses since the last call.
  std::vector<uint64_t> update_miss_time();
  // Returns the misses a second that its curve is about.
  double measure(SteeredRun& steered, Instant now);
  void schedule_probes(Duration elapsed);
  // Returns the frames that the open runs divide.
  uint64_t read_terms();
  [[nodiscard]] nlohmann::json describe_curve(const SteeredRun& steered, uint64_t quota) const;

  LockedLedger& books_;
  Controller controller_;
  std::list<SteeredRun> runs_;
  Instant now_;
  Instant epoch_start_;
  // One figure for the host, so that no run gains by making its own misses slow.
  double seconds_per_miss_ = 30e-6;
};

}  // namespace farfence::host
