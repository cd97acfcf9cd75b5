#include "bench/scenarios/misses.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/scheduling.h"
#include "base/units.h"
#include "bench/harness/pace.h"
#include "bench/must.h"

namespace farfence::bench {
namespace {

constexpr Duration kMissesSettle = 500ms;

void make_room_for(ClusterOptions& cluster, uint64_t reserve_bytes) {
  cluster.cache_bytes = reserve_bytes + (reserve_bytes / 8) + (16 * kMiB);
}

Trial measure(Setup setup, const std::string& name, const JobSpec& spec) {
  show_progress(name);
  make_room_for(setup.cluster, spec.reserve_bytes);
  setup.cluster.fit_donors(far_bytes_of({spec}));
  const DividedCluster cluster(setup.cluster);
  Jobs jobs(cluster, setup.seed);
  jobs.start({spec});
  jobs.run_for(kMissesSettle);
  Watch watch(jobs);
  jobs.run_for(setup.duration);
  Trial trial = watch.finish(name);
  jobs.stop();
  return trial;
}

double goal_for(const WorkloadOptions& workload) {
  if (workload.threads < 64) return workload.writes > 0 ? 250'000 : 400'000;
  return workload.writes > 0 ? 380'000 : 600'000;
}

std::string misses_summary(const Trial& trial) {
  const Report& report = trial.subject();
  return fmt::format(
      "{}: {:.0f}k misses/s hit {:.0f} miss {}/{} cores {:.1f}+{:.1f} own {:.1f} donor {:.1f} written {:.2f} "
      "GiB/s stolen {:.2f}\n",
      trial.name, report.per_second(report.misses) / 1000, report.hit_rate() * 100, micros(report.miss_p50),
      micros(report.miss_p99), trial.host_cores.value_or(0), trial.added_cores.value_or(0),
      trial.jobs.front().own_cores, trial.donor_cores.value_or(0),
      trial.jobs.front().written_gib_per_second.value_or(0), trial.stolen_cores);
}

}  // namespace

Results run_misses(const Setup& setup, const Misses& misses) {
  Results results{
      .seed = setup.seed,
      .summary = fmt::format("{} donors, Zipf {}, us; miss is p50/p99\n", setup.cluster.donors, misses.zipf)};
  std::map<unsigned, double> without_writes;  // Misses a second, by threads.
  for (const double writes : misses.writes) {
    for (const unsigned threads : misses.threads) {
      JobSpec spec = random_reader(threads);
      spec.workload.bytes = misses.bytes;
      spec.workload.writes = writes;
      spec.workload.zipf = misses.zipf;
      // A thread whose own part fits the cache stops missing, and takes a CPU from those that do.
      spec.workload.shared = writes == 0;
      spec.reserve_bytes = misses.bytes / 16;
      const Trial& trial = results.trials.emplace_back(
          measure(setup, fmt::format("{} threads, {:.0f}% writes", threads, writes * 100), spec));
      results.figures.push_back({trial.name, "misses", Unit::per_second,
                                 trial.subject().per_second(trial.subject().misses), "goal",
                                 goal_for(spec.workload), at_least(1), trial.cores()});
      results.summary += misses_summary(trial);
      const double rate = results.figures.back().value;
      if (writes == 0) without_writes[threads] = rate;
      if (writes > 0 && without_writes.contains(threads)) {
        results.figures.push_back({trial.name, "misses, against none", Unit::per_second, rate, "no writes",
                                   without_writes[threads], at_least(0.8), trial.cores()});
      }
    }
  }
  return results;
}

Results run_stalls(Setup setup, uint64_t bytes) {
  const uint64_t reader_bytes = std::min(bytes, 512 * kMiB);
  const uint64_t reserve_bytes = reader_bytes / 4;
  make_room_for(setup.cluster, 2 * reserve_bytes);
  if (bytes >= kGiB) setup.cluster.donors = 8;                           // More donors keep less room back.
  setup.cluster.fit_donors(2 * (bytes + reader_bytes + kProgramBytes));  // The child commits as much again.
  const DividedCluster cluster(setup.cluster);
  show_progress(fmt::format("filling {}, forking and unmapping", format_size(bytes)));
  const auto calls = nlohmann::ordered_json::parse(awaited_output_of(
      cluster.run("stalls", reserve_bytes) +
      Command{sibling_program("farfence-bench"), "workload", "stalls", fmt::format("--size={}", bytes),
              fmt::format("--reader-size={}", reader_bytes), fmt::format("--seed={}", setup.seed),
              fmt::format("--daemons={}", fmt::join(cluster.daemons(), ","))}));

  Results results{.seed = setup.seed};
  for (const auto& [call, found] : calls.items()) {
    const double cores = found.at("cores");
    Figure& stall = results.figures.emplace_back(
        Figure{.row = call, .measure = "another thread's stall", .value = found.at("stall"), .cores = cores});
    if (call == "steady") continue;
    stall.compare("goal", to_seconds(call == "fork" ? 20ms : 10ms), at_most(1));
    results.figures.push_back(
        {.row = call, .measure = "the call", .value = found.at("call"), .cores = cores});
  }
  results.summary = figures_summary(results.figures);
  return results;
}

Results run_leaving(Setup setup, uint64_t bytes) {
  const uint64_t reserve_bytes = bytes / 4 * 3;
  make_room_for(setup.cluster, reserve_bytes);
  setup.cluster.fit_donors(bytes + kProgramBytes);
  const DividedCluster cluster(setup.cluster);
  JobSpec spinner = native_twin(scans(1, kMiB).front());
  spinner.session = Session::own;
  Jobs spinners(cluster, setup.seed);
  spinners.start(std::vector(usable_cores(), spinner));
  const StolenTime stolen;
  const auto waits = nlohmann::ordered_json::parse(awaited_output_of(
      cluster.run("writer", reserve_bytes) +
      Command{this_program(), "workload", "leaving", fmt::format("--size={}", bytes),
              fmt::format("--seed={}", setup.seed), fmt::format("--duration={}ns", setup.duration.count())}));
  spinners.stop();

  Results results{.seed = setup.seed};
  for (const auto& [kind, found] : waits.items()) {
    results.figures.push_back(
        {kind, "longest wait", Unit::seconds, found.at("longest"), "goal", to_seconds(1ms), at_most(1)});
    results.figures.push_back({kind, "over 1 ms", Unit::per_second,
                               found.at("over 1 ms").get<double>() / to_seconds(setup.duration)});
  }
  results.summary = fmt::format("{}{:.2f} cores stolen\n", figures_summary(results.figures), stolen.cores());
  return results;
}

}  // namespace farfence::bench
