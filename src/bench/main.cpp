// The command line of `farfence bench`. Later versions are compared with earlier ones through it, so options
// may be added, but neither their meanings nor their defaults changed.
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/geometry.h"
#include "bench/commands/commands.h"
#include "bench/commands/invocation.h"
#include "bench/flags.h"
#include "bench/interrupt.h"
#include "bench/quotas/cluster_testbed.h"
#include "bench/quotas/command.h"
#include "bench/quotas/player.h"
#include "bench/scenarios/failure.h"
#include "bench/scenarios/full_host.h"
#include "bench/scenarios/misses.h"
#include "bench/scenarios/one_donor.h"
#include "bench/scenarios/speed.h"
#include "bench/workloads/calls.h"
#include "bench/workloads/driver.h"
#include "bench/workloads/memory.h"
#include "bench/workloads/stalls.h"

namespace farfence::bench {
namespace {

constexpr std::array<const char*, 5> kKindHelp = {"A graph service with open-loop queries",
                                                  "A scan, pass after pass", "Random page accesses",
                                                  "A loop of fork and mprotect", "Joins in an SQL engine"};

CLI::App& add_command(CLI::App& parent, Kind kind) {
  const auto index = static_cast<size_t>(kind);
  return *parent.add_subcommand(std::string(kKindNames.at(index)), kKindHelp.at(index));
}

// Each command owns its options, and adds itself to its parent when constructed.

class TrialCommand {
 public:
  TrialCommand(CLI::App& parent, Kind kind) : workload_(WorkloadOptions::defaults(kind)) {
    CLI::App& app = add_command(parent, kind);
    invocation_.add_options(app, 5s);
    add_workload_options(app, workload_);
    add_size(app, "--reserve", reserve_bytes_, "Also its limit. Default: a quarter of a graph, else none");
    app.add_option("--scans", scans_, "Scans beside it; every second one rewrites")
        ->check(CLI::Range(0, 100));
    add_size(app, "--scan-size", scan_bytes_, "Of each of those");
    app.add_flag("--storm", storm_, "A 64-thread random reader beside it");
    add_cluster_options(app, invocation_.setup.cluster);
    invocation_.on_run(app, [this, &app] { run(app.get_name()); });
  }

 private:
  void run(const std::string& name) const {
    JobSpec subject = workload_.kind == Kind::graph ? graph_service(workload_) : JobSpec{name, workload_};
    if (reserve_bytes_ > 0) subject.reserve_bytes = reserve_bytes_;
    std::vector<JobSpec> neighbours = scans(scans_, scan_bytes_);
    if (storm_) neighbours.push_back(random_reader(kStormThreads));
    const Setup& setup = invocation_.setup;
    invocation_.print(
        {setup.seed, {run_trial(setup, neighbours.empty() ? "alone" : "shared", subject, neighbours)}});
  }

  Invocation invocation_;
  WorkloadOptions workload_;
  uint64_t reserve_bytes_ = 0;
  unsigned scans_ = 0;
  uint64_t scan_bytes_ = kNeighbourScanBytes;
  bool storm_ = false;
};

class FullHostCommand {
 public:
  explicit FullHostCommand(CLI::App& parent) {
    CLI::App& app = *parent.add_subcommand(
        "full-host", "Dozens of sleeping services: alone, beside batch jobs, and as a donor dies");
    invocation_.add_options(app, 3s);
    // These two come first, so that other options change what they have set.
    const auto choose = [this](const std::string& name) {
      host_.choose(
          static_cast<Neighbours>(std::ranges::find(kNeighbourNames, name) - kNeighbourNames.begin()));
    };
    app.add_option_function<std::string>("--neighbours", choose,
                                         "Default: scans, of which every third rewrites")
        ->check(CLI::IsMember(std::vector<std::string>(kNeighbourNames.begin(), kNeighbourNames.end())));
    app.add_flag_callback(
        "--large", [this] { host_.enlarge(); },
        "Three threaded services of 4 GiB, two jobs of 10 GiB, and eight donors");
    app.add_option("--services", host_.services)->check(CLI::Range(1, 200))->capture_default_str();
    add_workload_options(app, host_.service);
    app.get_option("--rate")->description("Each service's queries a second")->check(CLI::PositiveNumber);
    app.add_option("--jobs,--scans", host_.jobs, "How many neighbours")
        ->check(CLI::Range(0, 100))
        ->capture_default_str();
    add_size(app, "--job-size,--scan-size", host_.job_bytes, "Of each of those");
    add_engine(app, host_.engine);
    app.add_option("--hosts", invocation_.setup.cluster.hosts, "The programs are dealt out among them")
        ->check(CLI::Range(1, 100))
        ->capture_default_str();
    app.add_option("--donors", host_.donors)->check(CLI::Range(3, 100))->capture_default_str();
    app.add_option("--only", host_.only,
                   "These phases: native, alone, the neighbours' name, restarted (a host daemon; not by "
                   "default), killed")
        ->delimiter(',')
        ->check([this](const std::string& phase) { return CLI::IsMember(host_.phases())(phase); });
    app.add_flag("--until-repaired", host_.until_repaired,
                 "After the kill, go on until every page has two copies");
    app.add_flag_callback("--no-floor", [this] { host_.floor = false; }, "Do not measure the floors");
    add_link_options(app, invocation_.setup.cluster);
    invocation_.on_run(app, [this] { invocation_.print(run_full_host(invocation_.setup, host_)); });
  }

