#include "bench/scenarios/failure.h"

#include <absl/cleanup/cleanup.h>

#include <csignal>

#include "base/units.h"
#include "bench/harness/copies.h"
#include "bench/harness/cut.h"
#include "bench/harness/pace.h"
#include "bench/must.h"

namespace farfence::bench {
namespace {

constexpr Duration kPause = 2s;

class DonorFailures {
 public:
  DonorFailures(const Setup& setup, const std::vector<JobSpec>& specs)
      : duration_(setup.duration), cluster_(setup.cluster), jobs_(cluster_, setup.seed) {
    for (const JobSpec& spec : specs) jobs_.start({spec});
  }

  std::vector<Trial> run() {
    std::vector<Trial> trials = {phase("steady", &DonorFailures::do_nothing),
                                 phase("donor paused", &DonorFailures::pause_one),
                                 phase("donor cut off", &DonorFailures::cut_one),
                                 phase("donor killed", &DonorFailures::kill_one),
                                 phase("second killed", &DonorFailures::kill_one),
                                 phase("all restarted", &DonorFailures::restart_all)};
    reread();
    return trials;
  }

  std::vector<Trial> run_restarts() {
    std::vector<Trial> trials = {phase("steady", &DonorFailures::do_nothing),
                                 phase("restarted in order", &DonorFailures::restart_in_order),
                                 phase("killed and restarted", &DonorFailures::restart_killed),
                                 phase("host forgotten", &DonorFailures::forget_idle_host)};
    reread();
    return trials;
  }

 private:
  void reread() {
    show_progress("rereading every page");
    jobs_.stop();
  }

  // Causes trouble for these donors, and gives the time from then until every page had two copies again.
  using Trouble = std::optional<Duration> (DonorFailures::*)(const std::vector<pid_t>& donors);

  Trial phase(const std::string& name, Trouble trouble) {
    show_progress(name);
    const std::vector<pid_t> donors = cluster_.pids("donors");
    Watch watch(jobs_);
    const Instant start = clock_now();
    const std::optional<Duration> repair = (this->*trouble)(donors);
    // A stall is recorded when it ends, so go on for at least a moment.
    jobs_.run_for(std::max<Duration>(start + duration_ - clock_now(), 1s));
    Trial trial = watch.finish(name);
    trial.repair = repair;
    return trial;
  }

  std::optional<Duration> do_nothing(const std::vector<pid_t>& /*donors*/) { return std::nullopt; }

  std::optional<Duration> pause_one(const std::vector<pid_t>& donors) {
    const Instant start = clock_now();
    must(kill(donors.back(), SIGSTOP), "pause a donor");
    absl::Cleanup resume = [&] { kill(donors.back(), SIGCONT); };
    jobs_.run_for(kPause);
    std::move(resume).Invoke();
    return await_two_copies(jobs_) - start;
  }

  std::optional<Duration> cut_one(const std::vector<pid_t>& donors) {
    const Instant start = clock_now();
    std::optional<Cut> cut(donors.back());
    jobs_.run_for(kPause);
    cut.reset();
    return await_two_copies(jobs_) - start;
  }

  std::optional<Duration> kill_one(const std::vector<pid_t>& donors) {
    const Instant start = clock_now();
    kill_together({donors.front()});
    await_single_copies(jobs_);
    return await_two_copies(jobs_) - start;
  }

  std::optional<Duration> restart_all(const std::vector<pid_t>& donors) {
    const Instant start = clock_now();
    kill_together(donors);
    cluster_.start();
    return await_two_copies(jobs_) - start;
  }

  std::optional<Duration> restart_in_order(const std::vector<pid_t>& donors) {
    return restart(donors.front(), SIGTERM);
  }

  std::optional<Duration> restart_killed(const std::vector<pid_t>& donors) {
    return restart(donors.back(), SIGKILL);
  }

  Duration restart(pid_t donor, int signal) {
    const Instant start = clock_now();
    kill_together({donor}, signal);
    cluster_.start();
    return await_two_copies(jobs_) - start;
  }

  std::optional<Duration> forget_idle_host(const std::vector<pid_t>& /*donors*/) {
    kill_together({getsid(cluster_.pids("hosts").back())}, SIGTERM);  // Its supervisor.
    const Instant start = clock_now();
    output_of(cluster_.command("forget") + Command{"host1"});
    return await_two_copies(jobs_) - start;
  }

