#include "host/daemon/commands/status.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "admin/brief.h"
#include "base/names.h"
#include "base/release.h"
#include "host/daemon/commands/local_memory.h"
#include "host/daemon/commands/reports.h"
#include "host/daemon/commands/risks.h"
#include "host/daemon/door/attach_waits.h"
#include "host/daemon/door/room_line.h"
#include "host/daemon/host_daemon.h"
#include "host/daemon/processes/memory_cgroups.h"
#include "host/daemon/processes/processes.h"
#include "host/daemon/sampler/sampler.h"
#include "host/daemon/stalls/stall_watch.h"
#include "host/fleet/host_copies.h"
#include "host/fleet/repair_throttle.h"
#include "host/fleet/reservations.h"
#include "members/members.h"
#include "net/address.h"

namespace farfence::host {
namespace {

using admin::Json;
using channel::Refusal;

Json counters_in(const PartitionReport& report) {
  Json by_kind;
  Duration stall{};
  for (size_t kind = 0; kind < kStallNames.size(); ++kind) {
    by_kind[kStallNames[kind]] = to_seconds(report.stalls[kind]);
    stall += report.stalls[kind];
  }
  return {{"misses", report.misses},
          {"faults", report.faults},
          {"write_protect_faults", report.write_protect_faults},
          {"miss_counts", report.miss_times.counts},
          {"stall_seconds", to_seconds(stall)},
          {"wait_seconds", by_kind},
          {"pages_read", report.pages_read},
          {"pages_ahead_used", report.read_ahead.used},
          {"pages_ahead_wasted", report.read_ahead.wasted},
          {"pages_written", report.pages_written}};
}

Json describe(const PartitionReport& report) {
  Json entry{{"reserved_bytes", report.reserved_pages * kPageBytes},
             {"quota_bytes", report.quota_pages * kPageBytes},
             {"resident_bytes", report.resident_pages * kPageBytes},
             {"committed_bytes", report.committed_extents * kExtentBytes},
             {"written_bytes", report.written_pages * kPageBytes},
             {"single_copy_bytes", report.single_copy_extents * kExtentBytes},
             {"missing_third_bytes", report.missing_third_extents * kExtentBytes},
             {"lost_bytes", report.lost_pages * kPageBytes}};
  entry.update(counters_in(report));
  return entry;
}

Json describe(const EndedCounts::ByName& ended) {
  Json listed = Json::array();
  for (const auto& [name, counts] : ended) listed.emplace_back(counters_in(counts))["name"] = name;
  return listed;
}

// One that has never answered has only its address.
std::string label_of(const DonorReport& donor) {
  return donor.identity != 0 ? donor.name : net::to_string(donor.view.address);
}

Json describe(const DonorReport& donor, uint64_t sole_copies) {
  return {{"name", label_of(donor)},
          {"address", fmt::format("{}", donor.view.address)},
          {"identity", fmt::format("{:016x}", donor.identity)},
          {"state", !donor.view.up()      ? "down"
                    : donor.view.draining ? "draining"
                                          : "up"},
          {"draining", donor.view.draining},
          {"ailment", donor.view.ailing() ? Json(describe_ailment(donor.view)) : Json()},
          {"copies", donor.copies},
          {"sole_copies", sole_copies},
          {"round_trip_seconds", to_seconds(donor.round_trip)}};
}

Json describe(const RefusalLog& log, Instant now) {
  Json refusals{{"recent_refusals", Json::array()}};
  for (const Refusal cause : {Refusal::capacity, Refusal::replicas, Refusal::limit, Refusal::reservation,
                              Refusal::host, Refusal::exec})
    refusals["refusals"][name_of(cause)] = log.count(cause);
  for (const RefusalLog::Entry& entry : log.recent(now)) {
    refusals["recent_refusals"].push_back({{"name", entry.run},
                                           {"cause", name_of(entry.cause)},
                                           {"reason", entry.reason},
                                           {"count", entry.count},
                                           {"seconds_ago", std::max(0.0, to_seconds(now - entry.latest))}});
  }
  return refusals;
}

Json describe(const LossRecord& losses, Instant now) {
  Json recent = Json::array();
  for (const auto& [run, pages, latest] : losses.entries) {
    if (pages == 0) continue;
    recent.push_back({{"name", run.view()},
                      {"bytes", pages * kPageBytes},
                      {"seconds_ago", std::max(0.0, to_seconds(now - latest))}});
  }
  return {{"lost_bytes_total", losses.pages * kPageBytes}, {"recent_losses", std::move(recent)}};
}

Json describe(const std::vector<Shortfall>& shortfalls) {
  Json listed = Json::array();
  for (const auto& [name, promised, granted] : shortfalls)
    listed.push_back({{"name", name}, {"promised_bytes", promised}, {"reserved_bytes", granted}});
  return listed;
}

Json describe(const std::vector<Reservations::Report>& rooms) {
  Json listed = Json::array();
  for (const Reservations::Report& room : rooms) {
    listed.push_back({{"name", room.name.view()},
                      {"wanted_bytes", room.wanted * kExtentBytes},
                      {"reserved_bytes", room.held * kExtentBytes},
                      {"committed_bytes", room.used * kExtentBytes},
                      {"refused", room.held < room.wanted && room.refusal != Refusal::none}});
  }
  return listed;
}

Json describe(const std::vector<RoomLine::Waiter>& line, Instant now) {
  Json listed = Json::array();
  for (const RoomLine::Waiter& waiter : line) {
    listed.push_back({{"name", waiter.name.view()},
                      {"pid", waiter.pid},
                      {"wanted_bytes", waiter.bytes},
                      {"waited_seconds", to_seconds(now - waiter.since)}});
  }
  return listed;
}

Json describe(const AttachWaits::Attaching& attaching, Instant now) {
  return {{"attach_wait_seconds", to_seconds(now - std::min(attaching.since, now))},
          {"attaching", attaching.run.view().empty() ? Json() : Json(attaching.run.view())}};
}

Json why_blocked(const PartitionReport& report, std::span<const DonorReport> donors, bool unknown_donors) {
  std::vector<std::string> absent;
  for (const DonorReport& donor : donors) {
    if (!donor.view.up() && !donor.view.gone()) absent.push_back(label_of(donor));
  }
  if (report.pages_in_doubt && !absent.empty()) {
    return fmt::format(
        "no donor that holds them can be reached, so reads of some pages wait until {} can be asked, or is "
        "forgotten",
        fmt::join(absent, ", "));
  }
  if (report.pages_in_doubt && unknown_donors) {
    return fmt::format(
        "reads of some pages wait for a donor that may have joined while this host was out of touch, since "
        "all others have restarted or were out of touch; start it, or if there is none, run "
        "`farfence forget --force {}`",
        admin::kUnknownDonors);
  }
  if (report.reads_blocked) return "no donor that holds them can be reached, so reads of some pages wait";
  if (report.shortage == Refusal::none) return nullptr;
  return report.shortage == Refusal::capacity
             ? "no donor in another failure domain has room for a second copy, so writes to some pages wait"
             : "no donor in another failure domain can be reached for a second copy, so writes to some pages "
               "wait";
}

// Those that are up, but for the doubted ones and the few that were heard longest ago.
std::set<DonorIndex> donors_to_spare(std::span<const DonorReport> donors, const Json& request) {
  if (!request.contains("doubted") && !request.contains("brief")) return {};
  const auto doubted = request.value("doubted", std::set<std::string>());
  const auto is_doubted = [&](const DonorReport& donor) {
    return request.contains("doubted") ? doubted.contains(net::to_string(donor.view.address))
                                       : donor.copies != 0;
  };
  std::vector<DonorIndex> spared;
  for (size_t index = 0; index < donors.size(); ++index) {
    if (donors[index].view.up() && !is_doubted(donors[index]))
      spared.push_back(static_cast<DonorIndex>(index));
  }
  std::ranges::sort(spared, std::greater(), [&](DonorIndex donor) { return donors[donor].heard; });
  spared.resize(spared.size() - std::min(spared.size(), admin::kDonorsSampled));
  return {spared.begin(), spared.end()};
}

// What the host has just heard of its donors.
struct Hearing {
  std::set<DonorIndex> unasked;
  bool donors_heard = false;
  std::vector<DonorReport> donors;
};

std::set<const Run*> runs_with_namesakes(const Runs& runs) {
  std::map<std::string, std::vector<const Run*>> by_name;
  for (const auto& run : runs.all()) by_name[plain_name(runs.spec_of(*run).name.view())].push_back(run.get());
  std::set<const Run*> found;
  for (const auto& [name, namesakes] : by_name) {
    if (namesakes.size() > 1) found.insert(namesakes.begin(), namesakes.end());
  }
  return found;
}

// Returns the sum of their risks.
PartitionReport add_processes(Json& status, const HostParts& host, const Hearing& hearing) {
  const auto& [unasked, donors_heard, donors] = hearing;
  status["partitions"] = Json::array();
  for (const Duration bound : MissTimes::kBounds) status["miss_bounds_seconds"].push_back(to_seconds(bound));
  const Processes::Census census = host.processes.census();
  status["ended"] = describe(census.ended);
  PartitionReport total;
  const std::set<const Run*> replicas = runs_with_namesakes(host.runs);
  for (auto& [process, report] : reports_at_one_instant(census.living, host.cache)) {
    add_risks(total, report, donors, donors_heard);
    const Run& run = *process->origin().run;
    Json& entry = status["partitions"].emplace_back(describe(report));
    entry["name"] = host.runs.spec_of(run).name.view();
    name_container(entry, run);
    if (replicas.contains(&run)) entry["replica"] = run.record.founder.pid;
    entry["copies"] = process->origin().replicas->record.copies();
    entry["donor_sets"] = report.extents_by_donors.size();
    entry["pid"] = process->pid();
    entry["library_release"] = process->origin().link.channel().ends.librarys_release.view();
    const Instant now = clock_now();
    const Wait wait = host.sampler.longest_wait(*process, report.longest_wait, now);
    entry["longest_wait_seconds"] = to_seconds(now - std::min(wait.since, now));
    entry["waits_for"] = wait.since == kNever ? Json() : Json(wait.for_what);
    entry["class"] = run.terms.latency_class ? "latency" : "batch";
  }
  for (PartitionReport& report : reports_on(host.processes.newborn()))
    add_risks(total, report, donors, donors_heard);
  return total;
}

void add_totals(Json& status, const HostParts& host, const PartitionReport& total,
                std::span<const DonorReport> donors) {
  status["committed_bytes"] = total.committed_extents * kExtentBytes;
  status["single_copy_bytes"] = total.single_copy_extents * kExtentBytes;
  status["three_copy_bytes"] = total.three_copy_extents * kExtentBytes;
  status["missing_third_bytes"] = total.missing_third_extents * kExtentBytes;
  status["unchecked_bytes"] = total.unchecked_extents * kExtentBytes;
  status["lost_bytes"] = total.lost_pages * kPageBytes;
  status["blocked_reason"] = why_blocked(total, donors, host.fleet.copies.may_have_unknown_donors());
  if (access(host.options.socket_path.c_str(), F_OK) != 0)
    status["blocked_reason"] = "its socket has been removed, so no program can start until it is restarted";
}

void add_runs(Json& status, const HostParts& host) {
  status.update(describe(host.attach_waits.longest(), clock_now()));
  status.update(describe(host.runs.refusals(), clock_now()));
  status.update(describe(host.runs.losses().read(), clock_now()));
  status["cgroup_surveys"] = host.cgroups.surveys();
  status["runs_in_hidden_cgroups"] = Json::array();
  status["run_names"] = Json::array();
  status["unpaged"] = Json::array();
  for (const auto& run : host.runs.all()) {
    std::ranges::copy(describe_unpaged(host.runs, *run), std::back_inserter(status["unpaged"]));
    status["run_names"].push_back(host.runs.spec_of(*run).name.view());
    if (run->cache->holding().in_hidden_cgroup)
      status["runs_in_hidden_cgroups"].push_back(host.runs.spec_of(*run).name.view());
  }
  status.update(host.stalls.totals());
  status["reserved_rooms"] = describe(host.fleet.reservations.reports());
  status["room_line"] = describe(host.room_line.waiters(clock_now()), clock_now());
  status["short_reservations"] = describe(host.cache.shortfalls());
  status["held_cache"] = Json::array();
  for (const auto& [service, holder, bytes] : host.cache.holdups())
    status["held_cache"].push_back({{"service", service}, {"holder", holder}, {"bytes", bytes}});
  status["missed_goals"] = Json::array();
  for (const auto& [name, goal, slowdown, lacking] : host.cache.missed_goals()) {
    status["missed_goals"].push_back(
        {{"name", name}, {"goal", goal}, {"slowdown", slowdown}, {"lacking_bytes", lacking}});
  }
}

void add_donors(Json& status, const HostParts& host, PartitionReport& total, const Hearing& hearing) {
  const auto& [unasked, donors_heard, donors] = hearing;
  status["unheard_donors"] = status["donors"] = Json::array();
  for (size_t index = 0; index < donors.size(); ++index) {
    if (donors[index].view.gone()) continue;
    if (donors[index].identity == 0 && total.sourceless_extents == 0) {
      // Room is kept for it, so an operator must be able to find it and forget it.
      if (donors[index].view.capacity_extents != 0)
        status["unheard_donors"].push_back(describe(donors[index], 0));
      continue;
    }
    uint64_t sole_copies =
        donors_heard ? total.sole_copies[static_cast<DonorIndex>(index)] : donors[index].copies;
    // It may hold copies that this host does not know of.
    if (!donors[index].view.up()) sole_copies = std::max(sole_copies, total.sourceless_extents);
    Json& entry = status["donors"].emplace_back(describe(donors[index], sole_copies));
    if (!donors[index].view.up()) entry["domain"] = donors[index].view.domain;  // It cannot say so itself.
    entry["drops_large_packets"] = host.caller.drops_large_datagrams(donors[index].view.address);
    entry["age_seconds"] =
        unasked.contains(static_cast<DonorIndex>(index)) ? to_seconds(clock_now() - donors[index].heard) : 0;
  }
}

}  // namespace

Json status_of_host(const HostParts& host, const Json& request) {
  Hearing hearing;
  hearing.unasked = donors_to_spare(host.fleet.report(), request);
  hearing.donors_heard = hear_from_donors(host.fleet, hearing.unasked);
  hearing.donors = host.fleet.report();
  Json status{{"name", host.options.name},
              {"role", "host"},
              {"release", kRelease},
              {"identity", net::identity_of(host.id)},
              {"pid", getpid()},
              {"successor", host.options.successor()},
              {"counts_only_checked_copies", true},  // Commands of 0.6.1 look for it.
              {"cache_bytes", host.cache.bytes()},
              {"link_bytes_per_second", static_cast<uint64_t>(host.caller.gauge().rate())},
              {"marks_work", host.caller.gauge().marks().marks_work()},
              {"repaired_bytes_total", host.fleet.repairs.copies_repaired() * kExtentBytes},
              {"members", host.members.to_json()}};
  PartitionReport total = add_processes(status, host, hearing);
  add_totals(status, host, total, hearing.donors);
  add_runs(status, host);
  add_donors(status, host, total, hearing);
  return admin::abridge_host_status(std::move(status), request);
}

}  // namespace farfence::host
