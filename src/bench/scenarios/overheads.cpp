#include "bench/scenarios/overheads.h"

#include <fmt/core.h>

#include <functional>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "bench/harness/pace.h"

namespace farfence::bench {
namespace {

constexpr unsigned kHostProcesses = 48;

std::vector<JobSpec> idle_programs(unsigned count) {
  const WorkloadOptions workload{.kind = Kind::random, .bytes = kMiB, .rate = 1e-6, .sleep = true};
  return {count, JobSpec{"idle", workload}};
}

double median_seconds(const Command& command) {
  Histogram times;
  for (int i = 0; i < 9; ++i) times.record(time_of(command));
  return to_seconds(times.quantile(0.5));
}

}  // namespace

std::vector<Figure> measure_idle_cpu(const Setup& setup) {
  ClusterOptions options = setup.cluster;
  options.fit_donors(far_bytes_of(idle_programs(kHostProcesses)));
  const Cluster cluster(options);
  Jobs jobs(cluster, setup.seed);
  std::vector<Figure> figures;
  for (const unsigned programs : {0U, kHostProcesses}) {
    jobs.start(idle_programs(programs));
    jobs.run_for(1s);
    Watch watch(jobs);
    jobs.run_for(setup.duration);
    const Trial trial = watch.finish("idle");
    for (const auto& [daemon, cores] :
         {std::pair("host", trial.host_cores.value()),
          std::pair("donor", trial.donor_cores.value() / setup.cluster.donors)}) {
      figures.push_back({"", fmt::format("{}, {} programs", daemon, programs), Unit::cores, cores, "goal",
                         0.01, Target{Target::at_most, 1}});
    }
  }
  jobs.stop();
  return figures;
}

std::vector<Figure> time_run_start(const Setup& setup) {
  Setup roomy = setup;
  roomy.cluster.cache_bytes = 2 * kGiB;
  const Cluster cluster(roomy.cluster);
  const Command nothing = {"true"};
  const double native = median_seconds(nothing);
  std::vector<Figure> figures;
  for (const uint64_t reserve : {uint64_t{0}, kGiB}) {
    figures.push_back({"", fmt::format("run, reserving {}", format_size(reserve)), Unit::seconds,
                       median_seconds(cluster.run("start", reserve) + nothing), "native", native});
  }
  return figures;
}

std::vector<Figure> time_memory_calls(const Setup& setup) {
  Setup roomy = setup;
  roomy.cluster.fit_donors(6 * kGiB);  // Five blocks are allocated at once, though never touched.
  const Cluster cluster(roomy.cluster);
  std::vector<Figure> figures;
  for (const uint64_t bytes : {kMiB, kGiB}) {
    const Command calls = {sibling_program("farfence-bench"), "workload", "calls",
                           fmt::format("--size={}", bytes)};
    const auto native = nlohmann::ordered_json::parse(output_of(calls));
    const auto far = nlohmann::ordered_json::parse(output_of(cluster.run("calls", 0) + calls));
    for (const auto& [call, seconds] : far.items()) {
      figures.push_back({"", fmt::format("{}, {}", call, format_size(bytes)), Unit::seconds, seconds,
                         "native", native.at(call)});
    }
  }
  return figures;
}

std::vector<Figure> time_status(const Setup& setup) {
  std::vector<Figure> figures;
  for (const auto& [donors, programs] : {std::pair(3U, 0U), std::pair(40U, kHostProcesses)}) {
    ClusterOptions options = setup.cluster;
    options.donors = donors;
    options.donor_bytes = 256 * kMiB;
    const Cluster cluster(options);
    Jobs jobs(cluster, setup.seed);
    jobs.start(idle_programs(programs));
    figures.push_back({"", fmt::format("{} donors, {} programs", donors, programs), Unit::seconds,
                       median_seconds(cluster.command("status"))});
    jobs.stop();
  }
  return figures;
}

}  // namespace farfence::bench