  Duration duration_;
  Cluster cluster_;
  Jobs jobs_;
};

void add_figures(const Trial& trial, const Trial& steady, std::vector<Figure>& figures) {
  const auto add = [&](const char* measure, Duration value, const char* against, Duration reference,
                       double ratio) {
    figures.push_back({trial.name, measure, Unit::seconds, to_seconds(value), against, to_seconds(reference),
                       Target{Target::at_most, ratio}, trial.cores()});
  };
  add("longest read", trial.longest(&Report::longest_read), "goal", 10ms, 1);
  add("longest write", trial.longest(&Report::longest_write), "goal", 250ms, 1);
  add("graph p99, worst second", trial.subject().worst_second_p99, "steady", steady.subject().access_p99, 2);
  add("back to two copies", *trial.repair, "goal", 15s, 1);
}

Figure time_reservation(Setup setup, bool dirty) {
  constexpr uint64_t kReservation = 256 * kMiB;
  const std::string pages = dirty ? "dirty" : "clean";
  show_progress(fmt::format("filling a cache with {} pages", pages));
  setup.cluster.cache_bytes = 320 * kMiB;
  const Cluster cluster(setup.cluster);
  JobSpec neighbour = random_reader(2);
  neighbour.workload.hints = true;
  neighbour.workload.writes = dirty ? 1 : 0;
  neighbour.workload.warm_up = 3;  // Turns the cache over, so that the pages dirtied by filling have left.
  Jobs jobs(cluster, setup.seed);
  jobs.start({neighbour});

  const uint64_t held = jobs.all().front().resident_bytes();
  const Duration took = time_of(cluster.run("newcomer", kReservation) + Command{"true"});
  jobs.stop();

  const double two_copies_on_the_link = 2.0 * 8 * kReservation / setup.cluster.link_bits_per_second;
  return {.row = "reservation",
          .measure = fmt::format("{} out of {} {}", format_size(kReservation), format_size(held), pages),
          .unit = Unit::seconds,
          .value = to_seconds(took),
          .reference_name = dirty ? "link" : "goal",
          .reference = dirty ? two_copies_on_the_link : to_seconds(100ms),
          .target = dirty ? std::nullopt : std::optional(Target{Target::at_most, 1})};
}

std::vector<JobSpec> service_and_scans(uint64_t bytes) {
  WorkloadOptions graph = WorkloadOptions::defaults(Kind::graph);
  graph.bytes = std::min(graph.bytes, bytes / 4);
  graph.reread = true;
  std::vector<JobSpec> specs = {graph_service(graph)};
  for (JobSpec scan : scans(2, (bytes - graph.bytes) / 2)) {
    scan.workload.writes = 1;
    scan.workload.reread = true;
    specs.push_back(scan);
  }
  return specs;
}

}  // namespace

Results run_donor_failures(Setup setup, uint64_t bytes) {
  setup.cluster.donors = 4;
  setup.cluster.donor_bytes = bytes + (bytes / 4) + (256 * kMiB);  // The last two must each hold it all.
  show_progress(fmt::format("filling {} on {} donors", format_size(bytes), setup.cluster.donors));
  Results results{.seed = setup.seed, .trials = DonorFailures(setup, service_and_scans(bytes)).run()};
  // With every donor down, waiting is the right behaviour, so the last phase has no targets.
  for (size_t i = 1; i + 1 < results.trials.size(); ++i) {
    add_figures(results.trials[i], results.trials[0], results.figures);
  }
  return results;
}

Results run_restarts(Setup setup, uint64_t bytes) {
  const std::vector<JobSpec> specs = service_and_scans(bytes);
  setup.cluster.hosts = 2;
  setup.cluster.fit_donors(far_bytes_of(specs));
  show_progress(fmt::format("filling {} on {} donors", format_size(bytes), setup.cluster.donors));
  Results results{.seed = setup.seed, .trials = DonorFailures(setup, specs).run_restarts()};
  for (const Trial& trial : results.trials) {
    const auto add = [&](const char* measure, Unit unit, double value) {
      results.figures.push_back(
          {.row = trial.name, .measure = measure, .unit = unit, .value = value, .cores = trial.cores()});
    };
    if (trial.repair) add("two copies in", Unit::seconds, to_seconds(*trial.repair));
    add("access p99", Unit::seconds, to_seconds(trial.subject().access_p99));
    add("query p99", Unit::seconds, to_seconds(trial.subject().query_p99));
    add("in the worst second", Unit::seconds, to_seconds(trial.subject().worst_second_query_p99));
    add("scans fetch", Unit::gib_per_second, trial.neighbours_gib_per_second().value_or(0));
  }
  results.summary = figures_summary(results.figures);
  return results;
}

std::vector<Figure> time_reservations(const Setup& setup) {
  return {time_reservation(setup, /*dirty=*/false), time_reservation(setup, /*dirty=*/true)};
}

}  // namespace farfence::bench
