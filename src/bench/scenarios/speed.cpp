#include "bench/scenarios/speed.h"

#include <fmt/core.h>

#include <functional>

#include "bench/floors/single.h"
#include "bench/harness/pace.h"
#include "bench/scenarios/overheads.h"

namespace farfence::bench {
namespace {

enum class Way : uint8_t { unmodified, hinted, copied };
constexpr std::array kWayNames{"unmodified", "hinted", "copied"};

// Measures rows. What several of them compare against is measured once.
class Lab {
 public:
  explicit Lab(const Setup& setup) : setup_(setup), results_{.seed = setup.seed} {}

  void begin_row(std::string_view name) { row_ = name; }
  [[nodiscard]] const Results& results() const { return results_; }

  void floors() {
    add({.measure = "bare ring, socket, install", .value = to_seconds(floor(Way::hinted))});
    add({.measure = "bare same-CPU handler", .value = to_seconds(floor(Way::unmodified))});
  }

  void graph_alone(Way way, double ratio) {
    const Duration bare = floor(way == Way::copied ? Way::hinted : way);
    const Trial trial = alone(way);
    const std::string measure = fmt::format("access p99 at {:.1f}% hits", trial.subject().hit_rate() * 100);
    add_time(measure, trial, &Report::access_p99, "floor", bare, at_most(ratio));
  }

  void graph_beside_scans(Way way) {
    const Report before = alone(way).subject();
    const Trial trial = measure(setup_, service(way), scans(2));
    add_time("access p99", trial, &Report::access_p99, "alone", before.access_p99, at_most(1.25));
    add_tails(trial, before, at_most(1.5));
    add_scan_rate(trial, setup_, 0.5);
  }

  void graph_beside_storm(Way way) {
    const Report before = alone(way).subject();
    add_tails(measure(setup_, service(way), {random_reader(kStormThreads)}), before, at_most(1.5));
  }

  // 48 processes: 24 graph services, 12 scans and 12 random readers.
  void crowded() {
    constexpr uint64_t kBytes = 32 * kMiB;
    std::vector<JobSpec> neighbours = scans(12, kBytes);
    JobSpec reader = random_reader(2);
    reader.workload.bytes = kBytes;
    neighbours.insert(neighbours.end(), 12, reader);
    WorkloadOptions small = WorkloadOptions::defaults(Kind::graph);
    small.bytes = kBytes;
    small.rate = 500;
    small.warm_up = 4;
    neighbours.insert(neighbours.end(), 23, graph_service(small));
    Setup setup = setup_;
    setup.cluster.cache_bytes = 352 * kMiB;

    const Report before = alone(Way::unmodified).subject();
    const Trial trial = measure(setup, service(Way::unmodified), neighbours);
    add_time("access p99", trial, &Report::access_p99, "alone", before.access_p99, std::nullopt);
    add_tails(trial, before, std::nullopt);
    add_scan_rate(trial, setup, std::nullopt);
  }

  void random(unsigned threads, Way way, double goal, uint32_t ahead = 0) {
    JobSpec reader = random_reader(threads);
    reader.workload.hints = way == Way::hinted;
    reader.workload.ahead = ahead;
    const Trial trial = measure(small_cache(), reader);
    add({"", "misses", Unit::per_second, trial.subject().per_second(trial.subject().misses), "goal", goal,
         at_least(1), trial.cores()});
  }

  void many_threads() {
    const double four = misses_a_second(4).value;
    for (const auto& [threads, ratio] : {std::pair(16U, 2.5), {1000U, 1.0}}) {
      misses_a_second(threads).compare("4 threads", four, at_least(ratio));
    }
  }

  void read_then_write() {
    const double reads = misses_a_second(16, 0).value;
    misses_a_second(16, 1).compare("reads", reads, at_least(0.8));
  }

