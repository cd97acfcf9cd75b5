// The standard jobs, and the measurement of some of them side by side.
#pragma once

#include "bench/harness/results.h"

namespace farfence::bench {

struct Setup {
  ClusterOptions cluster;
  uint64_t seed = 0;
  Duration duration{};  // Of each measurement.
};

inline constexpr unsigned kStormThreads = 64;
inline constexpr uint64_t kNeighbourScanBytes = 512 * kMiB;

// With a quarter of its graph reserved.
JobSpec graph_service(WorkloadOptions workload = WorkloadOptions::defaults(Kind::graph));
// Every second one rewrites what it reads.
std::vector<JobSpec> scans(unsigned count, uint64_t bytes = kNeighbourScanBytes);
JobSpec random_reader(unsigned threads);

// On a cluster of its own, unless the setup names one: warms the subject up, then adds its neighbours.
Trial run_trial(const Setup& setup, const std::string& name, const JobSpec& subject,
                const std::vector<JobSpec>& neighbours = {});

// The graph service natively, alone, beside scans with the fence off, and beside scans with it on.
Results run_demo(const Setup& setup, const JobSpec& service);

}  // namespace farfence::bench
