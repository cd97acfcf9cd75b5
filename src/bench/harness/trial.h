#pragma once

#include <thread>

#include "bench/harness/cpu_use.h"
#include "bench/harness/job.h"
#include "bench/measure/recording.h"

namespace farfence::bench {

struct JobResult {
  JobSpec spec;
  Report report;
  Duration below_reservation{};
};

// What one host's jobs did over one interval. The first job is the subject, and the rest its neighbours.
struct Trial {
  std::string name;
  std::vector<JobResult> jobs;
  std::optional<double> host_cores;
  std::optional<double> donor_cores;
  std::optional<double> added_cores;  // Of the threads that far memory adds to the jobs.
  std::optional<Duration> repair;

  [[nodiscard]] const Report& subject() const { return jobs.at(0).report; }
  [[nodiscard]] std::optional<double> cores() const;
  // The greatest of this figure over all the jobs.
  [[nodiscard]] Duration longest(Duration Report::* figure) const;
  // Of all its scans together. Nothing if it has none.
  [[nodiscard]] std::optional<double> scan_gib_per_second() const;
};

// Follows the running jobs from a thread of its own, so that its owner is free to wait or to cause trouble.
class Watch {
 public:
  explicit Watch(const Jobs& jobs);

  Trial finish(const std::string& name);

 private:
  struct Followed {
    const Job& job;
    Recording recording;
    Duration below_reservation{};
  };

  void follow(const std::stop_token& stop);

  CpuUse hosts_;
  CpuUse donors_;
  CpuUse added_;
  std::vector<Followed> followed_;
  std::jthread thread_;
};

}  // namespace farfence::bench
