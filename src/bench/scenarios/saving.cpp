#include "bench/scenarios/saving.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "bench/harness/pace.h"
#include "bench/scenarios/twins.h"

namespace farfence::bench {
namespace {

constexpr double kAllowedSlowdown = 1.05;
// The pager sees no hits, so a smaller share first costs hot pages too.
constexpr unsigned kWarmingTurnsForEachRound = 3;
constexpr Duration kTraining = 3s;
constexpr double kHopelessSlowdown = 1.3;
// Of the native twin's memory. With the first, everything is cached.
constexpr std::array kLocalShares = {1.2, 0.9, 0.8, 0.7, 0.6, 0.5, 0.35, 0.25};

struct Twinned {
  uint64_t whole_bytes = 0;
  std::function<void()> far_turn;
  std::function<double()> time_round;  // A turn of each twin. Gives the far one's slowdown.
};

double median_of(const std::function<double()>& time_round, unsigned rounds) {
  std::vector<double> slowdowns(rounds);
  std::ranges::generate(slowdowns, time_round);
  std::ranges::sort(slowdowns);
  return slowdowns[rounds / 2];
}

void work_for(const Twinned& program, Duration duration) {
  for (const Instant end = clock_now() + duration; clock_now() < end;) program.far_turn();
}

// What it saves, and how much that really slows it.
Results save_by_goal(const Setup& setup, const GraphStore& options, const Cluster& cluster,
                     const Twinned& program) {
  const StolenTime stolen;
  // Within its goal, it would take minutes to miss each hot page once, and so to show which those are.
  cluster.give(kFarTwinsRun, program.whole_bytes / 2);
  work_for(program, kTraining);
  output_of(cluster.command("set") + Command{kFarTwinsRun, "--reserve=0", "--limit=0",
                                             fmt::format("--slowdown={}", kAllowedSlowdown)});
  show_progress("finding its size");
  work_for(program, options.seeking);
  const double slowdown = median_of(program.time_round, options.rounds);
  const auto run =
      nlohmann::json::parse(output_of(cluster.command("explain") + Command{kFarTwinsRun, "--json"}));
  const double saved = 1 - run.at("quota_bytes").get<double>() / static_cast<double>(program.whole_bytes);
  Results results{.seed = setup.seed};
  results.figures = {{"by its goal", "slowdown", Unit::count, slowdown, "goal", kAllowedSlowdown, at_most(1)},
                     {"saved", "at a slowdown of 5%", Unit::share, saved, "goal", 0.5, at_least(1)}};
  results.summary = fmt::format(
      "{} saves {:.0f}% of {}; slowed {:.3f} by its twin and {:.3f} by its count; {:.2f} cores stolen\n",
      options.server, saved * 100, format_size(program.whole_bytes), slowdown,
      run.at("goal").value("measured", 1.0), stolen.cores());
  return results;
}

// Lowers the program's share until it is clearly too slow. What it saves is that of the last share in the
// unbroken series that were quick enough.
Results find_saving(const Setup& setup, const GraphStore& options, const Cluster& cluster,
                    const Twinned& program) {
  Jobs scans(cluster, setup.seed);
  start_scans_beside_twins(scans);
  if (options.seeking != Duration()) {
    const Results results = save_by_goal(setup, options, cluster, program);
    scans.check();
    scans.stop();
    return results;
  }
  const StolenTime stolen;
  Results results{.seed = setup.seed};
  std::string curve;
  double worst = 0;
  double saved = 0;
  for (const double share : kLocalShares) {
    if (worst > kHopelessSlowdown) break;
    show_progress(fmt::format("{:.0f}% local", share * 100));
    cluster.give(kFarTwinsRun, static_cast<uint64_t>(share * static_cast<double>(program.whole_bytes)));
    for (unsigned turn = 0; turn < kWarmingTurnsForEachRound * options.rounds; ++turn) program.far_turn();
    const double slowdown = median_of(program.time_round, options.rounds);
    scans.check();
    worst = std::max(worst, slowdown);
    if (worst <= kAllowedSlowdown) saved = std::max(1 - share, 0.0);
    results.figures.push_back({fmt::format("{:.0f}% local", share * 100), "slowdown", Unit::count, slowdown});
    curve += fmt::format(" {:.0f}%:{:.2f}", share * 100, slowdown);
  }
  scans.stop();
  results.figures.push_back({"saved", "at a slowdown of 5%", Unit::share, saved, "goal", 0.5, at_least(1)});
  results.summary =
      fmt::format("{} saves {:.0f}% of {}; slowdown by local share{}; {:.2f} cores stolen\n", options.server,
                  saved * 100, format_size(program.whole_bytes), curve, stolen.cores());
  return results;
}

Results saving_of_joins(const Setup& setup, const GraphStore& options) {
  JobSpec spec{kFarTwinsRun, WorkloadOptions::defaults(Kind::join)};
  spec.workload.bytes = options.bytes;
  spec.workload.engine = options.server;
  spec.workload.seed = setup.seed;
  ClusterOptions roomy = setup.cluster;
  roomy.cache_bytes = (2 * spec.workload.most_bytes()) + (4 * kCacheBesideTwins);
  roomy.fit_donors(far_bytes_of({spec}) + far_bytes_of(scans(2)));
  spec.reserve_bytes = spec.workload.most_bytes();
  const DividedCluster cluster(roomy);

  // Only the twin whose turn it is works.
  const auto joins_a_second = [&](Jobs& twin) {
    const Job& job = twin.all().front();
    job.rest(false);
    const Recording recording(job.meter(), clock_now());
    twin.run_for(setup.duration);
    await("a join", [&] {
      twin.check();
      return recording.report(clock_now()).queries > 0;
    });
    job.rest(true);
    twin.await_rest();
    const Report report = recording.report(clock_now());
    return report.per_second(report.queries);
  };
  Jobs native(cluster, setup.seed);
  native.start({native_twin(spec)});
  joins_a_second(native);
  const uint64_t whole_bytes = resident_bytes_of(children_of(native.pids().front()).at(0));
  Jobs far(cluster, setup.seed);
  far.start({spec});
  const auto time_round = [&] {
    const double far_rate = joins_a_second(far);
    return joins_a_second(native) / far_rate;
  };
  Results results =
      find_saving(setup, options, cluster, {whole_bytes, [&] { joins_a_second(far); }, time_round});
  native.stop();
  far.stop();
  return results;
}

}  // namespace

Results run_saving(const Setup& setup, const GraphStore& options) {
  if (options.server.ends_with("duckdb") || options.server.ends_with("sqlite3"))
    return saving_of_joins(setup, options);
  GraphStore one_round = options;
  one_round.phases = {"scans"};
  one_round.local_share = 0.5;  // While it is loaded.
  one_round.rounds = 1;
  // Donors poll only while the far twin misses. On its cores, three of them would pass for its slowdown.
  const Machines machines = Machines::divide();
  const Confinement on_host(machines.host);
  Twins twins(setup, one_round);
  for (const pid_t donor : twins.cluster().pids("donors")) confine_process(donor, machines.donors);
  const auto time_round = [&] {
    const auto [native, far] = twins.in_turn(0);
    return native.answered.per_second() / far.answered.per_second();
  };
  return find_saving(setup, options, twins.cluster(),
                     {twins.whole_bytes(), [&] { twins.far_alone(0); }, time_round});
}

}  // namespace farfence::bench
