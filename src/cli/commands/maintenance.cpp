// drain, ok-to-stop and forget: taking nodes out of a running fleet.
#include <algorithm>
#include <thread>

#include "base/units.h"
#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"
#include "cli/fleet/objections.h"
#include "cli/terminal.h"
#include "net/address.h"
#include "wire/messages.h"

namespace farfence::cli {
namespace {

constexpr Option kDonorOperand{"DONOR", Type::text, "Its name or address", "", Form::operand};
constexpr Duration kDrainPoll = 200ms;
constexpr Duration kDrainReport = 2s;
constexpr Duration kDrainStall = 10s;

using DonorAction = Result<int> (*)(const Settings&, Fleet&, const Survey&, const Node& donor);

template <DonorAction action>
Result<int> on_donor(const Invocation& call) {
  auto fleet = Fleet::open(call.settings);
  FARFENCE_TRY(fleet);
  const Survey survey = fleet->survey();
  const auto donor = find_node(survey.donors, call.settings.get("DONOR"), "donor");
  FARFENCE_TRY(donor);
  return action(call.settings, *fleet, survey, **donor);
}

std::string holders_of_copies(const Node& donor) {
  std::vector<std::string> names;
  for (const Json& host : list_of(donor, "hosts")) {
    if (host.at("copies") == 0) continue;
    names.push_back(host.at("name"));
    if (host.at("ended")) names.back() += "'s ended boot, which `farfence free-ended-boots` frees";
  }
  return some_of(names);
}

// The hosts move the copies. This only watches, so interrupting it changes nothing.
Result<int> watch_drain(Fleet& fleet, const Node& donor) {
  std::vector<Node> watched{donor};
  const Instant start = clock_now();
  const uint64_t total = count_of(donor, "committed_bytes");
  uint64_t least = total;
  for (Instant reported = start, moved = start;; std::this_thread::sleep_for(kDrainPoll)) {
    fleet.refresh(watched);
    const Node& current = watched.front();
    if (!current.status)
      return fail("{} stopped answering before it was empty: {}", donor.name, current.status.error());
    if (current.status->at("state") != "draining") return fail("the drain of {} was cancelled", donor.name);
    const uint64_t left = count_of(current, "committed_bytes");
    if (left == 0) break;
    const Instant now = clock_now();
    if (left < least) std::tie(least, moved) = std::pair(left, now);
    if (now - reported < kDrainReport) continue;
    reported = now;
    std::string line = fmt::format("{} of {} left", format_size(left), format_size(total));
    if (now - moved > kDrainStall) {
      line += fmt::format("; waiting for {}: see `farfence status`", holders_of_copies(current));
    } else if (left < total) {
      const double ratio = static_cast<double>(left) / static_cast<double>(total - left);
      line += ", about " + format_duration(std::chrono::ceil<std::chrono::seconds>((now - start) * ratio));
    }
    say(line);
  }
  say(donor.name + " is empty, and may be stopped.");
  return 0;
}

Result<> check_room_to_drain(const Survey& survey, const Node& donor) {
  const auto objections = objections_to_draining(survey, donor);
  if (objections.empty()) return {};
  return fail("cannot drain {}: {}; add a donor first", donor.name, fmt::join(objections, ", and "));
}

// Asks the nodes that have answered so far, until none is unaware, or for a while. Returns their last
// answers.
std::vector<Node> await_awareness(Fleet& fleet, std::vector<Node> nodes, const auto& is_unaware) {
  std::erase_if(nodes, [](const Node& node) { return !node.status; });
  const Instant deadline = clock_now() + kDrainStall;
  for (fleet.refresh(nodes); std::ranges::any_of(nodes, is_unaware) && clock_now() < deadline;
       fleet.refresh(nodes))
    std::this_thread::sleep_for(kDrainPoll);
  return nodes;
}

// A donor that knows of a drain grants nothing to a host that does not. That holds back the silent hosts too.
void await_donors(Fleet& fleet, const std::vector<Node>& donors, const Node& donor) {
  const auto is_outdated = [address = net::to_string(donor.address)](const Json& row) {
    return row.at("address") == address && row.at("draining") == false;
  };
  await_awareness(fleet, donors, [&](const Node& other) {
    return std::ranges::any_of(list_of(other, "donors"), is_outdated);
  });
}

// A host keeps no room for a drain until it has heard of it. This takes each one's far memory from after
// that.
void await_hosts(Fleet& fleet, std::vector<Node>& hosts, const Node& donor) {
  const auto answering = std::ranges::stable_partition(hosts, [](const Node& host) { return !host.status; });
  std::vector<Node> latest = await_awareness(fleet, hosts, [&](const Node& host) {
    return host.status && !view_from(host, donor).value("draining", false);
  });
  fleet.refresh(latest);  // One may have heard of it while it was counting.
  for (size_t host = 0; host < latest.size(); ++host) {
    if (!latest[host].status) continue;
    for (const char* key : {"committed_bytes", "three_copy_bytes"})
      (*answering[static_cast<ptrdiff_t>(host)].status)[key] = count_of(latest[host], key);
  }
}

// Another drain may have begun since the survey, or memory been granted. So it looks again after it has
// begun.
Result<> begin_drain(Fleet& fleet, Survey survey, size_t index) {
  const Node& donor = survey.donors[index];
  if (donor.status->at("state") == "draining") return {};
  FARFENCE_TRY(check_room_to_drain(survey, donor));
  FARFENCE_TRY(fleet.ask(donor, {{"command", "drain"}}));
  await_donors(fleet, survey.donors, donor);
  await_hosts(fleet, survey.hosts, donor);
  std::vector<Node> latest = survey.donors;
  fleet.refresh(latest);
  // Their loads now include the copies that are on the move, so they count only for the silent hosts.
  for (size_t other = 0; other < latest.size(); ++other) {
    if (!survey.donors[other].status || !latest[other].status) continue;
    for (const char* key : {"state", "hosts"})
      survey.donors[other].status->at(key) = latest[other].status->at(key);
  }
  Result<> room = check_room_to_drain(survey, donor);
  if (!room) FARFENCE_TRY(fleet.ask(donor, {{"command", "drain"}, {"cancel", true}}));
  return room;
}

Result<int> drain(const Settings& settings, Fleet& fleet, const Survey& survey, const Node& donor) {
  if (!donor.status)
    return fail("{} is down ({}), so hosts are replacing its copies already", donor.name,
                donor.status.error());
  if (settings.flag("cancel")) {
    FARFENCE_TRY(fleet.ask(donor, {{"command", "drain"}, {"cancel", true}}));
    say(donor.name + " takes new copies again.");
    return 0;
  }
  FARFENCE_TRY(begin_drain(fleet, survey, &donor - survey.donors.data()));
  say(donor.name + " is draining.");
  return settings.flag("no-wait") ? 0 : watch_drain(fleet, donor);
}

Result<int> ok_to_stop(const Settings& settings, Fleet& /*fleet*/, const Survey& survey, const Node& donor) {
  auto objections = objections_to_stopping(survey, donor);
  const bool minds_thirds = objections.empty() && !settings.flag("allow-two-copies");
  if (minds_thirds) objections = objections_for_third_copies(survey, donor);
  if (settings.flag("json")) {
    print_json({{"donor", donor.name}, {"ok_to_stop", objections.empty()}, {"reasons", objections}});
  } else if (objections.empty()) {
    say(fmt::format("Yes: {} may be stopped.", donor.name));
  } else {
    say(fmt::format("No: {}.", fmt::join(objections, "; ")));
    if (minds_thirds) say("Those runs would go on with two copies. If that will do, add --allow-two-copies.");
  }
  return objections.empty() ? 0 : kExitFailure;
}

// A host that does not answer the operator may still be calling donors. Those would refuse to forget it, but
// the others would free its pages.
Result<> await_silence(Fleet& fleet, std::vector<Node> donors, const Node& host) {
  const Instant began = clock_now();
  for (bool silent = false; !silent;) {
    const double waited = to_seconds(clock_now() - began);
    fleet.refresh(donors);
    silent = true;
    for (const Node& donor : donors) {
      for (const Json& owner : list_of(donor, "hosts")) {
        const Json& seconds = owner.at("seconds_since_heard");
        if (owner.at("identity") != host.identity || (seconds.is_null() && !owner.at("ended"))) continue;
        if (!seconds.is_null() && seconds < waited)
          return fail("{} is not forgotten: {} still hears it", host.name, donor.name);
        silent &= (seconds.is_null() ? donor.status->at("uptime_seconds") : seconds) >=
                  to_seconds(wire::kHostAwayAfter);
      }
    }
    if (!silent) std::this_thread::sleep_for(kDrainPoll);
  }
  return {};
}

Result<int> forget_unknown_donors(const Settings& settings, Fleet& fleet, const Survey& survey) {
  if (!settings.flag("force"))
    return fail("pages that only a stopped donor has would be lost. If every donor is running, add --force");
  if (no_seed_answers(survey)) return fail("no seed answers; see `farfence status`");
  FARFENCE_TRY(fleet.check_operator(survey.hosts));
  const auto missed = fleet.tell_all(survey.hosts, {{"command", "forget-unknown"}});
  say("Hosts no longer wait for donors that they have not heard of.");
  if (!missed.empty()) complain("not told: " + some_of(missed));
  return 0;
}

Result<int> forget(const Invocation& call) {
  auto fleet = Fleet::open(call.settings);
  FARFENCE_TRY(fleet);
  Survey survey = fleet->survey();
  if (call.settings.get("NODE") == admin::kUnknownDonors)
    return forget_unknown_donors(call.settings, *fleet, survey);
  std::vector<Node> nodes = survey.hosts;
  nodes.insert(nodes.end(), survey.ended_boots.begin(), survey.ended_boots.end());
  nodes.insert(nodes.end(), survey.donors.begin(), survey.donors.end());
  FARFENCE_TRY(fleet->check_operator(nodes));
  const auto found = find_node(nodes, call.settings.get("NODE"), "host or donor");
  FARFENCE_TRY(found);
  const Node& node = **found;
  const bool is_host = node.role == "host";
  if (node.status || node.local_pid)
    return fail("{} is running; only a stopped node can be forgotten", node.name);
  if (const auto objections = objections_to_forgetting(survey, node, is_host);
      !objections.empty() && !call.settings.flag("force")) {
    return fail("{} is not forgotten: {}. If it is gone for good, add --force", node.name,
                fmt::join(objections, "; "));
  }

  if (is_host && bytes_kept_for(survey, node) > 0) FARFENCE_TRY(await_silence(*fleet, survey.donors, node));

  // Donors first, or they would tell the hosts of it again.
  const std::string address = net::to_string(node.address);
  std::erase_if(survey.donors, [&](const Node& donor) { return !is_host && donor.address == node.address; });
  auto missed = fleet->tell_all(
      survey.donors, is_host ? Json{{"command", "forget"}, {"host", node.identity}, {"address", address}}
                             : Json{{"command", "forget"}, {"donor", address}});
  if (!is_host) {
    const Json request{{"command", "forget"}, {"donor", node.name}, {"address", address}};
    std::ranges::copy(fleet->tell_all(survey.hosts, request), std::back_inserter(missed));
  }
  FARFENCE_TRY(fleet->retire(node));
  say(node.name + " is forgotten.");
  if (!missed.empty())
    complain(fmt::format("not told: {}; forget it again if it reappears in the status", some_of(missed)));
  return 0;
}

Result<int> free_ended_boots(const Invocation& call) {
  auto fleet = Fleet::open(call.settings);
  FARFENCE_TRY(fleet);
  const Survey survey = fleet->survey();
  if (no_seed_answers(survey)) return fail("no seed answers; see `farfence status`");
  if (survey.ended_boots.empty()) {
    say("The donors that answer keep no pages of an ended boot.");
    return 0;
  }
  for (const Node& boot : survey.ended_boots)
    say(fmt::format("{} has {}.", boot.name, format_size(bytes_kept_for(survey, boot))));
  if (!call.settings.flag("force")) {
    return fail(
        "nothing is freed yet: if a twin has taken such a machine's place, its programs may still be alive. "
        "If those machines did restart, add --force");
  }
  FARFENCE_TRY(fleet->check_operator(survey.donors));
  int status = 0;
  for (const Node& boot : survey.ended_boots) {
    if (const Result<> silent = await_silence(*fleet, survey.donors, boot); !silent) {
      complain(silent.error());
      status = kExitFailure;
      continue;
    }
    const auto missed = fleet->tell_all(survey.donors, {{"command", "forget"}, {"host", boot.identity}});
    say(boot.name + " is freed.");
    if (!missed.empty())
      complain(fmt::format("not told: {}; run this again once they answer", some_of(missed)));
  }
  return status;
}

}  // namespace

Command drain_command() {
  const Options options{kDonorOperand,
                        {"no-wait", Type::flag, "Return once the drain has begun"},
                        {"cancel", Type::flag, "Let the donor take new copies again"}};
  return {"drain", "Move every copy off a donor, and leave no page with fewer meanwhile",
          operator_options() + options, on_donor<drain>};
}

Command ok_to_stop_command() {
  const Options options{
      kDonorOperand,
      kJsonOption,
      {"allow-two-copies", Type::flag, "Even if runs with three copies would be left with two"}};
  return {"ok-to-stop", "Exit with 0 only if a donor may be stopped now", operator_options() + options,
          on_donor<ok_to_stop>};
}

Command forget_command() {
  const Options options{
      {"NODE", Type::text, "Its name as `status` shows it, its address, or a host's identity", "",
       Form::operand},
      {"force", Type::flag, "Even if that destroys pages"}};
  return {"forget", "Retire a dead host or donor for good", operator_options() + options, forget};
}

Command free_ended_boots_command() {
  return {"free-ended-boots", "List, and free, the pages that hosts left when they crashed",
          operator_options() + Options{{"force", Type::flag, "Free them. Otherwise they are only listed"}},
          free_ended_boots};
}

}  // namespace farfence::cli
