#include "bench/harness/job.h"

#include "bench/harness/pace.h"
#include "bench/must.h"

namespace farfence::bench {
namespace {

constexpr int kChildMeterFd = 3;

Command command_for(const Cluster& cluster, const JobSpec& spec) {
  return (spec.native ? Command() : cluster.run(spec.name, spec.reserve_bytes, spec.limit_bytes, spec.host)) +
         Command{sibling_program("farfence-bench"), "workload"} + spec.workload.arguments() +
         Command{fmt::format("--meter-fd={}", kChildMeterFd)};
}

}  // namespace

JobSpec native_twin(JobSpec spec) {
  spec.native = true;
  spec.reserve_bytes = 0;
  return spec;
}

uint64_t far_bytes_of(const std::vector<JobSpec>& specs) {
  uint64_t total = 0;
  for (const JobSpec& spec : specs) total += spec.workload.most_bytes() + kProgramBytes;
  return total;
}

Job::Job(const Cluster& cluster, JobSpec spec)
    : spec_(std::move(spec)),
      meter_file_(new_shared_file(sizeof(Meter))),
      meter_(must(Mapping::shared(meter_file_.get(), sizeof(Meter)))),
      process_(command_for(cluster, spec_), meter_file_.get(), kChildMeterFd, spec_.session) {}

bool Job::has_ended() {
  const auto ending = process_.wait(0s);
  if (meter().wrong_reads > 0) give_up("{} read a WRONG VALUE", spec_.name);
  if (ending && !ending->empty()) give_up("{} {}", spec_.name, *ending);
  return ending.has_value();
}

void Job::check() {
  if (has_ended()) give_up("{} ended early", spec_.name);
}

void Job::await_end() {
  await(spec_.name + " to end", [&] { return has_ended(); });
}

void Jobs::start(const std::vector<JobSpec>& specs) {
  for (JobSpec spec : specs) {
    spec.workload.seed = seed_ + jobs_.size();
    jobs_.emplace_back(cluster_, spec);
  }
  await("the workloads to warm up", [&] {
    check();
    return std::ranges::all_of(jobs_, [](const Job& job) { return job.meter().warm.load(); });
  });
}

void Jobs::run_for(Duration duration) {
  const Instant end = clock_now() + duration;
  for (Instant now = clock_now(); now < end; now = clock_now()) {
    pause_for(std::min<Duration>(end - now, 100ms));
    check();
  }
}

void Jobs::check() {
  for (Job& job : jobs_) job.check();
}

void Jobs::await_rest() {
  await("the workloads to rest", [&] {
    check();
    return std::ranges::all_of(jobs_, [](const Job& job) {
      return !job.meter().resting || job.meter().threads_at_rest == job.meter().thread_count;
    });
  });
}

std::vector<pid_t> Jobs::pids() const {
  std::vector<pid_t> pids(jobs_.size());
  std::ranges::transform(jobs_, pids.begin(), &Job::pid);
  return pids;
}

void Jobs::stop() {
  for (const Job& job : jobs_) job.ask_to_stop();
  for (Job& job : jobs_) job.await_end();
}

}  // namespace farfence::bench
