#include "bench/scenarios/full_host_verdict.h"

#include <fmt/core.h>

namespace farfence::bench {
namespace {

constexpr std::array kWaitNames{"asleep", "nudged", "hinted"};

const char* name_of(Wait wait) { return kWaitNames.at(static_cast<size_t>(wait)); }

const Trial* find_phase(const std::vector<Trial>& trials, const std::string& name) {
  const auto found = std::ranges::find(trials, name, &Trial::name);
  return found == trials.end() ? nullptr : &*found;
}

Duration best_floor(const Floors& floors, bool hints, Duration Floor::* quantile) {
  Duration best = Duration::max();
  for (const auto& [wait, floor] : floors) {
    if ((wait == Wait::hinted) == hints) best = std::min(best, floor.*quantile);
  }
  return best;
}

Figure time_figure(const Trial& trial, const char* measure, Duration Report::* field, const char* against,
                   Duration reference, double most) {
  return {trial.name,    measure,
          Unit::seconds, to_seconds(trial.subject().*field),
          against,       to_seconds(reference),
          at_most(most), trial.cores()};
}

Figure cores_figure(const Trial& trial, double goal) {
  return {
      trial.name,   "daemon and added threads", Unit::cores, trial.pager_cores(), "goal", goal, at_most(1),
      trial.cores()};
}

std::vector<Figure> figures_of(const FullHost& host, const Floors& floors, const std::vector<Trial>& trials) {
  std::vector<Figure> figures;
  for (const auto& [wait, floor] : floors) {
    for (const auto& [name, time] : {std::pair("p50", floor.p50), {"p67", floor.p67}, {"p99", floor.p99}}) {
      figures.push_back(
          {"floor", fmt::format("{}, miss {}", name_of(wait), name), Unit::seconds, to_seconds(time)});
    }
  }
  const Trial* const native = find_phase(trials, "native");
  const Trial* const alone = find_phase(trials, "alone");
  const Trial* const full = find_phase(trials, host.steady_phase());
  const Trial* const restarted = find_phase(trials, "restarted");
  const Trial* const killed = find_phase(trials, "killed");
  if (alone != nullptr) figures.push_back(cores_figure(*alone, 2.5));
  const auto add = [&](auto... arguments) { figures.push_back(time_figure(arguments...)); };
  if (restarted != nullptr) add(*restarted, "longest query", &Report::longest_query, "goal", 500ms, 1);
  if (full == nullptr) return figures;

  if (!floors.empty()) {
    // At 97% hits, the p99 of all accesses is the p67 of the misses.
    add(*full, "access p99", &Report::access_p99, "floor",
        best_floor(floors, host.service.hints, &Floor::p67), 1.25);
    add(*full, "miss p99", &Report::miss_p99, "floor", best_floor(floors, host.service.hints, &Floor::p99),
        2.5);
  }
  if (alone != nullptr) {
    add(*full, "access p99", &Report::access_p99, "alone", alone->subject().access_p99, 1.15);
    add(*full, "query p99", &Report::query_p99, "alone", alone->subject().query_p99, 2);
  }
  if (native != nullptr)
    add(*full, "query p99", &Report::query_p99, "native", native->subject().query_p99, 2);
  figures.push_back(cores_figure(*full, 5.5));
  figures.push_back({.row = full->name,
                     .measure = "neighbours' fetches",
                     .unit = Unit::gib_per_second,
                     .value = full->neighbours_gib_per_second().value_or(0),
                     .cores = full->cores()});
  if (killed != nullptr) {
    add(*killed, "access p99, worst second", &Report::worst_second_p99, "before", full->subject().access_p99,
        1.5);
    add(*killed, "query p99", &Report::query_p99, "before", full->subject().query_p99, 1.5);
    if (native != nullptr) {
      add(*killed, "query p99, worst second", &Report::worst_second_query_p99, "native",
          native->subject().query_p99, 2);
    }
    figures.push_back({killed->name, "longest write, any process", Unit::seconds,
                       to_seconds(killed->longest(&Report::longest_write)), "goal", to_seconds(20ms),
                       at_most(1), killed->cores()});
  }
  return figures;
}

std::string work_of(const JobResult& neighbours) {
  const Report& report = neighbours.report;
  switch (neighbours.spec.workload.kind) {
    case Kind::scan:
      return fmt::format("{:.2f} GiB/s", report.gib_per_second());
    case Kind::join:
      return fmt::format("{:.1f} joins/s", report.per_second(report.queries));
    default:
      return fmt::format("{:.0f}k misses/s", report.per_second(report.misses) / 1000);
  }
}

std::string summary_of(const Trial& trial) {
  const Report& services = trial.subject();
  const std::string queries = fmt::format("query {} worst {} longest {} stolen {:.2f}",
                                          micros(services.query_p99), micros(services.worst_second_query_p99),
                                          micros(services.longest_query), trial.stolen_cores);
  if (trial.name == "native") return fmt::format("native: {}\n", queries);
  std::string line = fmt::format(
      "{}: hit {:.1f} access {} worst {} miss {}/{}/{} write {}/{} {} cores {:.1f}+{:.1f} svc {:.1f} "
      "donor {:.1f} threads {}",
      trial.name, services.hit_rate() * 100, micros(services.access_p99), micros(services.worst_second_p99),
      micros(services.miss_p50), micros(services.miss_p67), micros(services.miss_p99),
      micros(services.longest_write), micros(trial.longest(&Report::longest_write)), queries,
      trial.host_cores.value_or(0), trial.added_cores.value_or(0), trial.jobs.front().own_cores,
      trial.donor_cores.value_or(0), trial.host_threads);
  if (trial.jobs.size() > 1 && trial.name != "alone") {
    const JobResult& neighbours = trial.jobs.back();
    line += fmt::format(" jobs {} fetched {:.2f} written {:.2f} GiB/s own {:.1f}", work_of(neighbours),
                        trial.neighbours_gib_per_second().value_or(0),
                        neighbours.written_gib_per_second.value_or(0), neighbours.own_cores);
  }
  if (trial.repair) line += fmt::format(" repair {:.1f} s", to_seconds(*trial.repair));
  return line + "\n";
}

}  // namespace

Results judge_full_host(const Setup& setup, const FullHost& host, const Floors& floors,
                        const std::vector<Trial>& trials) {
  const char* const hinted = host.service.copies ? "copied" : "hinted";
  std::string summary =
      fmt::format("{}+{} {}, {} on {} donors, us; miss is p50/p67/p99, others p99\n", host.services,
                  host.jobs, host.service.hints ? hinted : "unmodified", setup.cluster.hosts, host.donors);
  for (const auto& [wait, floor] : floors) {
    summary += fmt::format("floor {}: {}/{}/{}\n", name_of(wait), micros(floor.p50), micros(floor.p67),
                           micros(floor.p99));
  }
  for (const Trial& trial : trials) summary += summary_of(trial);
  return {setup.seed, trials, figures_of(host, floors, trials), summary};
}

}  // namespace farfence::bench
