#include "host/daemon/commands.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/names.h"
#include "base/release.h"
#include "host/daemon/java_options.h"
#include "host/daemon/local_memory.h"
#include "host/daemon/reports.h"
#include "host/fleet/discovery.h"
#include "host/fleet/repair_throttle.h"
#include "host/fleet/reservations.h"
#include "net/address.h"

namespace farfence::host {
namespace {

using admin::Json;
using channel::Refusal;

Json counters_in(const PartitionReport& report) {
  return {{"misses", report.misses},
          {"faults", report.faults},
          {"write_protect_faults", report.write_protect_faults},
          {"miss_counts", report.miss_times.counts},
          {"stall_seconds", to_seconds(report.stall)},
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

Json describe(const WaitWatch::Attaching& attaching, Instant now) {
  return {{"attach_wait_seconds", to_seconds(now - std::min(attaching.since, now))},
          {"attaching", attaching.run.view().empty() ? Json() : Json(attaching.run.view())}};
}

// Frames and quotas move between processes all the time. Only those of one instant add up.
auto survey(std::span<const std::shared_ptr<ServedProcess>> processes, Cache& cache) {
  std::vector<std::pair<std::shared_ptr<ServedProcess>, PartitionReport>> reports;
  for (PartitionReport& report : reports_on(processes))
    reports.emplace_back(processes[reports.size()], std::move(report));
  cache.while_still([&] {
    for (auto& [process, report] : reports) {
      report.resident_pages = process->frames().held();
      report.quota_pages = process->frames().target();
      report.reserved_pages = process->frames().reserved();
    }
  });
  return reports;
}

// The one judgement of where pages are, for every answer to an operator. An extent is held only by the donors
// that are up, and whose copies are complete and checked.
uint64_t extents_in_fewer_domains(size_t least, const PartitionReport& report,
                                  std::span<const DonorReport> donors) {
  uint64_t extents = 0;
  for (const auto& [holders, count] : report.extents_by_holders) {
    std::set<uint32_t> domains;
    for (const DonorIndex holder : holders) {
      if (holder < donors.size() && donors[holder].view.up()) domains.insert(donors[holder].view.domain);
    }
    if (domains.size() < least) extents += count;
  }
  return extents;
}

void add_to(PartitionReport& total, PartitionReport& report, std::span<const DonorReport> donors,
            bool donors_heard) {
  if (report.single_copy_extents != 0) total.shortage = std::max(total.shortage, report.shortage);
  report.single_copy_extents =
      donors_heard ? extents_in_fewer_domains(kLeastCopies, report, donors) : report.committed_extents;
  if (!donors_heard) report.missing_third_extents = report.three_copy_extents;
  if (donors_heard && report.three_copy_extents != 0)
    report.missing_third_extents = extents_in_fewer_domains(kMostCopies, report, donors);
  total.three_copy_extents += report.three_copy_extents;
  total.missing_third_extents += report.missing_third_extents;
  total.committed_extents += report.committed_extents;
  total.single_copy_extents += report.single_copy_extents;
  total.unchecked_extents += report.unchecked_extents;
  total.sourceless_extents += report.sourceless_extents;
  total.pages_in_doubt |= report.pages_in_doubt;
  total.reads_blocked |= report.reads_blocked;
  total.lost_pages += report.lost_pages;
  for (const auto& [donor, count] : report.sole_copies) total.sole_copies[donor] += count;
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
        "all others have restarted; start it, or if there is none, run `farfence forget --force {}`",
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
std::set<DonorIndex> donors_to_spare(std::span<const DonorReport> donors,
                                     const std::set<std::string>& doubted) {
  std::vector<DonorIndex> spared;
  for (size_t index = 0; index < donors.size(); ++index) {
    if (donors[index].view.up() && !doubted.contains(net::to_string(donors[index].view.address)))
      spared.push_back(static_cast<DonorIndex>(index));
  }
  std::ranges::sort(spared, std::greater(), [&](DonorIndex donor) { return donors[donor].heard; });
  spared.resize(spared.size() - std::min(spared.size(), admin::kDonorsSampled));
  return {spared.begin(), spared.end()};
}

Json forget(Fleet& fleet, const std::string& name, Address address) {
  const bool forgotten = fleet.discovery.forget(name, address);
  for (const DonorReport& donor : fleet.report()) {
    if (donor.view.up() && donor.view.address == address && same_name(donor.name, name))
      return admin::error("it still hears that donor");
  }
  return {{"forgotten", forgotten}};
}

}  // namespace

Json Commands::operator()(const Json& request) const {
  const auto command = request.at("command").get<std::string>();
  if (command == "status") return status(request);
  if (command == "at-risk") return at_risk(request.at("donors"));
  if (command == "set-host") return set_host(request);
  if (command == "local-memory") return describe_local_memory(runs_, processes_);
  if (command == "forget-unknown") {
    std::ignore = hear_from_donors();
    fleet_.copies.forget_unknown_donors();
    return {{"forgotten", true}};
  }
  if (command == "forget") {
    std::ignore = hear_from_donors();
    const auto address = net::parse_address(request.at("address").get<std::string>());
    if (!address) return admin::error(address.error());
    Json outcome = forget(fleet_, request.at("donor"), *address);
    if (!outcome.contains("error")) members_.forget(wire::Role::donor, *address);
    return outcome;
  }
  if (command != "explain" && command != "set") return admin::error("a host has no command " + command);

  const auto name = request.at("name").get<std::string>();
  auto runs = runs_.all();
  std::erase_if(runs, [&](const auto& run) { return !same_name(runs_.spec_of(*run).name.view(), name); });
  if (runs.empty() && command == "explain") {
    Json ended = cache_.explain_ended([&](std::string_view other) { return same_name(other, name); });
    if (!ended.is_null()) return ended;
  }
  if (runs.empty())
    return admin::error(fmt::format("there is no run named '{}'; `farfence top` lists them", name));
  if (runs.size() > 1)
    return admin::error(fmt::format("{} runs are named '{}'; give each its own --name", runs.size(), name));
  return command == "explain" ? explain(*runs.front()) : set(*runs.front(), request);
}

// So that a donor that died a moment ago is not reported as holding copies.
bool Commands::hear_from_donors(const std::set<DonorIndex>& except) const {
  const Instant asked = clock_now();
  while (!fleet_.hear_afresh(asked, Health::up, clock_now(), except)) {
    if (clock_now() - asked >= 2s) return false;
    std::this_thread::sleep_for(500us);
  }
  return true;
}

Json Commands::status(const Json& request) const {
  const auto unasked = request.contains("doubted") ? donors_to_spare(fleet_.report(), request["doubted"])
                                                   : std::set<DonorIndex>();
  const bool donors_heard = hear_from_donors(unasked);
  const std::vector<DonorReport> donors = fleet_.report();
  Json status{{"name", options_.name},
              {"role", "host"},
              {"release", kRelease},
              {"identity", net::identity_of(id_)},
              {"pid", getpid()},
              {"counts_only_checked_copies", true},  // Commands of 0.6.1 look for it.
              {"cache_bytes", cache_.bytes()},
              {"link_bytes_per_second", static_cast<uint64_t>(caller_.gauge().rate())},
              {"marks_work", caller_.gauge().marks().marks_work()},
              {"repaired_bytes_total", fleet_.repairs.copies_repaired() * kExtentBytes},
              {"members", members_.to_json()},
              {"partitions", Json::array()},
              {"unheard_donors", Json::array()},
              {"donors", Json::array()}};
  for (const Duration bound : MissTimes::kBounds) status["miss_bounds_seconds"].push_back(to_seconds(bound));
  const Processes::Census census = processes_.census();
  status["ended"] = describe(census.ended);
  PartitionReport total;
  for (auto& [process, report] : survey(census.living, cache_)) {
    add_to(total, report, donors, donors_heard);
    const Run& run = *process->origin().run;
    Json& entry = status["partitions"].emplace_back(describe(report));
    entry["name"] = runs_.spec_of(run).name.view();
    name_container(entry, run);
    entry["copies"] = process->origin().replicas->record.copies();
    entry["donor_sets"] = report.extents_by_donors.size();
    entry["pid"] = process->pid();
    entry["library_release"] = process->origin().link.channel().ends.librarys_release.view();
    const Instant now = clock_now();
    const Wait wait = waits_.longest(*process, report.longest_wait, now);
    entry["longest_wait_seconds"] = to_seconds(now - std::min(wait.since, now));
    entry["waits_for"] = wait.since == kNever ? Json() : Json(wait.for_what);
    entry["class"] = run.terms.latency_class ? "latency" : "batch";
  }
  for (PartitionReport& report : reports_on(processes_.newborn()))
    add_to(total, report, donors, donors_heard);
  status["committed_bytes"] = total.committed_extents * kExtentBytes;
  status["single_copy_bytes"] = total.single_copy_extents * kExtentBytes;
  status["three_copy_bytes"] = total.three_copy_extents * kExtentBytes;
  status["missing_third_bytes"] = total.missing_third_extents * kExtentBytes;
  status["unchecked_bytes"] = total.unchecked_extents * kExtentBytes;
  status["lost_bytes"] = total.lost_pages * kPageBytes;
  status["blocked_reason"] = why_blocked(total, donors, fleet_.copies.may_have_unknown_donors());
  if (access(options_.socket_path.c_str(), F_OK) != 0)
    status["blocked_reason"] = "its socket has been removed, so no program can start until it is restarted";
  status.update(describe(waits_.longest_attaching(), clock_now()));
  status.update(describe(runs_.refusals(), clock_now()));
  status.update(describe(runs_.losses().read(), clock_now()));
  status["runs_in_hidden_cgroups"] = Json::array();
  status["run_names"] = Json::array();
  for (const auto& run : runs_.all()) {
    status["run_names"].push_back(runs_.spec_of(*run).name.view());
    if (run->cache->holding().in_hidden_cgroup)
      status["runs_in_hidden_cgroups"].push_back(runs_.spec_of(*run).name.view());
  }
  status.update(stalls_.totals());
  status["reserved_rooms"] = describe(fleet_.reservations.reports());
  status["short_reservations"] = describe(cache_.shortfalls());
  status["held_cache"] = Json::array();
  for (const auto& [service, holder, bytes] : cache_.holdups())
    status["held_cache"].push_back({{"service", service}, {"holder", holder}, {"bytes", bytes}});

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
    entry["drops_large_packets"] = caller_.drops_large_datagrams(donors[index].view.address);
    entry["age_seconds"] =
        unasked.contains(static_cast<DonorIndex>(index)) ? to_seconds(clock_now() - donors[index].heard) : 0;
  }
  return status;
}

Json Commands::explain(const Run& run) const {
  Json answer = run.cache->explain();
  const uint64_t headroom = runs_.spec_of(run).headroom_bytes;
  answer["headroom_bytes"] = headroom;
  const bool configured = run.cache->holding().standing;
  answer["has_configured_reservation"] = configured;
  if (const uint64_t left = admission_.left_to(run.record.owner, &run); !configured)
    answer["reservable_bytes"] =
        std::min(answer.value("reservable_bytes", left), left - std::min(left, headroom));
  answer["untuned_jvm"] = std::ranges::any_of(processes_.census().living, [&](const auto& process) {
    return process->origin().run.get() == &run && is_untuned_jvm(process->pid());
  });
  answer["waits"] = stalls_.explain(run);
  answer["paging_bits_per_second"] = runs_.spec_of(run).paging_bits_per_second;
  answer["compress"] = run.terms.compress.load();
  return answer;
}

// A donor is named by its address or its identity. Those that are out of reach count as lost too.
Json Commands::at_risk(const std::set<std::string>& named) const {
  if (!hear_from_donors()) return admin::error("it could not hear its donors in time");
  std::vector<DonorReport> donors = fleet_.report();
  for (DonorReport& donor : donors) {
    if (named.contains(net::to_string(donor.view.address)) ||
        named.contains(fmt::format("{:016x}", donor.identity)))
      donor.view.health = Health::down;
  }
  // The children first, so that one which adopts its partition meanwhile is not missed.
  const auto children = processes_.newborn();
  auto processes = processes_.census().living;
  for (const auto& child : children) {
    if (std::ranges::count(processes, child) == 0) processes.push_back(child);
  }
  Json hit = Json::array();
  for (const auto& [process, report] : survey(processes, cache_)) {
    const uint64_t extents = extents_in_fewer_domains(1, report, donors);
    if (extents == 0) continue;
    hit.push_back({{"name", runs_.spec_of(*process->origin().run).name.view()},
                   {"host", options_.name},
                   {"pid", process->pid()},
                   {"bytes", extents * kExtentBytes}});
  }
  return {{"processes", std::move(hit)}};
}

Json Commands::set_host(const Json& request) const {
  const CacheChange change{request.at("cache"), request.at("reserve"), request.at("unreserve")};
  const auto changed = admission_.change_cache(cache_, [&] { return options_.revise(change); });
  if (!changed) return admin::error(changed.error());
  spdlog::info("an operator has changed the cache: {}", admin::to_text(request));
  for (const std::string& remark : *changed) spdlog::warn("{}", remark);
  return {{"remarks", *changed}};
}

Json Commands::set(Run& run, const Json& request) const {
  Admission::Change change;
  if (request.contains("reserve_bytes")) change.reserve_bytes = request["reserve_bytes"].get<uint64_t>();
  if (request.contains("reserve_room_bytes"))
    change.reserve_room_bytes = request["reserve_room_bytes"].get<uint64_t>();
  if (request.contains("limit_bytes")) change.limit_bytes = request["limit_bytes"].get<uint64_t>();
  if (request.contains("headroom_bytes")) change.headroom_bytes = request["headroom_bytes"].get<uint64_t>();
  if (request.contains("paging_bits_per_second"))
    change.paging_bits_per_second = request["paging_bits_per_second"].get<uint64_t>();
  if (request.contains("class")) {
    const Json& name = request["class"];
    if (name != "latency" && name != "batch") return admin::error("the class is latency or batch");
    change.run_class = name == "latency" ? channel::Class::latency : channel::Class::batch;
  }
  if (const Result<> changed = admission_.change(run, change); !changed) return admin::error(changed.error());
  return explain(run);
}

}  // namespace farfence::host
