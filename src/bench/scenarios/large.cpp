#include "bench/scenarios/large.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "base/units.h"
#include "bench/harness/copies.h"
#include "bench/harness/dialogue.h"
#include "bench/harness/pace.h"
#include "bench/must.h"
#include "bench/scenarios/full_host.h"

namespace farfence::bench {
namespace {

constexpr int kLargeForks = 5;

Figure against_goal(const std::string& row, const std::string& measure, Duration value, Duration goal) {
  return {row, measure, Unit::seconds, to_seconds(value), "goal", to_seconds(goal), at_most(1)};
}

// With the files that it maps, of which its records are the most.
double memory_of_daemon(pid_t pid) {
  std::map<std::pair<dev_t, ino_t>, uint64_t> files;
  for (const auto& mapped : std::filesystem::directory_iterator(fmt::format("/proc/{}/map_files", pid))) {
    struct stat file{};
    must(stat(mapped.path().c_str(), &file), "examine the host daemon's files");
    files[{file.st_dev, file.st_ino}] = file.st_blocks * S_BLKSIZE;
  }
  uint64_t bytes = resident_bytes_of(pid);
  for (const auto& [file, size] : files) bytes += size;
  return static_cast<double>(bytes);
}

Duration time_answered(Dialogue& program) { return Duration(std::stoll(program.answer())); }

std::vector<Figure> time_large_calls(const Cluster& cluster, const LargeProcesses& large) {
  const auto start = [&](unsigned count) {
    std::list<Dialogue> programs;
    for (unsigned i = 0; i < count; ++i) {
      programs.emplace_back(cluster.run("calls", 0) + Command{this_program(), "workload", "large",
                                                              fmt::format("--size={}", large.bytes)});
    }
    for (Dialogue& program : programs) program.answer();
    return programs;
  };
  const auto longest = [](std::list<Dialogue>& programs, const char* call) {
    for (const Dialogue& program : programs) program.tell(call);
    Duration worst{};
    for (Dialogue& program : programs) worst = std::max(worst, time_answered(program));
    return worst;
  };

  show_progress("mapping all at once");
  std::list<Dialogue> programs = start(large.count);
  const pid_t daemon = cluster.pids("hosts").front();
  const double before = memory_of_daemon(daemon);
  const Duration together = longest(programs, "map");
  const double for_each_gib =
      (memory_of_daemon(daemon) - before) / large.count / (static_cast<double>(large.bytes) / kGiB);

  show_progress("mapping and forking one more");
  std::list<Dialogue> last = start(1);
  const Duration alone = longest(last, "map");
  Histogram forks;
  for (int i = 0; i < kLargeForks; ++i) {
    pause_for(300ms);  // For the last child's memory to be freed.
    forks.record(longest(last, "fork"));
  }
  return {
      against_goal("calls", "mmap", alone, 20ms),
      against_goal("calls", fmt::format("by {} at once", large.count), together, 1s),
      against_goal("calls", "fork", forks.quantile(0.5), 30ms),
      {"calls", "daemon's memory for each GiB", Unit::bytes, for_each_gib, "goal", 0.1 * kMiB, at_most(1)}};
}

std::vector<JobSpec> large_services(const LargeProcesses& large) {
  WorkloadOptions service = FullHost::for_this_machine().service;
  service.bytes = large.graph_bytes;
  service.sparse_bytes = large.bytes;
  service.spacing = large.spacing;
  service.warm_up = 2;
  std::vector<JobSpec> specs;
  for (unsigned i = 0; i < large.count; ++i) {
    specs.push_back({fmt::format("graph-{}", i), service,
                     static_cast<uint64_t>(large.local_share * static_cast<double>(large.graph_bytes)),
                     Session::own});
  }
  return specs;
}

// A daemon that nobody replaces goes on after `hang`.
void hang_host(Jobs& jobs, pid_t pid, Duration hang) {
  const Fd daemon = open_pidfd(pid);
  if (!send_signal(daemon, SIGSTOP)) give_up("cannot stop the host daemon");
  const absl::Cleanup resume = [&] { send_signal(daemon, SIGCONT); };
  jobs.run_for(hang);
}

void add_trouble(const std::string& part, Jobs& jobs, const Setup& setup, const LargeProcesses& large,
                 Results& results) {
  show_progress(part);
  const pid_t daemon = jobs.cluster().pids("hosts").front();
  Watch watch(jobs, Grouping::by_kind);
  const Instant start = clock_now();
  std::optional<Duration> repair;
  if (part == "hung") {
    hang_host(jobs, daemon, large.hang);
  } else if (part != "steady") {
    repair = restart_host(jobs, daemon, part == "killed" ? SIGKILL : SIGTERM) - start;
  }
  jobs.run_for(setup.duration);
  Trial& trial = results.trials.emplace_back(watch.finish(part));
  trial.repair = repair;
  const Duration goal = part == "hung" ? 2s : (part == "killed" ? 100ms : 20ms);
  results.figures.push_back(against_goal(
      part, "longest access", std::max(trial.subject().longest_read, trial.subject().longest_write), goal));
  if (repair) results.figures.push_back(against_goal(part, "copies checked in", *repair, 5s));
}

}  // namespace

Results run_large(Setup setup, const LargeProcesses& large) {
  const std::vector<JobSpec> services = large_services(large);
  const uint64_t reserved = large.count * services.front().reserve_bytes;
  setup.cluster.cache_bytes = reserved + (reserved / 16) + ((large.count + 16) * 4 * kMiB);
  setup.cluster.donors = large.count * large.bytes >= 64 * kGiB ? 8 : 3;
  setup.cluster.unbacked = true;
  setup.cluster.fit_donors(far_bytes_of(services) +
                           (4 * large.bytes));  // Beside those, one more and its children.
  const auto wanted = [&](const std::string& part) { return std::ranges::count(large.parts, part) > 0; };

  Results results{.seed = setup.seed};
  if (wanted("calls")) results.figures = time_large_calls(DividedCluster(setup.cluster), large);
  if (wanted("steady") || wanted("in-order") || wanted("killed") || wanted("hung")) {
    show_progress(fmt::format("starting {} services of {}", large.count, format_size(large.bytes)));
    const DividedCluster cluster(setup.cluster);
    Jobs jobs(cluster, setup.seed);
    jobs.start(services);
    for (const std::string part : {"steady", "in-order", "killed", "hung"}) {
      if (part == "steady" || wanted(part)) add_trouble(part, jobs, setup, large, results);
    }
    show_progress("checking every word");
    jobs.stop();
  }
  results.summary =
      fmt::format("{} processes of {}, with {} reserved in all\n{}", large.count, format_size(large.bytes),
                  format_size(reserved), figures_summary(results.figures));
  return results;
}

}  // namespace farfence::bench
