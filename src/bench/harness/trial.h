#pragma once

#include <thread>

#include "bench/harness/census.h"
#include "bench/harness/cpu_use.h"
#include "bench/harness/job.h"
#include "bench/measure/recording.h"

namespace farfence::bench {

struct JobResult {
  JobSpec spec;
  Report report;
  Duration below_reservation{};
  double own_cores = 0;  // Without the threads that far memory adds.
  // From donors, read-ahead included. Unknown on a cluster that is known only by its socket.
  std::optional<double> fetched_gib_per_second;
  std::optional<double> written_gib_per_second;  // To donors, counting one copy.
};

// What one host's jobs did over one interval. The first job is the subject, and the rest its neighbours.
struct Trial {
  std::string name;
  std::vector<JobResult> jobs;
  std::optional<double> host_cores;
  std::optional<double> donor_cores;
  std::optional<double> added_cores;  // Of the threads that far memory adds to the jobs.
  std::optional<Duration> repair;
  size_t host_threads = 0;
  double stolen_cores = 0;  // By the hypervisor, from the whole machine.

  [[nodiscard]] const Report& subject() const { return jobs.at(0).report; }
  [[nodiscard]] std::optional<double> cores() const;
  // What far memory costs the host: its daemon, and the threads added to the jobs.
  [[nodiscard]] double pager_cores() const { return host_cores.value_or(0) + added_cores.value_or(0); }
  // The greatest of this figure over all the jobs.
  [[nodiscard]] Duration longest(Duration Report::* figure) const;
  // Of all its scans together. Nothing if it has none.
  [[nodiscard]] std::optional<double> scan_gib_per_second() const;
  // What the neighbours fetched together.
  [[nodiscard]] std::optional<double> neighbours_gib_per_second() const;
};

// By kind, all the jobs of one kind of workload are reported as one.
enum class Grouping : bool { by_job, by_kind };

// Follows the running jobs from a thread of its own, so that its owner is free to wait or to cause trouble.
class Watch {
 public:
  explicit Watch(const Jobs& jobs, Grouping grouping = Grouping::by_job);

  Trial finish(const std::string& name);

 private:
  struct Followed {
    JobSpec spec;
    const Job& first;
    Recording recording;
    CpuUse all_threads;
    CpuUse added_threads;
    std::vector<std::string> runs;
    Duration below_reservation{};
  };

  void add(const JobSpec& spec, const std::vector<const Job*>& group);
  void follow(const std::stop_token& stop);

  const Cluster& cluster_;
  Census before_;
  CpuUse hosts_;
  CpuUse donors_;
  StolenTime stolen_;
  std::vector<Followed> followed_;
  std::jthread thread_;
};

}  // namespace farfence::bench
