#include "cli/fleet/health.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/names.h"
#include "base/units.h"
#include "cli/fleet/keys_behind.h"
#include "cli/fleet/objections.h"
#include "cli/fleet/unknowns.h"
#include "net/address.h"
#include "net/cluster_keys.h"
#include "wire/messages.h"

namespace farfence::cli {
namespace {

struct Problem {
  std::string code;
  std::string severity;
  std::string what;
  std::string meaning;
  std::string action;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Problem, code, severity, what, meaning, action)
using Problems = std::vector<Problem>;

// Only its host knows whether a copy is current, so a silent host's memory counts as having one copy.
uint64_t unverified_bytes(const Survey& survey) { return bytes_of_silent_hosts(survey); }

// Zero is a claim, which needs witnesses.
Json null_if_unproven(uint64_t bytes, bool proven) { return bytes > 0 || proven ? Json(bytes) : Json(); }

Json totals_of(const Survey& survey) {
  const bool a_donor_silent = !silent_among(survey.donors).empty();
  const bool hosts_known = !survey.hosts.empty() && know_every_host(survey.donors);
  const bool hosts_answer = !survey.hosts.empty() && silent_among(survey.hosts).empty();
  const bool all_hosts_heard = hosts_answer && (hosts_known || a_donor_silent);
  const bool all_copies_seen = hosts_known && (hosts_answer || !a_donor_silent);
  const bool a_donor_heard = any_answers(survey.donors);
  const uint64_t unverified = unverified_bytes(survey);
  const RoomLeft room = room_left(survey);
  return {
      {"single_copy_bytes",
       null_if_unproven(total_of(survey.hosts, "single_copy_bytes") + unverified, all_copies_seen)},
      {"missing_third_bytes",
       null_if_unproven(total_of(survey.hosts, "missing_third_bytes"), all_copies_seen && unverified == 0)},
      {"unchecked_bytes", null_if_unproven(total_of(survey.hosts, "unchecked_bytes"), all_copies_seen)},
      {"unverified_bytes", null_if_unproven(unverified, all_copies_seen)},
      {"lost_bytes", null_if_unproven(total_of(survey.hosts, "lost_bytes"), all_hosts_heard)},
      {"capacity_bytes", null_if_unproven(total_of(survey.donors, "capacity_bytes"), a_donor_heard)},
      {"latency_room_bytes", null_if_unproven(room.latency * kExtentBytes, a_donor_heard)},
      {"batch_room_bytes", null_if_unproven(room.batch * kExtentBytes, a_donor_heard)},
      {"reserved_room_bytes", null_if_unproven(room.reserved * kExtentBytes, a_donor_heard)},
      {"ended_boot_bytes", null_if_unproven(bytes_of_ended_boots(survey), a_donor_heard)},
      {"committed_bytes", null_if_unproven(total_of(survey.donors, "committed_bytes"), a_donor_heard)},
  };
}

std::vector<std::string> silences(const std::vector<Node>& nodes) {
  std::vector<std::string> causes;
  for (const Node& node : nodes) {
    if (!node.status) causes.push_back(fmt::format("{} ({})", node.name, node.status.error()));
  }
  return causes;
}

// A program that has lost pages has often died of it by now, so a loss stays a problem for a while.
std::vector<std::string> recent_losses(const Survey& survey) {
  constexpr double kSecondsShown = 600;
  std::vector<std::string> losses;
  for (const Node& host : survey.hosts) {
    for (const Json& loss : list_of(host, "recent_losses")) {
      if (loss.at("seconds_ago") > kSecondsShown) continue;
      losses.push_back(
          fmt::format("{} on {} ({})", loss.value("name", ""), host.name, format_size(loss.at("bytes"))));
    }
  }
  return losses;
}

void check_pages(const Survey& survey, Problems& problems) {
  std::vector<std::string> losses;
  if (const uint64_t lost = total_of(survey.hosts, "lost_bytes"); lost > 0)
    losses.push_back(format_size(lost) + " has no copy left");
  if (const auto recent = recent_losses(survey); !recent.empty())
    losses.push_back("pages were lost in the last ten minutes by " + some_of(recent));
  if (!losses.empty()) {
    problems.push_back(
        {"PAGES_LOST", "error", fmt::to_string(fmt::join(losses, "; ")),
         "A program that touches those pages gets SIGBUS.",
         "Restart the programs that have died, and those that `farfence top` shows with lost pages."});
  }
  if (const uint64_t single = total_of(survey.hosts, "single_copy_bytes"); single > 0) {
    problems.push_back(
        {"SINGLE_COPY", "warn", format_size(single) + " is not known to have two live copies",
         silent_among(survey.donors).size() < kLeastCopies
             ? "Another donor failure could lose it."
             : "Some may have none: `farfence at-risk` with the donors that are down names those runs.",
         "Stop no other donor. If repair makes no progress, bring a donor back or add one."});
  }
}

void check_unchecked_copies(const Survey& survey, Problems& problems) {
  const uint64_t unchecked = total_of(survey.hosts, "unchecked_bytes");
  if (unchecked == 0) return;
  problems.push_back({"COPIES_UNCHECKED", "warn", "donors are still checking " + format_size(unchecked),
                      "A copy may be damaged, as after a restart. It does not count until it is checked.",
                      "Stop no donor yet. This passes by itself."});
}

void check_third_copies(const Survey& survey, Problems& problems) {
  const uint64_t missing = total_of(survey.hosts, "missing_third_bytes");
  if (missing == 0) return;
  std::set<std::string> runs;
  for (const Node& host : survey.hosts) {
    for (const Json& process : list_of(host, "partitions")) {
      if (process.value("missing_third_bytes", uint64_t{0}) != 0)
        runs.insert(process.value("name", "") + " on " + host.name);
    }
  }
  std::string what = format_size(missing) + " has fewer than its three copies";
  if (!runs.empty()) what += ", in " + some_of({runs.begin(), runs.end()});
  const std::optional<std::string> cause = why_no_third_copies(survey);
  problems.push_back(
      {"THIRD_COPY_MISSING", "warn", cause ? what + "; " + *cause : what,
       "Those runs go on with two copies, so two more failures could lose their pages.",
       cause ? "Bring a donor back, or add one. Until then those runs may be refused further memory."
             : "Stop no other donor. Third copies are made once no page lacks a second."});
}

void check_hosts(const Survey& survey, Problems& problems) {
  if (const auto silent = silences(survey.hosts); !silent.empty()) {
    const bool serious = unverified_bytes(survey) > 0 || silent.size() == survey.hosts.size();
    problems.push_back(
        {"HOST_DOWN", serious ? "error" : "warn", "hosts down: " + some_of(silent),
         "Programs there wait at their next miss, and their copies are neither checked nor repaired.",
         "Start the daemon again. If the machine is gone for good, `farfence forget NAME`."});
  }
  std::vector<std::string> blocked;
  for (const Node& host : survey.hosts) {
    if (host.status && host.status->value("blocked_reason", Json()).is_string()) {
      blocked.push_back(
          fmt::format("{} ({})", host.name, host.status->at("blocked_reason").get<std::string>()));
    }
  }
  if (!blocked.empty()) {
    problems.push_back({"HOST_BLOCKED", "error", "hosts blocked: " + some_of(blocked),
                        "Programs there wait, rather than lose or misread a page.",
                        "Bring the missing donors back, give them memory or room on tmpfs, or add donors."});
  }
}

void check_successors(const Survey& survey, Problems& problems) {
  std::vector<std::string> alone;
  for (const Node& host : survey.hosts) {
    if (host.status && host.status->value("successor", "") == "missing") alone.push_back(host.name);
  }
  if (alone.empty()) return;
  problems.push_back({"NO_SUCCESSOR", "warn", "no successor can be started on " + some_of(alone),
                      "If the daemon there dies, its programs wait until the host is started again.",
                      "Read the cause in the host's log and mend it, or restart the host."});
}

void check_ended_boots(const Survey& survey, Problems& problems) {
  if (survey.ended_boots.empty()) return;
  problems.push_back(
      {"ENDED_BOOTS", "warn",
       fmt::format("donors keep {} for ended boots: {}", format_size(bytes_of_ended_boots(survey)),
                   some_of(silent_among(survey.ended_boots))),
       "Those hosts restarted with no orderly shutdown, or twins have taken their places. The room stays in "
       "use.",
       "If they did restart, `farfence free-ended-boots`."});
}

// Only donors know of such a host, since none lists it among its own.
void check_refused_hosts(const Survey& survey, Problems& problems) {
  std::set<std::string> refused;
  for (const Node& donor : survey.donors) {
    for (const Json& host : list_of(donor, "refused_hosts"))
      refused.insert(fmt::format("{} at {} ({})", host.value("name", ""), host.value("address", ""),
                                 host.value("reason", "")));
  }
  if (refused.empty()) return;
  problems.push_back({"HOST_REFUSED", "error", "donors refuse " + some_of({refused.begin(), refused.end()}),
                      "That host cannot use those donors. No page was lost by it.",
                      "Unless it has just moved: end its programs, stop it, empty its identity-dir and "
                      "state-dir, and start it."});
}

// A new one is in no list, so only the donors that it calls know of it.
void check_admissions(const Survey& survey, Problems& problems) {
  std::map<std::string, std::string> names;
  for (const Node& donor : survey.donors) {
    if (!donor.status && donor.status.error() == net::kNotAdmitted)
      names[net::to_string(donor.address)] = donor.name;
    for (const Json& other : list_of(donor, "refused_donors"))
      names.try_emplace(other.at("address"), other.at("name"));
  }
  std::vector<std::string> refused;
  for (const auto& [address, name] : names) refused.push_back(fmt::format("{} at {}", name, address));
  if (refused.empty()) return;
  problems.push_back(
      {"DONOR_NOT_ADMITTED", "warn", "no admitted key is shown by " + some_of(refused),
       "No node uses such a donor, or believes what it says.",
       "If it is yours, give it the fleet's `key-file` and a key from `farfence admit`. If not, "
       "rotate the cluster key."});
}

void check_waits(const Survey& survey, Problems& problems) {
  std::vector<std::string> waits;
  for (const Node& host : survey.hosts) {
    const auto note = [&](const Json& who, double seconds, const Json& what) {
      if (seconds < admin::kLongWaitSeconds) return;
      waits.push_back(fmt::format("{} on {} has waited {:.0f} s for {}",
                                  who.is_string() ? who.get<std::string>() : "a program", host.name, seconds,
                                  what.get<std::string>()));
    };
    for (const Json& partition : list_of(host, "partitions")) {
      note(partition.value("name", Json()), partition.value("longest_wait_seconds", 0.0),
           partition.value("waits_for", Json()));
    }
    if (host.status) {
      note(host.status->value("attaching", Json()), host.status->value("attach_wait_seconds", 0.0),
           "the host daemon to attach it");
    }
  }
  if (waits.empty()) return;
  problems.push_back({"LONG_WAIT", "warn", some_of(waits), "A thread of each of those programs stands still.",
                      "Mend any other problem shown. If there is none, read the host daemon's log."});
}

// From hosts to running donors, of which the host's view is as described.
std::vector<std::string> paths_where(const Survey& survey, const char* key, const Json& value) {
  std::vector<std::string> paths;
  const Views views(survey);
  for (const Node& donor : survey.donors) {
    for (const auto& [host, view] : views.of(donor)) {
      const bool explained = !donor.status || view->value("ailment", Json()).is_string();
      if (!explained && view->value(key, Json()) == value) paths.push_back(host->name + " to " + donor.name);
    }
  }
  return paths;
}

// A host says nothing of a donor that has never answered it.
std::vector<const Node*> donors_missing_from(const Json& whole_status, const Survey& survey) {
  std::set<std::string> known;
  for (const Json& view : whole_status.value("donors", Json::array())) {
    known.insert(view.at("address"));
    known.insert(view.value("identity", "?"));
  }
  std::vector<const Node*> missing;
  for (const Node& donor : survey.donors) {
    if (donor.status && !known.contains(net::to_string(donor.address)) &&
        !known.contains(donor.status->value("identity", "")))
      missing.push_back(&donor);
  }
  return missing;
}

std::vector<std::string> paths_never_used(const Survey& survey) {
  std::map<const Json*, std::vector<const Node*>> by_status;
  std::vector<std::string> paths;
  for (const Node& host : survey.hosts) {
    if (!host.status) continue;
    const auto [missing, is_new] = by_status.try_emplace(&whole_status_of(host));
    if (is_new) missing->second = donors_missing_from(*missing->first, survey);
    for (const Node* donor : missing->second) {
      const bool v4 = donor->address.ip.is_v4();
      const std::string need = fmt::format(" (which takes a route over IPv{})", v4 ? 4 : 6);
      paths.push_back(host.name + " to " + donor->name + (host.address.ip.is_v4() == v4 ? "" : need));
    }
  }
  return paths;
}

void check_work(const Survey& survey, Problems& problems) {
  std::vector<std::string> ailments;
  const Views views(survey);
  for (const Node& donor : survey.donors) {
    if (const auto ailment = views.ailment_of(donor)) ailments.push_back(*ailment);
  }
  if (!ailments.empty()) {
    problems.push_back(
        {"DONOR_AILING", "warn", some_of(ailments),
         "Those hosts write elsewhere and move their copies off it, as far as others have room.",
         "Mend the cause. Hosts try the donor every few seconds, and take it back by themselves."});
  }
  if (const auto paths = paths_where(survey, "drops_large_packets", true); !paths.empty()) {
    problems.push_back({"PATH_NARROW", "warn", "large packets vanish from " + some_of(paths),
                        "Pages go in small packets there, which is slower.",
                        "Give the machines and the switches between them the same MTU."});
  }
}

void check_donors(const Survey& survey, Problems& problems) {
  if (const size_t domains = failure_domains_of(accepting_donors(survey)); domains < 2) {
    problems.push_back({"TOO_FEW_DONORS", "error",
                        fmt::format("donors in {} failure domain(s) take pages, and two are needed", domains),
                        "Allocations are refused, and written pages cannot leave the cache.",
                        "Start a donor in another failure domain, or cancel a drain."});
  }
  if (const auto silent = silences(survey.donors); !silent.empty()) {
    problems.push_back({"DONOR_DOWN", "warn", "donors down: " + some_of(silent),
                        "Hosts read the other copies, and make new ones elsewhere.",
                        "Start the daemon again. If the machine is gone for good, `farfence forget NAME`."});
  }
  auto paths = paths_where(survey, "state", "down");
  std::ranges::copy(paths_never_used(survey), std::back_inserter(paths));
  if (!paths.empty()) {
    problems.push_back(
        {"PATH_DOWN", "warn", "no contact from " + some_of(paths),
         "Those hosts treat a running donor as dead.",
         "Unless the donor has just started, check the network and the firewall between them."});
  } else if (const auto cuts = cuts_between_donors(survey); !cuts.empty()) {
    problems.push_back({"PATH_DOWN", "warn", "no contact from " + some_of(cuts),
                        "Those donors cannot repair each other's copies.",
                        "Check the network and the firewall between them."});
  }
}

void check_room(const Survey& survey, Problems& problems) {
  const auto donors = irreplaceable_donors(survey);
  if (donors.empty()) return;
  problems.push_back({"NO_REPAIR_ROOM", "warn", "no room to repair the loss of " + some_of(donors),
                      "After such a loss, pages would keep one copy, and writes to them would wait.",
                      "Add a donor, bring one back, or end programs."});
}

void check_room_left(const Survey& survey, Problems& problems) {
  constexpr uint64_t kLowAtOneIn = 10;
  const RoomLeft room = room_left(survey);
  if (room.batch * kLowAtOneIn >= room.taken + room.batch || failure_domains_of(accepting_donors(survey)) < 2)
    return;
  problems.push_back(
      {"ROOM_LOW", "warn",
       fmt::format("batch work can get only {} more, and services {}", format_size(room.batch * kExtentBytes),
                   format_size(room.latency * kExtentBytes)),
       "Beyond that, allocations and forks are refused, unless their runs have reserved room.",
       "Add a donor, or end some of the largest runs."});
}

void check_reserved_rooms(const Survey& survey, Problems& problems) {
  std::vector<std::string> shortfalls;
  for (const Node& host : survey.hosts) {
    for (const Json& one : list_of(host, "reserved_rooms")) {
      if (one.at("refused") == false) continue;
      shortfalls.push_back(fmt::format("{} on {} has {} of {}", one.value("name", ""), host.name,
                                       format_size(one.at("reserved_bytes")),
                                       format_size(one.at("wanted_bytes"))));
    }
  }
  if (shortfalls.empty()) return;
  problems.push_back({"ROOM_UNRESERVED", "warn",
                      "the donors lack room for reservations: " + some_of(shortfalls),
                      "Those runs compete with all others for the rest. Their hosts try again every second.",
                      "Add a donor, end programs, or lower the reservation with `farfence set-host`."});
}

// A node that is down may have been replaced under its name, so only those that answer count.
void check_names(const Survey& survey, Problems& problems) {
  std::vector<std::string> shared;
  for (const std::vector<Node>* nodes : {&survey.hosts, &survey.donors}) {
    std::map<std::string, std::vector<std::string>> addresses;
    for (const Node& node : *nodes) {
      if (node.status) addresses[node.name].push_back(net::to_string(node.address));
    }
    for (const auto& [name, bearers] : addresses) {
      if (bearers.size() > 1) shared.push_back(fmt::format("{} ({})", name, some_of(bearers)));
    }
  }
  if (shared.empty()) return;
  problems.push_back({"NAME_SHARED", "warn", "several nodes are named " + some_of(shared),
                      "Metrics cannot tell them apart, and commands need their addresses.",
                      "Give each its own `name`, and restart it."});
}

void check_members(const Survey& survey, Problems& problems) {
  std::vector<std::string> causes;
  for (const Node& donor : survey.donors) {
    const std::string cause = donor.status ? donor.status->value("members_error", "") : "";
    if (!cause.empty()) causes.push_back(fmt::format("{} ({})", donor.name, cause));
  }
  if (causes.empty()) return;
  problems.push_back({"MEMBERS_UNSAVED", "warn", "the list of members is not on disk at " + some_of(causes),
                      "After a restart, such a donor may lead status to only a part of the fleet.",
                      "Give it an `identity-dir` that it can write. It tries again every second."});
}

void check_operators(const Survey& survey, Problems& problems) {
  std::map<Json, std::vector<std::string>> by_list;
  std::vector<std::string> behind;
  for (const std::vector<Node>* nodes : {&survey.hosts, &survey.donors}) {
    for (const Node& node : *nodes) {
      if (!node.status) continue;
      if (const std::string cause = node.status->value("operators_error", ""); cause.empty()) {
        by_list[list_of(node, "operators")].push_back(node.name);
      } else {
        behind.push_back(fmt::format("{} ({})", node.name, cause));
      }
    }
  }
  const auto commonest =
      std::ranges::max_element(by_list, {}, [](const auto& entry) { return entry.second.size(); });
  for (const auto& [list, names] : by_list) {
    if (list != commonest->first) behind.insert(behind.end(), names.begin(), names.end());
  }
  if (behind.empty()) return;
  problems.push_back(
      {"OPERATORS_DIFFER", "warn", "these list other operators than most nodes do: " + some_of(behind),
       "They refuse an operator whom the others obey, or obey one whom the others have revoked.",
       "Give every node the same `operators-file`. No restart is needed."});
}

void check_keys(const Survey& survey, Problems& problems) {
  const auto behind = behind_with_keys(survey);
  if (behind.empty()) return;
  problems.push_back(
      {"KEYS_DIFFER", "warn",
       fmt::format("this machine's key file has {}{}, unlike that of {}",
                   fmt::join(survey.cluster_keys, " and "), survey.trust, some_of(behind)),
       "Two nodes reach each other only while they have a key in common. Each admits donors by its own file.",
       "Give every machine the same `key-file`. No restart is needed."});
}

// Hosts know a donor by its store, and take a second one for another address of the first.
void check_stores(const Survey& survey, Problems& problems) {
  std::map<std::string, std::set<std::string>> names;
  for (const Node& donor : survey.donors) {
    if (donor.status && donor.status->contains("identity"))
      names[donor.status->at("identity")].insert(donor.name);
  }
  for (const auto& [identity, twins] : names) {
    if (twins.size() < 2) continue;
    problems.push_back(
        {"STORE_SHARED", "warn",
         "these donors run on copies of one store: " + some_of({twins.begin(), twins.end()}),
         "Hosts use only one of them, so the fleet has less room and fewer failure domains than it shows.",
         "Stop the one that was given the copy, remove its store, and start it again."});
  }
}

// A refused program has often ended by now, so a refusal stays a problem for a while.
void check_refusals(const Survey& survey, Problems& problems) {
  constexpr double kSecondsShown = 60;
  std::vector<std::string> refusals;
  for (const Node& host : survey.hosts) {
    for (const Json& refusal : list_of(host, "recent_refusals")) {
      if (refusal.at("seconds_ago") > kSecondsShown) continue;
      refusals.push_back(
          fmt::format("{} on {} ({})", refusal.value("name", ""), host.name, refusal.value("reason", "")));
    }
  }
  if (refusals.empty()) return;
  problems.push_back(
      {"REFUSED", "warn", "refused in the last minute: " + some_of(refusals),
       "Those programs did not start, or saw an allocation or a fork fail. No page was lost by it.",
       "Add donors or end programs to make room, or raise the limit that is named."});
}

void check_cgroups(const Survey& survey, Problems& problems) {
  std::vector<std::string> runs;
  for (const Node& host : survey.hosts) {
    for (const Json& run : list_of(host, "runs_in_hidden_cgroups"))
      runs.push_back(fmt::format("{} on {}", run.get<std::string>(), host.name));
  }
  if (runs.empty()) return;
  problems.push_back(
      {"CGROUPS_HIDDEN", "warn", "the host daemon cannot see the memory limit of " + some_of(runs),
       "Such a run gets little cache unless it has a --limit, and may be killed if that does not fit.",
       "Give the daemon the machine's cgroup namespace and /sys/fs/cgroup."});
}

void check_unpaged(const Survey& survey, Problems& problems) {
  std::vector<std::string> processes;
  for (const Node& host : survey.hosts) {
    for (const Json& one : list_of(host, "unpaged")) {
      processes.push_back(fmt::format("{} of {} on {} has {} ({})", one.value("program", ""),
                                      one.value("name", ""), host.name, format_size(one.at("local_bytes")),
                                      one.value("reason", "")));
    }
  }
  if (processes.empty()) return;
  problems.push_back(
      {"NOT_PAGED", "warn", "large processes are not paged: " + some_of(processes),
       "Their memory is all local, and no limit of their runs holds for it.",
       "Use a build that is linked dynamically with glibc, or start the program outside the run."});
}

void check_reservations(const Survey& survey, Problems& problems) {
  std::vector<std::string> shortfalls;
  for (const Node& host : survey.hosts) {
    for (const Json& one : list_of(host, "short_reservations")) {
      shortfalls.push_back(fmt::format("{} on {} has {} of {}", one.value("name", ""), host.name,
                                       format_size(one.at("reserved_bytes")),
                                       format_size(one.at("promised_bytes"))));
    }
  }
  if (shortfalls.empty()) return;
  problems.push_back(
      {"RESERVATION_SHORT", "warn", "reservations not met: " + some_of(shortfalls),
       "The host was restarted with too little cache for all, or a program's memory cgroup is too small. "
       "Each gets the rest as soon as there is room.",
       "End a reserved run, lower one with `farfence set`, raise the cgroup's limit, or enlarge the cache "
       "with `farfence set-host`."});
}

void check_held_cache(const Survey& survey, Problems& problems) {
  std::vector<std::string> holdups;
  for (const Node& host : survey.hosts) {
    for (const Json& one : list_of(host, "held_cache")) {
      holdups.push_back(fmt::format("{} on {} is short of cache, while {} keeps {} beyond its share",
                                    one.value("service", ""), host.name, one.value("holder", ""),
                                    format_size(one.at("bytes"))));
    }
  }
  if (holdups.empty()) return;
  problems.push_back(
      {"CACHE_HELD", "warn", some_of(holdups),
       "That run misses more than it should. The other is stopped, or its pages cannot leave.",
       "Continue or end the stopped run, or give the other a reservation with `farfence set`."});
}

void check_goals(const Survey& survey, Problems& problems) {
  std::vector<std::string> missed;
  for (const Node& host : survey.hosts) {
    for (const Json& one : list_of(host, "missed_goals")) {
      missed.push_back(fmt::format("{} on {} is slowed {:.3f}x against a goal of {:g}x, and lacks about {}",
                                   one.value("name", ""), host.name, one.value("slowdown", 0.0),
                                   one.value("goal", 0.0), format_size(one.at("lacking_bytes"))));
    }
  }
  if (missed.empty()) return;
  problems.push_back({"GOAL_MISSED", "warn", some_of(missed),
                      "The cache is too small for all its services, or a limit holds that one back.",
                      "Move a service to another host, enlarge the cache with `farfence set-host`, or raise "
                      "the limit or the "
                      "slowdown with `farfence set`."});
}

Problems problems_in(const Survey& survey) {
  if (no_seed_answers(survey)) {
    return {{"NO_ANSWER", "error", "no seed answers: " + some_of(silences(survey.donors)),
             "Nothing is known of the hosts, the other donors or the pages.",
             "Start one of those donors, check the network and the key, or name a live donor with --seeds."}};
  }
  Problems problems;
  check_pages(survey, problems);
  check_third_copies(survey, problems);
  check_unchecked_copies(survey, problems);
  check_hosts(survey, problems);
  check_successors(survey, problems);
  check_refused_hosts(survey, problems);
  check_ended_boots(survey, problems);
  check_admissions(survey, problems);
  check_donors(survey, problems);
  check_room(survey, problems);
  check_refusals(survey, problems);
  check_room_left(survey, problems);
  check_reserved_rooms(survey, problems);
  check_reservations(survey, problems);
  check_held_cache(survey, problems);
  check_goals(survey, problems);
  check_cgroups(survey, problems);
  check_unpaged(survey, problems);
  check_work(survey, problems);
  check_waits(survey, problems);
  check_names(survey, problems);
  check_members(survey, problems);
  check_operators(survey, problems);
  check_keys(survey, problems);
  check_stores(survey, problems);
  std::ranges::stable_sort(problems, {}, &Problem::severity);  // Errors first.
  return problems;
}

Json describe(const Node& node, Json if_silent) {
  Json entry = node.status.value_or(std::move(if_silent));
  entry.erase("members");
  entry.erase("digest");
  entry["name"] = node.name;
  if (entry.contains("failure_domain")) entry["failure_domain"] = trimmed(entry.value("failure_domain", ""));
  entry["address"] = net::to_string(node.address);
  if (!node.status) {
    entry["state"] = "down";
    if (!node.identity.empty()) entry["identity"] = node.identity;
    entry["cause"] = node.status.error();
    entry["pid"] = node.local_pid ? Json(*node.local_pid) : Json();
  }
  entry.emplace("state", "up");
  return entry;
}

}  // namespace

Json report_on(const Survey& survey) {
  const Problems problems = problems_in(survey);
  Json report{
      {"health", problems.empty() ? "ok" : problems.front().severity},
      {"problems", problems},
      {"checks_donors", !survey.trust.empty()},
      {"hosts", Json::array()},
      {"donors", Json::array()},
  };
  report.update(totals_of(survey));
  constexpr std::array kLosses{"nothing", "donor", "domain"};
  report["repairable_loss"] =
      any_answers(survey.donors) ? Json(kLosses[static_cast<size_t>(bearable_loss(survey))]) : Json();
  for (const Node& host : survey.hosts)
    report["hosts"].push_back(describe(host, {{"partitions", Json::array()}}));
  for (const Node& donor : survey.donors) {
    Json entry = describe(donor, {{"capacity_bytes", 0}, {"committed_bytes", 0}});
    entry.erase("donors");
    report["donors"].push_back(std::move(entry));
  }
  return report;
}

}  // namespace farfence::cli
