#pragma once

#include <list>

#include "base/mapping.h"
#include "bench/harness/cluster.h"
#include "bench/measure/meter.h"

namespace farfence::bench {

struct JobSpec {
  std::string name;
  WorkloadOptions workload;
  uint64_t reserve_bytes = 0;
  Session session = Session::inherited;
  uint64_t limit_bytes = 0;
  unsigned host = 0;    // Counted from the cluster's chosen one.
  bool native = false;  // Outside farfence, with all its memory local.
};

// The same workload outside farfence.
JobSpec native_twin(JobSpec spec);

// What these commit at most.
uint64_t far_bytes_of(const std::vector<JobSpec>& specs);

// One workload, in a process of its own under `farfence run`, and the meter that it writes.
class Job {
 public:
  Job(const Cluster& cluster, JobSpec spec);

  [[nodiscard]] const JobSpec& spec() const { return spec_; }
  [[nodiscard]] const Meter& meter() const { return *meter_.as<Meter>(); }
  [[nodiscard]] pid_t pid() const { return process_.pid(); }
  [[nodiscard]] uint64_t resident_bytes() const { return resident_bytes_of(pid()); }

  // Throws if the workload has read a wrong value, or has ended.
  void check();
  void rest(bool resting) const { meter_.as<Meter>()->resting = resting; }
  void ask_to_stop() const { process_.terminate(); }
  // Throws unless the workload ends well.
  void await_end();
  // Throws if it has ended badly.
  bool has_ended();

 private:
  JobSpec spec_;
  Fd meter_file_;
  Mapping meter_;
  Process process_;
};

// The jobs on one host.
class Jobs {
 public:
  Jobs(const Cluster& cluster, uint64_t seed) : cluster_(cluster), seed_(seed) {}

  // Gives each its own seed, and returns when all are in their steady state.
  void start(const std::vector<JobSpec>& specs);
  // Lets them run, and throws as soon as one fails.
  void run_for(Duration duration);
  void check();
  // Until those that were told to rest have finished their queries.
  void await_rest();
  void stop();

  [[nodiscard]] const Cluster& cluster() const { return cluster_; }
  [[nodiscard]] const std::list<Job>& all() const { return jobs_; }
  [[nodiscard]] std::vector<pid_t> pids() const;

 private:
  const Cluster& cluster_;
  uint64_t seed_;
  std::list<Job> jobs_;
};

}  // namespace farfence::bench