 private:
  Invocation invocation_;
  FullHost host_ = FullHost::for_this_machine();
};

class DemoCommand {
 public:
  explicit DemoCommand(CLI::App& parent) {
    CLI::App& app = *parent.add_subcommand(
        "demo", "A graph service natively, alone, and beside scans without and with the fence");
    invocation_.add_options(app, 8s);
    app.add_flag("--hints", graph_.hints, "The service calls farfence_fetch");
    add_link_options(app, invocation_.setup.cluster);
    invocation_.on_run(app,
                       [this] { invocation_.print(run_demo(invocation_.setup, graph_service(graph_))); });
  }

 private:
  Invocation invocation_;
  WorkloadOptions graph_ = WorkloadOptions::defaults(Kind::graph);
};

class FailureCommand {
 public:
  explicit FailureCommand(CLI::App& parent) {
    CLI::App& app =
        *parent.add_subcommand("failure", "Donors paused, cut off and killed under load; new reservations");
    invocation_.add_options(app, 4s);
    add_size(app, "--size", bytes_, "Of all the workloads together", 64 * kMiB);
    app.add_option("--only", only_, "One part; restarts runs only when named")
        ->check(CLI::IsMember({"donors", "reservation", "restarts"}));
    add_link_options(app, invocation_.setup.cluster);
    invocation_.on_run(app, [this] { run(); });
  }

 private:
  void run() const {
    if (only_ == "restarts") return invocation_.print(run_restarts(invocation_.setup, bytes_));
    Results results{.seed = invocation_.setup.seed};
    if (only_ != "reservation") results = run_donor_failures(invocation_.setup, bytes_);
    if (only_ != "donors")
      std::ranges::copy(time_reservations(invocation_.setup), std::back_inserter(results.figures));
    invocation_.print(results);
  }

  Invocation invocation_;
  uint64_t bytes_ = 3 * kGiB;
  std::string only_;
};

class MissesCommand {
 public:
  explicit MissesCommand(CLI::App& parent) {
    CLI::App& app = *parent.add_subcommand("misses", "Misses a second of one process with many threads");
    ClusterOptions& cluster = invocation_.setup.cluster;
    cluster.donors = FullHost::for_this_machine().donors;
    invocation_.add_options(app, 2s);
    add_size(app, "--size", misses_.bytes, "Of its memory, of which a sixteenth is cached", 16 * kMiB);
    app.add_option("--threads", misses_.threads)
        ->delimiter(',')
        ->check(CLI::Range(1U, kMaxThreads))
        ->capture_default_str();
    app.add_option("--writes", misses_.writes, "Shares of accesses that change what they read")
        ->delimiter(',')
        ->check(CLI::Range(0.0, 1.0))
        ->capture_default_str();
    add_zipf(app, misses_.zipf);
    app.add_option("--donors", cluster.donors)->check(CLI::Range(3, 1000))->capture_default_str();
    add_link_options(app, cluster);
    invocation_.on_run(
        app, [this] { invocation_.print(run_misses(invocation_.setup, misses_), /*with_trials=*/false); });
  }

 private:
  Invocation invocation_;
  Misses misses_;
};

class DonorCommand {
 public:
  explicit DonorCommand(CLI::App& parent) {
    CLI::App& app = *parent.add_subcommand(
        "donor", "One donor under many callers: latency against rate, bulk rate, restarts");
    invocation_.add_options(app, 1s);
    add_size(app, "--size", donor_.bytes, "What it holds", 16 * kMiB);
    app.add_option("--callers", donor_.callers)->check(CLI::Range(1, 200))->capture_default_str();
    app.add_option("--rates", donor_.rates, "Reads a second, of all callers together")
        ->delimiter(',')
        ->check(CLI::Range(1.0, 1e7))
        ->capture_default_str();
    app.add_option("--only", donor_.parts, "These parts")
        ->delimiter(',')
        ->check(CLI::IsMember(kOneDonorParts));
    add_link_options(app, invocation_.setup.cluster);
    invocation_.on_run(app, [this] { invocation_.print(run_one_donor(invocation_.setup, donor_)); });
  }