  void graph_with_writes() {
    const auto rate = [&](double writes) -> Figure& {
      JobSpec spec = graph_service();
      spec.workload.threads = 4;
      spec.workload.rate = 0;
      spec.workload.writes = writes;
      const Trial trial = measure(setup_, spec);
      const Report& report = trial.subject();
      return add({.measure = fmt::format("queries, {:.0f}% writes, {:.1f}% hits", writes * 100,
                                         report.hit_rate() * 100),
                  .unit = Unit::per_second,
                  .value = report.per_second(report.queries),
                  .cores = trial.cores()});
    };
    const double none = rate(0).value;
    rate(0.3).compare("no writes", none, at_least(0.9));
  }

  void graph_beside_forker() {
    JobSpec sleeper = graph_service();
    sleeper.workload.sleep = true;
    const WorkloadOptions forker = WorkloadOptions::defaults(Kind::forker);
    Setup setup = setup_;
    setup.cluster.cache_bytes = (2 * forker.bytes) + (256 * kMiB);  // A child starts with its parent's pages.
    const Report before = measure(setup, sleeper).subject();
    const Trial trial = measure(setup, sleeper, {{"forker", forker}});
    add_time("query p99", trial, &Report::query_p99, "alone", before.query_p99, at_most(1.5));
    const Report& neighbour = trial.jobs.back().report;
    add({.measure = "the neighbour's longest loop", .value = to_seconds(neighbour.longest_write)});
    add({.measure = "the neighbour's faults",
         .unit = Unit::per_second,
         .value = neighbour.per_second(neighbour.accesses)});
  }

  void scan(Order order, double writes, double share_of_link, std::optional<uint64_t> link = std::nullopt) {
    Setup setup = small_cache();
    if (link) setup.cluster.link_bits_per_second = *link;
    WorkloadOptions workload = WorkloadOptions::defaults(Kind::scan);
    workload.order = order;
    workload.writes = writes;
    add_scan_rate(measure(setup, {"scan", workload}), setup, share_of_link);
  }

  void overhead(std::vector<Figure> (*measure_overhead)(const Setup&)) {
    show_progress(row_);
    for (const Figure& figure : measure_overhead(setup_)) add(figure);
  }

 private:
  static JobSpec service(Way way) {
    JobSpec spec = graph_service();
    spec.workload.hints = way != Way::unmodified;
    spec.workload.copies = way == Way::copied;
    return spec;
  }

  // So that what stays cached flatters a scan by a sixteenth at most.
  [[nodiscard]] Setup small_cache() const {
    Setup setup = setup_;
    setup.cluster.cache_bytes = 64 * kMiB;
    return setup;
  }

  Trial measure(const Setup& setup, const JobSpec& subject, const std::vector<JobSpec>& neighbours = {}) {
    return results_.trials.emplace_back(run_trial(setup, row_, subject, neighbours));
  }

  Trial alone(Way way) {
    const std::string name = kWayNames.at(static_cast<size_t>(way));
    const auto known = std::ranges::find(results_.trials, name, &Trial::name);
    if (known != results_.trials.end()) return *known;
    return results_.trials.emplace_back(run_trial(setup_, name, service(way)));
  }

  Duration floor(Way way) {
    if (!floors_.contains(way)) {
      show_progress("measuring a floor");
      floors_[way] = (way == Way::hinted ? hinted_floor : fault_floor)(setup_.cluster.latency);
    }
    return floors_[way];
  }

  Figure& add(Figure figure) {
    figure.row = row_;
    return results_.figures.emplace_back(figure);
  }

  Figure& misses_a_second(unsigned threads, std::optional<double> writes = std::nullopt) {
    JobSpec reader = random_reader(threads);
    reader.workload.writes = writes.value_or(reader.workload.writes);
    const Trial trial = measure(small_cache(), reader);
    return add(
        {.measure = fmt::format("misses, {} threads, {:.0f}% writes", threads, reader.workload.writes * 100),
         .unit = Unit::per_second,
         .value = trial.subject().per_second(trial.subject().misses),
         .cores = trial.cores()});
  }

  void add_time(const std::string& measure, const Trial& trial, Duration Report::* field, const char* against,
                Duration reference, std::optional<Target> target) {
    add({"", measure, Unit::seconds, to_seconds(trial.subject().*field), against, to_seconds(reference),
         target, trial.cores()});
  }

