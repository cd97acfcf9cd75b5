// Where the runs' threads have lately waited, and who has used what they waited for. Workers time what they
// see of a miss. This adds the two waits that they cannot see: that of a report which none has read, and that
// of a thread without a core.
#pragma once

#include <atomic>
#include <deque>
#include <valarray>

#include "admin/protocol.h"
#include "host/daemon/idle_cores.h"
#include "host/daemon/processes/runs.h"
#include "host/daemon/sampler/sampler.h"
#include "host/pools/pools.h"
#include "net/caller.h"

namespace farfence::host {

// One thread calls tick, and one close_period. The rest is safe for any.
class StallWatch {
 public:
  StallWatch(Processes& processes, const Sampler& sampler, Pools& pools, const Fleet& fleet,
             const net::Caller& caller);

  // Returns when to call again.
  Instant tick(Instant now);
  // Once the sampler has read the cores.
  void close_period(Instant now);

  // Of about the last ten seconds. Null if none has been measured.
  [[nodiscard]] admin::Json explain(const Run& run) const;
  // Counters for status, since this daemon started.
  [[nodiscard]] admin::Json totals() const;

 private:
  using Seconds = std::valarray<double>;

  struct RunUse {
    void add(const RunUse& other, double sign = 1);

    std::string name;
    bool is_service = false;
    Seconds waits = Seconds(kWaitNames.size());
    std::map<DonorIndex, double> waits_by_donor;
    double faults = 0;
    double bytes_in = 0;
    double bytes_out = 0;
    double core_seconds = 0;
    CoreSet allowed_cores;
  };

  // For how long each would have been wholly used, had it done its work all at once.
  struct Saturation {
    void add(const Saturation& other);

    Seconds pools = Seconds(kJobs.size());
    double link_in = 0;
    double link_out = 0;
    double cores = 0;
  };

  struct Period {
    double seconds = 0;
    double still_seconds = 0;  // In which the daemon did not run, to judge by how late its ticks came.
    std::map<channel::RunToken, RunUse> runs;
    Saturation saturation;
  };

  bool count_unread_reports(Instant now);
  std::map<channel::RunToken, RunUse> use_since_last_period();
  [[nodiscard]] admin::Json holders_in(const Period& period, const RunUse& own) const;
  static admin::Json describe(const Saturation& saturation, double per_seconds);

  Processes& processes_;
  const Sampler& sampler_;
  Pools& pools_;
  const Fleet& fleet_;
  const net::Caller& caller_;

  Instant counted_at_ = clock_now();
  Instant tick_due_ = kNever;
  uint64_t faults_seen_ = 0;
  std::atomic<Duration::rep> stood_still_ = 0;

  Instant period_began_ = clock_now();
  std::map<uint64_t, RunUse> by_evictor_;           // Since each attached.
  std::map<channel::RunToken, RunUse> runs_waits_;  // Since each began.
  IdleCores idle_cores_;

  mutable std::mutex mutex_;
  std::deque<Period> periods_;
  Saturation saturation_;
  Seconds services_waits_ = Seconds(kWaitNames.size());
};

}  // namespace farfence::host
