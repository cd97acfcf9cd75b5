#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "host/pools/pool.h"

namespace farfence::host {

// What a pool is for. *Faults* include hints, and the reads that a thread waits for. *Upkeep* is eviction,
// write-back, read-ahead, filling new memory, calls and repair.
enum class Job : uint8_t {
  service_faults,
  busy_service_faults,  // Of runs that would keep the other services waiting.
  batch_faults,
  service_upkeep,
  batch_upkeep,
};
inline constexpr std::array kJobs = {Job::service_faults, Job::busy_service_faults, Job::batch_faults,
                                     Job::service_upkeep, Job::batch_upkeep};
inline constexpr std::array kJobNames = {"urgent", "urgent-busy", "urgent-batch", "bulk-service", "bulk"};

// A host's pools, one for each job. Their sizes follow its cores and its load, and never the number of its
// processes.
class Pools {
 public:
  struct Cores {
    unsigned all = 1;
    unsigned polling = 0;  // With none, nothing spins.
  };

  Pools(Cores cores, const std::function<Pool::System&(Job)>& system_for);

  Pool& operator[](Job job) { return pools_[static_cast<size_t>(job)]; }
  [[nodiscard]] Job job_of(const Pool& pool);

  // A number for a new process. It comes round again after 16 million others, by when no reply is left.
  uint32_t take_number();
  void release_number(uint32_t number);
  [[nodiscard]] size_t processes();

 private:
  std::deque<Pool> pools_;
  std::mutex mutex_;
  absl::btree_set<uint32_t> numbers_;
  uint32_t last_number_ = 0;
};

}  // namespace farfence::host