  void add_tails(const Trial& trial, const Report& before, std::optional<Target> target) {
    add_time("miss p99", trial, &Report::miss_p99, "alone", before.miss_p99, target);
    add_time("query p99", trial, &Report::query_p99, "alone", before.query_p99, target);
  }

  void add_scan_rate(const Trial& trial, const Setup& setup, std::optional<double> share) {
    const double link = static_cast<double>(setup.cluster.link_bits_per_second) / 8 / kGiB;
    add({"", "scan rate", Unit::gib_per_second, *trial.scan_gib_per_second(), "link", link,
         share ? std::optional(at_least(*share)) : std::nullopt, trial.cores()});
  }

  Setup setup_;
  Results results_;
  std::string row_;
  std::map<Way, Duration> floors_;
};

struct Row {
  std::string_view name;
  void (*measure)(Lab&);
};

constexpr std::array kRows = std::to_array<Row>({
    {"floor", [](Lab& lab) { lab.floors(); }},
    {"hinted", [](Lab& lab) { lab.graph_alone(Way::hinted, 1.15); }},
    {"copied", [](Lab& lab) { lab.graph_alone(Way::copied, 1.15); }},
    {"unmodified", [](Lab& lab) { lab.graph_alone(Way::unmodified, 1.5); }},
    {"hinted-scans", [](Lab& lab) { lab.graph_beside_scans(Way::hinted); }},
    {"unmodified-scans", [](Lab& lab) { lab.graph_beside_scans(Way::unmodified); }},
    {"hinted-storm", [](Lab& lab) { lab.graph_beside_storm(Way::hinted); }},
    {"unmodified-storm", [](Lab& lab) { lab.graph_beside_storm(Way::unmodified); }},
    {"forker", [](Lab& lab) { lab.graph_beside_forker(); }},
    {"random", [](Lab& lab) { lab.random(4, Way::unmodified, 100'000); }},
    {"threads", [](Lab& lab) { lab.many_threads(); }},
    {"read-write", [](Lab& lab) { lab.read_then_write(); }},
    {"graph-writes", [](Lab& lab) { lab.graph_with_writes(); }},
    {"batched", [](Lab& lab) { lab.random(1, Way::hinted, 400'000); }},
    {"prefetched", [](Lab& lab) { lab.random(1, Way::hinted, 400'000, 2); }},
    {"forward", [](Lab& lab) { lab.scan(Order::forward, 0, 0.9); }},
    {"forward-100g", [](Lab& lab) { lab.scan(Order::forward, 0, 0.43, 100'000'000'000); }},  // 5 GiB/s.
    {"backward", [](Lab& lab) { lab.scan(Order::backward, 0, 0.6); }},
    {"columns", [](Lab& lab) { lab.scan(Order::columns, 0, 0.6); }},
    {"strided", [](Lab& lab) { lab.scan(Order::strided, 0, 0.25); }},
    {"rewrite", [](Lab& lab) { lab.scan(Order::forward, 1, 0.4); }},
    {"crowded", [](Lab& lab) { lab.crowded(); }},
    {"idle", [](Lab& lab) { lab.overhead(measure_idle_cpu); }},
    {"start", [](Lab& lab) { lab.overhead(time_run_start); }},
    {"calls", [](Lab& lab) { lab.overhead(time_memory_calls); }},
    {"status", [](Lab& lab) { lab.overhead(time_status); }},
});

}  // namespace

std::vector<std::string> speed_row_names() {
  std::vector<std::string> names;
  names.reserve(kRows.size());
  for (const Row& row : kRows) names.emplace_back(row.name);
  return names;
}

Results run_speed(const Setup& setup, const std::vector<std::string>& only) {
  Lab lab(setup);
  for (const Row& row : kRows) {
    if (!only.empty() && std::ranges::count(only, row.name) == 0) continue;
    lab.begin_row(row.name);
    row.measure(lab);
  }
  return lab.results();
}

}  // namespace farfence::bench
