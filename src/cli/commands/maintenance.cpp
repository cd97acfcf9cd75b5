// drain and ok-to-stop: taking donors out of a running fleet.
#include <algorithm>
#include <thread>

#include "base/units.h"
#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"
#include "cli/fleet/objections.h"
#include "cli/terminal.h"
#include "net/address.h"

namespace farfence::cli {
namespace {

constexpr Option kDonorOperand{"DONOR", Type::text, "Its name or address", "", Form::operand};
constexpr Duration kDrainPoll = 200ms;
constexpr Duration kDrainReport = 2s;
constexpr Duration kDrainStall = 10s;

using DonorAction = Result<int> (*)(const Settings&, Fleet&, const Survey&, const Node& donor);

// Donors that have just started get a moment to meet.
Survey settled_survey(Fleet& fleet) {
  constexpr Duration kTimeToMeet = 5s;
  for (const Instant began = clock_now();; std::this_thread::sleep_for(kDrainPoll)) {
    Survey survey = fleet.survey();
    if (unproven_paths(survey) == cuts_between_donors(survey) || clock_now() - began > kTimeToMeet)
      return survey;
  }
}

template <DonorAction action>
Result<int> on_donor(const Invocation& call) {
  auto fleet = Fleet::open(call.settings);
  FARFENCE_TRY(fleet);
  const Survey survey = settled_survey(*fleet);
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
    if (!is_told_to_drain(current)) return fail("the drain of {} was cancelled", donor.name);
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

Result<> check_drain(const Survey& survey, const Node& donor) {
  const auto current = std::ranges::find(survey.donors, donor.address, &Node::address);
  if (current == survey.donors.end()) return fail("{} has left the fleet", donor.name);
  const auto objections = objections_to_draining(survey, *current);
  if (objections.empty()) return {};
  return fail("cannot drain {}: {}", donor.name, fmt::join(objections, "; "));
}

// Asks the nodes that have answered so far, until none is unaware, or for a while.
void await_awareness(Fleet& fleet, std::vector<Node> nodes, const auto& is_unaware) {
  std::erase_if(nodes, [](const Node& node) { return !node.status; });
  const Instant deadline = clock_now() + kDrainStall;
  for (fleet.refresh(nodes); std::ranges::any_of(nodes, is_unaware) && clock_now() < deadline;
       fleet.refresh(nodes))
    std::this_thread::sleep_for(kDrainPoll);
}

// A donor that knows of a drain grants nothing to a host that does not.
void await_donors(Fleet& fleet, const std::vector<Node>& donors, const Node& donor) {
  const auto is_outdated = [address = net::to_string(donor.address)](const Json& row) {
    return row.at("address") == address && row.at("draining") == false;
  };
  await_awareness(fleet, donors, [&](const Node& other) {
    return std::ranges::any_of(list_of(other, "donors"), is_outdated);
  });
}

// A host keeps no room for a drain until it has heard of it.
void await_hosts(Fleet& fleet, const std::vector<Node>& hosts, const Node& donor) {
  await_awareness(fleet, hosts, [&](const Node& host) {
    return host.status && !view_from(host, donor).value("draining", false);
  });
}

// Another drain may have begun since the survey, or memory been granted. So it looks again after it has
// begun.
Result<> begin_drain(Fleet& fleet, const Survey& survey, const Node& donor) {
  // It is told again, since a donor of an earlier release does not say why it drains.
  if (is_told_to_drain(donor)) return fleet.ask(donor, {{"command", "drain"}}).map([](const Json&) {});
  FARFENCE_TRY(check_drain(survey, donor));
  FARFENCE_TRY(fleet.ask(donor, {{"command", "drain"}}));
  await_donors(fleet, survey.donors, donor);
  await_hosts(fleet, survey.hosts, donor);
  Result<> verdict = check_drain(with_loads_of(survey, fleet.survey()), donor);
  if (verdict) return verdict;
  const auto cancelled = fleet.ask(donor, {{"command", "drain"}, {"cancel", true}});
  if (cancelled) return verdict;
  return fail("{}. The drain had begun, and could not be cancelled: {}", verdict.error(), cancelled.error());
}

Result<int> drain(const Settings& settings, Fleet& fleet, const Survey& survey, const Node& donor) {
  if (!donor.status) {
    if (const auto sign = sign_of_life(survey, donor)) return fail("{} ({})", *sign, donor.status.error());
    return fail("{} is down ({}), so hosts are replacing its copies already", donor.name,
                donor.status.error());
  }
  if (settings.flag("cancel")) {
    const auto answer = fleet.ask(donor, {{"command", "drain"}, {"cancel", true}});
    FARFENCE_TRY(answer);
    if (answer->at("state") == "draining")
      return fail("{} goes on draining, because its store has left its path; see its log", donor.name);
    say(donor.name + " takes new copies again.");
    return 0;
  }
  FARFENCE_TRY(begin_drain(fleet, survey, donor));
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

}  // namespace farfence::cli
