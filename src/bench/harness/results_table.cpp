#include <fmt/core.h>

#include <functional>

#include "base/units.h"
#include "bench/harness/results.h"

namespace farfence::bench {
namespace {

using Line = std::vector<std::string>;

constexpr const char* kBlank = "-";

// The first `text_columns` are aligned left, and the rest right.
std::string align(const std::vector<Line>& lines, size_t text_columns) {
  std::vector<size_t> widths(lines.at(0).size());
  for (const Line& line : lines) {
    for (size_t i = 0; i < line.size(); ++i) widths[i] = std::max(widths[i], line[i].size());
  }
  std::string text;
  for (const Line& line : lines) {
    for (size_t i = 0; i < line.size(); ++i) {
      text += i < text_columns ? fmt::format("{:<{}}", line[i], widths[i])
                               : fmt::format("{:>{}}", line[i], widths[i]);
      text += i + 1 < line.size() ? "  " : "\n";
    }
  }
  return text;
}

std::string decimal(std::optional<double> value) { return value ? fmt::format("{:.2f}", *value) : kBlank; }

std::string quantity(double value, Unit unit) {
  switch (unit) {
    case Unit::seconds:
      return format_duration(Duration(std::llround(value * 1e9)));
    case Unit::per_second:
      return value < 1000 ? fmt::format("{:.0f}/s", value) : fmt::format("{:.1f}k/s", value / 1000);
    case Unit::gib_per_second:
      return fmt::format("{:.2f} GiB/s", value);
    case Unit::count:
      return decimal(value);
    case Unit::share:
      return fmt::format("{:.1f}%", value * 100);
    case Unit::bytes:
      return format_size(std::llround(std::max(value, 0.0)));
    case Unit::cores:
      break;
  }
  return value < 0.1 ? fmt::format("{:.2f}% core", value * 100) : fmt::format("{:.2f} cores", value);
}

struct Metric {
  const char* name;
  std::function<std::string(const Trial&)> cell;
};

std::string duration_or_blank(Duration duration) {
  return duration > 0s ? format_duration(duration) : kBlank;
}

Metric of_subject(const char* name, Duration Report::* field) {
  return {name, [field](const Trial& trial) { return duration_or_blank(trial.subject().*field); }};
}

Metric worst_of_all(const char* name, Duration Report::* field) {
  return {name, [field](const Trial& trial) { return duration_or_blank(trial.longest(field)); }};
}

Metric own_cores(const char* name, Kind kind) {
  return {name, [kind](const Trial& trial) {
            double total = 0;
            for (const JobResult& job : trial.jobs)
              total += job.spec.workload.kind == kind ? job.own_cores : 0;
            return total > 0 ? decimal(total) : kBlank;
          }};
}

std::string below_reservation(const Trial& trial) {
  const JobResult& subject = trial.jobs.at(0);
  return subject.spec.reserve_bytes > 0 ? format_duration(subject.below_reservation) : kBlank;
}

std::string wrong_reads(const Trial& trial) {
  uint64_t total = 0;
  for (const JobResult& job : trial.jobs) total += job.report.wrong_reads;
  return std::to_string(total);
}

std::vector<Metric> metrics() {
  return {
      {"hit rate",
       [](const Trial& trial) { return fmt::format("{:.2f}%", trial.subject().hit_rate() * 100); }},
      {"misses",
       [](const Trial& trial) {
         return quantity(trial.subject().per_second(trial.subject().misses), Unit::per_second);
       }},
      of_subject("access p50", &Report::access_p50),
      of_subject("access p99", &Report::access_p99),
      of_subject("access p99.9", &Report::access_p999),
      of_subject("access p99, worst second", &Report::worst_second_p99),
      of_subject("miss p50", &Report::miss_p50),
      of_subject("miss p67", &Report::miss_p67),
      of_subject("miss p99", &Report::miss_p99),
      of_subject("query p99", &Report::query_p99),
      of_subject("query p99, worst second", &Report::worst_second_query_p99),
      {"time below reservation", below_reservation},
      worst_of_all("longest read, any process", &Report::longest_read),
      worst_of_all("longest write, any process", &Report::longest_write),
      {"scans, GiB/s", [](const Trial& trial) { return decimal(trial.scan_gib_per_second()); }},
      {"neighbours' fetches, GiB/s",
       [](const Trial& trial) { return decimal(trial.neighbours_gib_per_second()); }},
      {"back to two copies in",
       [](const Trial& trial) { return duration_or_blank(trial.repair.value_or(0s)); }},
      {"wrong reads", wrong_reads},
      {"cores, host daemon", [](const Trial& trial) { return decimal(trial.host_cores); }},
      {"cores, donors", [](const Trial& trial) { return decimal(trial.donor_cores); }},
      {"cores, added to programs", [](const Trial& trial) { return decimal(trial.added_cores); }},
      own_cores("cores, services' own", Kind::graph),
      own_cores("cores, scans' own", Kind::scan),
      {"cores, stolen by the hypervisor", [](const Trial& trial) { return decimal(trial.stolen_cores); }},
      {"threads, host daemon",
       [](const Trial& trial) {
         return trial.host_threads > 0 ? std::to_string(trial.host_threads) : kBlank;
       }},
  };
}

Line figure_line(const Figure& figure) {
  Line line = {figure.row, figure.measure,       quantity(figure.value, figure.unit), "", "", "",
               "",         decimal(figure.cores)};
  if (!figure.reference_name.empty()) {
    line[3] = fmt::format("{} {}", figure.reference_name, quantity(figure.reference, figure.unit));
    line[4] = decimal(figure.ratio());
  }
  if (figure.target) {
    line[5] = (figure.target->bound == Target::at_most ? "<= " : ">= ") + decimal(figure.target->ratio);
    line[6] = figure.met() ? "met" : "MISSED";
  }
  return line;
}

}  // namespace

std::string trials_table(const std::vector<Trial>& trials) {
  std::vector<Line> lines = {{trials.at(0).jobs.at(0).spec.name}};
  for (const Trial& trial : trials) lines[0].push_back(trial.name);
  for (const Metric& metric : metrics()) {
    Line line = {metric.name};
    for (const Trial& trial : trials) line.push_back(metric.cell(trial));
    if (std::ranges::count(line, kBlank) < std::ssize(trials)) lines.push_back(line);
  }
  return align(lines, 1);
}

std::string figures_table(const std::vector<Figure>& figures) {
  std::vector<Line> lines = {{"row", "measure", "result", "against", "ratio", "target", "", "cores"}};
  for (const Figure& figure : figures) lines.push_back(figure_line(figure));
  return align(lines, 2);
}

std::string figures_summary(const std::vector<Figure>& figures) {
  std::string text;
  for (auto figure = figures.begin(); figure != figures.end(); ++figure) {
    const bool first = figure == figures.begin() || figure[-1].row != figure->row;
    const bool last = figure + 1 == figures.end() || figure[1].row != figure->row;
    text += fmt::format("{}{} {}", first ? figure->row + ": " : "; ", figure->measure,
                        quantity(figure->value, figure->unit));
    if (!figure->reference_name.empty() && figure->reference_name != "goal")
      text += fmt::format(" ({:.2f}x {})", figure->ratio(), figure->reference_name);
    if (figure->cores && (last || figure[1].cores != figure->cores))
      text += fmt::format("; {:.1f} cores", *figure->cores);
    if (last) text += "\n";
  }
  return text;
}

}  // namespace farfence::bench