 private:
  Invocation invocation_;
  OneDonor donor_ = OneDonor::for_this_machine();
};

class StallsCommand {
 public:
  StallsCommand(CLI::App& parent, CLI::App& workloads) {
    CLI::App& app =
        *parent.add_subcommand("stalls", "How long fork and munmap hold up another thread's misses");
    invocation_.add_options(app);
    add_size(app, "--size", bytes_, "Of the memory that is forked and unmapped", 16 * kMiB);
    add_link_options(app, invocation_.setup.cluster);
    invocation_.on_run(app, [this] { invocation_.print(run_stalls(invocation_.setup, bytes_)); });

    CLI::App& inner = *workloads.add_subcommand("stalls")->group("");
    invocation_.add_options(inner);
    inner.add_option("--size", bytes_);
    inner.add_option("--reader-size", reader_bytes_)->required();
    inner.add_option("--daemons", daemons_)->delimiter(',');
    inner.callback([this] {
      fmt::print("{}\n", time_stalls(bytes_, reader_bytes_, invocation_.setup.seed, daemons_).dump());
    });
  }

 private:
  Invocation invocation_;
  uint64_t bytes_ = 16 * kGiB;
  uint64_t reader_bytes_ = 0;
  std::vector<pid_t> daemons_;
};

class SpeedCommand {
 public:
  explicit SpeedCommand(CLI::App& parent) {
    CLI::App& app = *parent.add_subcommand("speed", "Every speed figure, beside its floor and its target");
    invocation_.add_options(app, 3s);
    app.add_option("--only", only_, "These rows")->delimiter(',')->check(CLI::IsMember(speed_row_names()));
    add_link_options(app, invocation_.setup.cluster);
    invocation_.on_run(
        app, [this] { invocation_.print(run_speed(invocation_.setup, only_), /*with_trials=*/false); });
  }

 private:
  Invocation invocation_;
  std::vector<std::string> only_;
};

class WorkloadCommand {
 public:
  WorkloadCommand(CLI::App& parent, Kind kind) : workload_(WorkloadOptions::defaults(kind)) {
    CLI::App& app = add_command(parent, kind);
    invocation_.add_options(app, 10s);
    add_workload_options(app, workload_);
    app.add_flag("--timeline", workload_.timeline, "Also print a line of JSON for each second");
    app.add_option("--meter-fd", meter_fd_)->group("");
    app.callback([this, &app] {
      workload_.seed = invocation_.setup.seed;
      meter_fd_ < 0 ? run_alone(app.get_name()) : run_for_harness();
    });
  }

 private:
  void run_alone(const std::string& name) const {
    const MappedArray<Meter> meter(1, Place::local);
    const Report report = run_workload(workload_, invocation_.setup.duration, meter[0]);
    if (invocation_.json) {
      nlohmann::ordered_json json = {{"workload", name}, {"seed", workload_.seed}};
      json.update(nlohmann::ordered_json(report));
      fmt::print("{}\n", json.dump());
    } else {
      fmt::print("{}",
                 trials_table({{fmt::format("seed {}", workload_.seed), {{{name, workload_}, report}}}}));
    }
    if (report.wrong_reads > 0) throw CLI::RuntimeError(1);
  }

  void run_for_harness() const {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const Mapping meter = must(Mapping::shared(meter_fd_, sizeof(Meter)));
    run_workload(workload_, Duration::max(), *meter.as<Meter>());
  }

  Invocation invocation_;
  WorkloadOptions workload_;
  int meter_fd_ = -1;
};

class CallsCommand {
 public:
  explicit CallsCommand(CLI::App& parent) {
    CLI::App& app =
        *parent.add_subcommand("calls", "The seconds that malloc, mmap, fork and exit take, as JSON");
    add_size(app, "--size", bytes_, "Of the memory involved");
    app.callback([this] { fmt::print("{}\n", time_calls(bytes_).dump()); });
  }

 private:
  uint64_t bytes_ = kMiB;
};

int parse_and_run(int argc, char** argv) {
  CLI::App app("Benchmarks that check every value they read.", "farfence bench");
  app.require_subcommand(1);
  FullHostCommand full_host(app);
  DemoCommand demo(app);
  TrialCommand trials[] = {{app, Kind::graph}, {app, Kind::scan}, {app, Kind::random}};
  MissesCommand misses(app);
  DonorCommand donor(app);
  SpeedCommand speed(app);
  FailureCommand failure(app);
  CLI::App& quotas = *app.add_subcommand("quotas", "How the controller divides the cache");
  make_quotas_command(quotas, make_cluster_testbed);
  add_build_option(quotas);
  quotas.preparse_callback([](size_t) { catch_interrupts(); });

  CLI::App& alone =
      *app.add_subcommand("workload", "One workload in this process, under `farfence run` or not");
  alone.require_subcommand(1);
  WorkloadCommand workloads[] = {{alone, Kind::graph},
                                 {alone, Kind::scan},
                                 {alone, Kind::random},
                                 {alone, Kind::forker},
                                 {alone, Kind::join}};
  StallsCommand stalls(app, alone);
  CallsCommand calls(alone);
  add_twin_commands(app, alone);
  add_cost_commands(app, alone);
  alone.add_subcommand("play")->group("")->add_option_function<std::string>("program", play)->required();

  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  return 0;
}

}  // namespace
}  // namespace farfence::bench

int main(int argc, char** argv) {
  try {
    return farfence::bench::parse_and_run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "farfence bench: {}\n", error.what());
    return farfence::bench::interrupted() ? 130 : 1;
  }
}
