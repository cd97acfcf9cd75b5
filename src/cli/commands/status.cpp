// status: the verdict, then what is wrong, then the nodes.
#include <absl/strings/ascii.h>

#include <cmath>
#include <map>
#include <ranges>
#include <thread>

#include "base/units.h"
#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"
#include "cli/fleet/health.h"
#include "cli/terminal.h"

namespace farfence::cli {
namespace {

constexpr Duration kRepairSample = 250ms;
constexpr size_t kMostHostsListed = 20;
constexpr size_t kMostRunsListed = 20;
constexpr size_t kMostRefusalsListed = 10;

// What the text needs.
Detail brief(Freshness freshness) {
  Detail detail(freshness);
  detail.processes = [](const Node&, size_t) { return "sizes"; };
  return detail;
}

// Watches the repairing hosts for a moment. Null if there are none.
Json measure_repair(Fleet& fleet, const Survey& survey) {
  std::vector<Node> before;
  std::ranges::copy_if(survey.hosts, std::back_inserter(before),
                       [](const Node& host) { return count_of(host, "single_copy_bytes") > 0; });
  if (before.empty()) return {};
  std::this_thread::sleep_until(survey.taken + kRepairSample);
  const double seconds = to_seconds(clock_now() - survey.taken);
  std::vector<Node> after = before;
  fleet.refresh(after, brief(Freshness::recent));
  uint64_t repaired = 0;
  for (size_t i = 0; i < before.size(); ++i) {
    const uint64_t start = count_of(before[i], "repaired_bytes_total");
    repaired += std::max(start, count_of(after[i], "repaired_bytes_total")) - start;
  }
  const auto rate = static_cast<uint64_t>(repaired / seconds);
  return {{"bytes_per_second", rate},
          {"seconds_left", rate > 0 ? Json(1 + total_of(before, "single_copy_bytes") / rate) : Json()}};
}

std::string summary_of(const Survey& survey, const Json& report) {
  if (no_seed_answers(survey)) return "the state of the fleet is unknown";
  const auto up_of = [](const std::vector<Node>& nodes) {
    return fmt::format("{} of {}", nodes.size() - silent_among(nodes).size(), nodes.size());
  };
  std::string nodes = fmt::format("{} hosts and {} donors up", up_of(survey.hosts), up_of(survey.donors));
  if (!any_answers(survey.donors)) return nodes;
  return fmt::format("{}; {} of {} committed", nodes, size_of(report, "committed_bytes"),
                     size_of(report, "capacity_bytes"));
}

void print_repairable_loss(const Json& report) {
  const Json& loss = report.at("repairable_loss");
  if (loss == "domain") say("It can repair the loss of any one failure domain.");
  if (loss == "donor") say("It can repair the loss of any one donor, but not of every whole failure domain.");
  if (loss == "nothing") say("It may be unable to repair the loss of a further donor.");
}

void print_room(const Json& report) {
  if (report.at("latency_room_bytes").is_null()) return;
  const bool any_reserved = report.at("reserved_room_bytes") > 0;
  say(fmt::format("Services can get {} more far memory, and batch work {}{}.",
                  size_of(report, "latency_room_bytes"), size_of(report, "batch_room_bytes"),
                  any_reserved ? fmt::format(", besides {} that runs have reserved",
                                             size_of(report, "reserved_room_bytes"))
                               : ""));
}

// Those of one name on one host count as one.
void print_largest_runs(const Json& report) {
  struct Sizes {
    uint64_t written = 0;
    uint64_t committed = 0;
    uint64_t reserved = 0;
  };
  std::multimap<uint64_t, std::vector<std::string>, std::greater<>> largest_first;
  for (const Json& host : report.at("hosts")) {
    std::map<std::string, Sizes> runs;
    for (const Json& process : host.at("partitions")) {
      Sizes& sizes = runs[process.at("name")];
      sizes.written += process.value("written_bytes", uint64_t{0});
      sizes.committed += process.value("committed_bytes", uint64_t{0});
    }
    for (const Json& room : host.value("reserved_rooms", Json::array()))
      runs[room.at("name")].reserved += room.at("reserved_bytes").get<uint64_t>();
    for (const auto& [name, sizes] : runs) {
      largest_first.insert({std::max(sizes.committed, sizes.reserved),
                            {name, host.at("name"), format_size(sizes.written), format_size(sizes.committed),
                             sizes.reserved != 0 ? format_size(sizes.reserved) : "-"}});
    }
  }
  Table table({largest_first.size() > kMostRunsListed ? "LARGEST RUNS" : "RUN", "HOST", "WRITTEN",
               "COMMITTED", "RESERVED ROOM"},
              2);
  for (const auto& [size, row] : largest_first | std::views::take(kMostRunsListed)) table.add(row);
  table.print();
}

// Each host has a line of its own.
void print_room_lines(const Json& report) {
  std::multimap<double, std::vector<std::string>, std::greater<>> longest_first;
  for (const Json& host : report.at("hosts")) {
    for (size_t place = 0; const Json& waiter : host.value("room_line", Json::array())) {
      const double waited = waiter.at("waited_seconds");
      longest_first.insert(
          {waited,
           {waiter.at("name"), host.at("name"), fmt::to_string(++place), waiter.at("pid").dump(),
            size_of(waiter, "wanted_bytes"), format_duration(1s * std::lround(waited + 0.5))}});
    }
  }
  Table table({"WAITING FOR ROOM", "HOST", "PLACE", "PID", "ROOM", "WAITED"}, 2);
  for (const auto& [waited, row] : longest_first | std::views::take(kMostRunsListed)) table.add(row);
  table.print();
  if (longest_first.size() > kMostRunsListed)
    say(fmt::format("{} more wait; --json lists them.", longest_first.size() - kMostRunsListed));
}

void print_problems(const Json& report) {
  for (const Json& problem : report.at("problems")) {
    say("");
    say(fmt::format("{}: {}", text_of(problem, "code"), text_of(problem, "what")));
    say("  " + text_of(problem, "meaning"));
    if (const Json& repair = report.at("repair"); problem.at("code") == "SINGLE_COPY") {
      say(repair.at("seconds_left").is_null()
              ? "  Repair is copying nothing just now; it starts a few seconds after a failure."
              : fmt::format("  Repairing {}/s, with about {} left.", size_of(repair, "bytes_per_second"),
                            format_duration(1s * repair.at("seconds_left").get<int64_t>())));
    }
    say("  " + text_of(problem, "action"));
  }
}

void print_nodes(const Json& report) {
  Table donors({"DONOR", "STATE", "ADDRESS", "DOMAIN", "RELEASE", "COMMITTED", "CAPACITY"}, 5);
  for (const Json& donor : report.at("donors")) {
    const Json& known = donor.at("state") == "down" ? Json::object() : donor;
    donors.add({donor.at("name"), donor.at("state"), donor.at("address"), text_of(known, "failure_domain"),
                text_of(known, "release"), size_of(known, "committed_bytes"),
                size_of(known, "capacity_bytes")});
  }
  donors.print();

  const bool list_all = report.at("hosts").size() <= kMostHostsListed;
  Table hosts({"HOST", "STATE", "ADDRESS", "RELEASE", "PROCESSES", "CACHE", "FAR MEMORY", "SINGLE COPY"}, 4);
  for (const Json& host : report.at("hosts")) {
    const bool up = host.at("state") == "up";
    if (!list_all && up) continue;
    hosts.add({host.at("name"), host.at("state"), host.at("address"), text_of(host, "release"),
               up ? fmt::to_string(host.at("partitions").size()) : "-", size_of(host, "cache_bytes"),
               size_of(host, "committed_bytes"), size_of(host, "single_copy_bytes")});
  }
  hosts.print();
}

// How far an upgrade has come, unless all are of one release.
void print_releases(const Json& report) {
  struct Counts {
    size_t donors = 0;
    size_t hosts = 0;
    size_t processes = 0;
  };
  std::map<std::string, Counts> releases;
  for (const Json& donor : report.at("donors")) {
    if (donor.contains("release")) ++releases[donor.at("release")].donors;
  }
  for (const Json& host : report.at("hosts")) {
    if (host.contains("release")) ++releases[host.at("release")].hosts;
    for (const Json& process : host.value("partitions", Json::array()))
      ++releases[text_of(process, "library_release")].processes;
  }
  if (releases.size() < 2) return;
  Table table({"RELEASE", "DONORS", "HOSTS", "PROCESSES"}, 1);
  for (const auto& [release, counts] : releases) {
    table.add({release, fmt::to_string(counts.donors), fmt::to_string(counts.hosts),
               fmt::to_string(counts.processes)});
  }
  table.print();
}

void print_refusals(const Json& report) {
  std::multimap<double, std::vector<std::string>> latest_first;
  for (const Json& host : report.at("hosts")) {
    for (const Json& refusal : host.value("recent_refusals", Json::array())) {
      const double ago = refusal.at("seconds_ago");
      latest_first.insert({ago,
                           {refusal.at("name"), host.at("name"), refusal.at("count").dump(),
                            format_duration(1s * std::lround(ago + 0.5)) + " ago", refusal.at("reason")}});
    }
  }
  Table table({"REFUSED RUN", "HOST", "TIMES", "LATEST", "WHY"}, 5);
  while (latest_first.size() > kMostRefusalsListed) latest_first.erase(std::prev(latest_first.end()));
  for (const auto& [ago, row] : latest_first) table.add(row);
  table.print();
}

Result<int> status(const Invocation& call) {
  auto fleet = Fleet::open(call.settings);
  FARFENCE_TRY(fleet);
  const bool says_all = call.settings.flag("json") && !call.settings.flag("brief");
  const Survey survey = fleet->survey(says_all ? Detail() : brief(Freshness::of_copies));
  Json report = report_on(survey);
  report["repair"] = measure_repair(*fleet, survey);
  if (call.settings.flag("json")) {
    print_json(report);
    return 0;
  }
  say(absl::AsciiStrToUpper(text_of(report, "health")) + ": " + summary_of(survey, report));
  print_room(report);
  print_repairable_loss(report);
  if (report.at("checks_donors") == false)
    say("Whoever has the cluster key can act as a donor. `farfence trust --add` ends that.");
  print_problems(report);
  print_nodes(report);
  print_largest_runs(report);
  print_room_lines(report);
  print_releases(report);
  print_refusals(report);
  return 0;
}

}  // namespace

Command status_command() {
  return {"status", "Say whether the cluster is healthy, and what to do if not",
          operator_options() + Options{kJsonOption,
                                       {"brief", Type::flag,
                                        "With --json: only what the text needs, which suits a large fleet"}},
          status};
}

}  // namespace farfence::cli
