// top: the partitions, and how fast they are paging.
#include <algorithm>
#include <cmath>
#include <numeric>
#include <thread>

#include "base/units.h"
#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"
#include "cli/terminal.h"

namespace farfence::cli {
namespace {

// Each row also gets the rate of each of these, as COUNTER_per_second.
constexpr std::array kCounters{"faults",           "write_protect_faults", "misses",
                               "pages_ahead_used", "pages_ahead_wasted",   "pages_read",
                               "pages_written",    "stall_seconds"};

const std::map<std::string, const char*> kSortKeys{
    {"misses", "misses_per_second"}, {"faults", "faults_per_second"},  {"stall", "stall_seconds_per_second"},
    {"resident", "resident_bytes"},  {"committed", "committed_bytes"}, {"lost", "lost_bytes"},
    {"p99", "miss_p99_seconds"}};

struct Sample {
  std::map<std::pair<std::string, int>, Json> partitions;  // By host and pid.
  std::vector<Node> hosts;
  std::vector<std::string> silent_hosts;
  Instant taken;
};

Result<Sample> take_sample(Fleet& fleet, const Settings& settings) {
  const auto hosts = fleet.chosen_hosts(settings);
  FARFENCE_TRY(hosts);
  Sample sample{.hosts = *hosts, .silent_hosts = silent_among(*hosts), .taken = clock_now()};
  for (const Node& host : *hosts) {
    for (const Json& partition : list_of(host, "partitions")) {
      Json& entry = sample.partitions[{host.name, partition.at("pid")}] = partition;
      entry["miss_bounds_seconds"] = host.status->at("miss_bounds_seconds");
    }
  }
  return sample;
}

// Of the misses between two samples, and zero if there were none. They are taken to lie evenly in their
// buckets, and those past the last bound to lie on it, as Prometheus has it.
double miss_quantile(const Json& earlier, const Json& later, double fraction) {
  auto counts = later.at("miss_counts").get<std::vector<double>>();
  for (size_t i = 0; i < counts.size(); ++i)
    counts[i] = std::max(counts[i] - earlier.at("miss_counts").at(i).get<double>(), 0.0);
  double rank = fraction * std::reduce(counts.begin(), counts.end());
  if (rank == 0) return 0;
  double lower = 0;
  for (size_t i = 0; const double upper : later.at("miss_bounds_seconds")) {
    if (rank <= counts[i]) return std::lerp(lower, upper, rank / counts[i]);
    rank -= counts[i++];
    lower = upper;
  }
  return lower;
}

// By kind. A daemon of an earlier release reports none.
Json waits_between(const Json& earlier, const Json& later, Duration time) {
  Json rates = later.value("wait_seconds", Json::object());
  const Json before = earlier.value("wait_seconds", Json::object());
  for (const auto& [kind, seconds] : rates.items())
    seconds = std::max(seconds.get<double>() - before.value(kind, 0.0), 0.0) / to_seconds(time);
  return rates;
}

std::string longest_wait_of(const Json& row) {
  constexpr double kLeastShown = 0.005;
  const Json& rates = row.at("wait_seconds_per_second");
  const auto longest = std::max_element(rates.begin(), rates.end());
  return longest != rates.end() && *longest >= kLeastShown ? longest.key() : "-";
}

// A partition that is new, or whose counters started over, shows no activity until the next frame.
std::vector<Json> rows_between(const Sample& before, const Sample& after, const char* sort_key) {
  std::vector<Json> rows;
  for (const auto& [id, partition] : after.partitions) {
    const auto known = before.partitions.find(id);
    const Json& earlier = known == before.partitions.end() ? partition : known->second;
    Json& row = rows.emplace_back(partition);
    row["host"] = id.first;
    for (const std::string counter : kCounters) {
      const double rise = partition.value(counter, 0.0) - earlier.value(counter, 0.0);
      row[counter + "_per_second"] = std::max(rise, 0.0) / to_seconds(after.taken - before.taken);
    }
    row["wait_seconds_per_second"] = waits_between(earlier, partition, after.taken - before.taken);
    row["miss_p50_seconds"] = miss_quantile(earlier, partition, 0.5);
    row["miss_p99_seconds"] = miss_quantile(earlier, partition, 0.99);
  }
  std::ranges::stable_sort(rows, std::greater(), [&](const Json& row) { return row.value(sort_key, 0.0); });
  return rows;
}

// The largest first.
std::vector<Json> local_memory_of_runs(Fleet& fleet, const std::vector<Node>& hosts) {
  std::vector<Json> runs;
  for (auto host = hosts.begin();
       const Result<Json>& reply : fleet.ask_all(hosts, {{"command", "local-memory"}})) {
    for (const Json& run : reply ? reply->at("runs") : Json::array())
      runs.emplace_back(run)["host"] = host->name;
    ++host;
  }
  std::ranges::stable_sort(runs, std::greater(),
                           [](const Json& run) { return run.value("local_bytes", 0.0); });
  return runs;
}

std::string name_and_place(const Json& row) {
  if (!row.contains("container")) return row.at("name");
  return fmt::format("{} in {}{}", text_of(row, "name"), row.contains("pod") ? text_of(row, "pod") + "/" : "",
                     text_of(row, "container"));
}

void print_runs(const std::vector<Json>& runs) {
  Table table({"HOST", "RUN", "PROCESSES", "UNPAGED", "LOCAL"}, 2);
  for (const Json& run : runs) {
    table.add({run.at("host"), name_and_place(run), run.at("processes").dump(),
               run.at("unpaged_processes").dump(), size_of(run, "local_bytes")});
  }
  table.print();
}

void print_frame(std::vector<Json> rows, std::vector<Json> runs, const Sample& sample,
                 const std::string& order) {
  constexpr size_t kLinesAround = 6;
  const size_t total = rows.size();
  if (const auto height = terminal_rows()) {
    fmt::print("\x1b[H\x1b[J");
    const size_t lines = *height - std::min(*height, kLinesAround);
    runs.resize(std::min(runs.size(), std::max(lines / 4, lines - std::min(lines, total))));
    rows.resize(std::min(total, lines - runs.size()));
  }
  say(fmt::format("{} paged process(es), by {}{}", total, order,
                  sample.silent_hosts.empty() ? "" : "; no answer from " + some_of(sample.silent_hosts)));
  Table table({"HOST",      "NAME",     "CLASS",   "PID",    "RESERVED", "QUOTA", "RESIDENT",
               "COMMITTED", "FAULT/s",  "WP/s",    "MISS/s", "P50",      "P99",   "READ/s",
               "USED/s",    "WASTED/s", "WRITE/s", "STALL",  "MOSTLY",   "LOST"},
              3);
  for (const Json& row : rows) {
    const auto whole = [&](const char* key) { return fmt::format("{:.0f}", row.at(key).get<double>()); };
    const auto time = [&](const char* key) {
      const double seconds = row.at(key);
      return seconds == 0 ? "-"
                          : format_duration(std::chrono::round<std::chrono::microseconds>(1s * seconds));
    };
    table.add({row.at("host"),
               name_and_place(row),
               text_of(row, "class"),
               row.at("pid").dump(),
               size_of(row, "reserved_bytes"),
               size_of(row, "quota_bytes"),
               size_of(row, "resident_bytes"),
               size_of(row, "committed_bytes"),
               whole("faults_per_second"),
               whole("write_protect_faults_per_second"),
               whole("misses_per_second"),
               time("miss_p50_seconds"),
               time("miss_p99_seconds"),
               whole("pages_read_per_second"),
               whole("pages_ahead_used_per_second"),
               whole("pages_ahead_wasted_per_second"),
               whole("pages_written_per_second"),
               fmt::format("{:.0f}%", 100 * row.at("stall_seconds_per_second").get<double>()),
               longest_wait_of(row),
               size_of(row, "lost_bytes")});
  }
  table.print();
  print_runs(runs);
}

Result<int> top(const Invocation& call) {
  const Settings& settings = call.settings;
  const std::string order = settings.get("sort");
  auto fleet = Fleet::open(settings);
  FARFENCE_TRY(fleet);
  const bool live = terminal_rows() && !settings.flag("json");
  auto before = take_sample(*fleet, settings);
  FARFENCE_TRY(before);
  for (auto frames = settings.get_or<uint64_t>("count", live ? UINT64_MAX : 1); frames > 0; --frames) {
    std::this_thread::sleep_for(settings.get<Duration>("interval"));
    auto after = take_sample(*fleet, settings);
    FARFENCE_TRY(after);
    std::vector<Json> rows = rows_between(*before, *after, kSortKeys.at(order));
    std::vector<Json> runs = local_memory_of_runs(*fleet, after->hosts);
    if (settings.flag("json")) {
      print_json({{"partitions", rows}, {"runs", runs}, {"silent_hosts", after->silent_hosts}});
    } else {
      print_frame(std::move(rows), std::move(runs), *after, order);
    }
    before = std::move(after);
  }
  return 0;
}

}  // namespace

Command top_command() {
  const Options options{
      kHostOption,
      choice_of("sort", "misses|faults|p99|stall|resident|committed|lost", "Largest first", "misses"),
      {"interval", Type::duration, "Between frames", "1s"},
      {"count", Type::count, "Frames to show (default: until Ctrl-C on a terminal, and one elsewhere)"},
      kJsonOption,
  };
  return {"top", "Show a live table of paged processes", operator_options() + options, top};
}

}  // namespace farfence::cli
