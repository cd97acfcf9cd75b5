// forget and free-ended-boots: the commands that destroy pages. They act only on what the operator has named.
#include <algorithm>
#include <thread>

#include "base/names.h"
#include "base/units.h"
#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"
#include "cli/fleet/objections.h"
#include "cli/terminal.h"
#include "net/address.h"
#include "wire/messages.h"

namespace farfence::cli {
namespace {

constexpr Duration kPoll = 200ms;

double seconds_of_silence(const Node& donor, const Json& owner) {
  const double listened = donor.status->at("listened_seconds");
  const Json& unheard = owner.at("seconds_since_heard");
  return unheard.is_null() ? listened : std::min(listened, unheard.get<double>());
}

// A host that does not answer the operator may still be calling donors. Those would refuse to forget it, but
// the others would free its pages. It leaves the donors' last answers in `donors`.
Result<> await_silence(Fleet& fleet, std::vector<Node>& donors, const Node& host) {
  const auto absent = silent_among(donors);
  for (const Instant began = clock_now();; std::this_thread::sleep_for(kPoll)) {
    const double waited = to_seconds(clock_now() - began);
    fleet.refresh(donors);
    bool silent = true;
    for (const Node& donor : donors) {
      if (!donor.status && std::ranges::count(absent, donor.name) == 0) {
        if (waited > 2 * to_seconds(wire::kHostAwayAfter))
          return fail("{} is not forgotten: {} has stopped answering, and may hear it", host.name,
                      donor.name);
        silent = false;
      }
      for (const Json& owner : list_of(donor, "hosts")) {
        if (owner.at("identity") != host.identity) continue;
        if (const Json& unheard = owner.at("seconds_since_heard"); !unheard.is_null() && unheard < waited)
          return fail("{} is not forgotten: {} still hears it", host.name, donor.name);
        silent &= seconds_of_silence(donor, owner) >= to_seconds(wire::kHostAwayAfter);
      }
    }
    if (silent) return {};
  }
}

// The nodes that were sent a command, and did not carry it out.
struct Untold {
  std::vector<std::string> names;
  bool any_had_answered = false;

  void tell(Fleet& fleet, const std::vector<Node>& nodes, const Json& request) {
    const auto missed = fleet.tell_all(nodes, request);
    names.insert(names.end(), missed.begin(), missed.end());
    any_had_answered |= missed.size() > silent_among(nodes).size();
  }

  // Those that were known to be silent are no failure.
  [[nodiscard]] Result<> report(const Node& subject, std::string_view done) const {
    if (any_had_answered) return fail("{} is not {} by {}", subject.name, done, some_of(names));
    say(fmt::format("{} is {}.", subject.name, done));
    if (!names.empty())
      complain(fmt::format("not told: {}; repeat this if it reappears in the status", some_of(names)));
    return {};
  }
};

Result<> forget_unknown_donors(const Settings& settings, Fleet& fleet, const Survey& survey) {
  if (!settings.flag("force"))
    return fail("pages that only a stopped donor has would be lost. If every donor is running, add --force");
  if (no_seed_answers(survey)) return fail("no seed answers; see `farfence status`");
  FARFENCE_TRY(fleet.check_operator(survey.hosts));
  const auto missed = fleet.tell_all(survey.hosts, {{"command", "forget-unknown"}});
  say("Hosts no longer wait for donors that they have not heard of.");
  if (!missed.empty()) complain("not told: " + some_of(missed));
  return {};
}

// A machine may have taken the address of a lost one.
Result<> check_one_host_at(const Survey& survey, const std::string& address) {
  std::vector<std::string> names;
  for (const Node& host : survey.hosts) {
    if (host.seen_at.contains(address) || net::to_string(host.address) == address) names.push_back(host.name);
  }
  if (names.size() <= 1) return {};
  return fail("several hosts have been at {}: {}; give one of those names", address, some_of(names));
}

Result<> check_forgetting(const Settings& settings, const Survey& survey, const Node& node) {
  if (const auto sign = sign_of_life(survey, node))
    return fail("{}; only a stopped node can be forgotten", *sign);
  const auto objections = objections_to_forgetting(survey, node, node.role == "host");
  if (objections.empty() || settings.flag("force")) return {};
  return fail("{} is not forgotten: {}. If it is gone for good, add --force", node.name,
              fmt::join(objections, "; "));
}

Result<> forget_node(const Settings& settings, Fleet& fleet, const Survey& survey) {
  std::vector<Node> nodes = survey.hosts;
  nodes.insert(nodes.end(), survey.ended_boots.begin(), survey.ended_boots.end());
  nodes.insert(nodes.end(), survey.donors.begin(), survey.donors.end());
  std::ranges::copy_if(survey.left_addresses, std::back_inserter(nodes), [&](const Node& left) {
    return same_name(net::to_string(left.address), settings.get("NODE"));
  });
  FARFENCE_TRY(fleet.check_operator(nodes));
  FARFENCE_TRY(check_one_host_at(survey, plain_name(settings.get("NODE"))));
  const auto found = find_node(nodes, settings.get("NODE"), "host or donor");
  FARFENCE_TRY(found);
  const Node& node = **found;
  FARFENCE_TRY(check_forgetting(settings, survey, node));

  const std::string address = net::to_string(node.address);
  std::vector<Node> donors = survey.donors;
  Untold untold;
  if (node.role == "host") {
    if (bytes_kept_for(survey, node) > 0) FARFENCE_TRY(await_silence(fleet, donors, node));
    untold.tell(fleet, donors, {{"command", "forget"}, {"host", node.identity}, {"address", address}});
  } else {
    // Donors first, or they would tell the hosts of it again.
    std::erase_if(donors, [&](const Node& donor) { return donor.address == node.address; });
    untold.tell(fleet, donors, {{"command", "forget"}, {"donor", address}});
    untold.tell(fleet, survey.hosts, {{"command", "forget"}, {"donor", node.name}, {"address", address}});
  }
  if (!untold.any_had_answered) FARFENCE_TRY(fleet.retire(node));
  return untold.report(node, "forgotten");
}

Result<int> forget(const Invocation& call) {
  auto fleet = Fleet::open(call.settings);
  FARFENCE_TRY(fleet);
  const auto action =
      call.settings.get("NODE") == admin::kUnknownDonors ? forget_unknown_donors : forget_node;
  FARFENCE_TRY(action(call.settings, *fleet, fleet->survey()));
  return 0;
}

void show(const Survey& survey, const Node& boot) {
  say(fmt::format("{} has {}.", boot.name, format_size(bytes_kept_for(survey, boot))));
}

Result<int> list_ended_boots(const Survey& survey) {
  if (survey.ended_boots.empty()) {
    say("The donors that answer keep no pages of an ended boot.");
    return 0;
  }
  for (const Node& boot : survey.ended_boots) show(survey, boot);
  return fail(
      "nothing is freed yet: if a twin has taken such a machine's place, its programs may still be alive. "
      "If those machines did restart, run this with --force --boots {}",
      fmt::join(silent_among(survey.ended_boots), ","));
}

Result<> free_boot(Fleet& fleet, std::vector<Node> donors, const Node& boot) {
  FARFENCE_TRY(await_silence(fleet, donors, boot));
  Untold untold;
  untold.tell(fleet, donors, {{"command", "forget"}, {"host", boot.identity}});
  return untold.report(boot, "freed");
}

Result<int> free_ended_boots(const Invocation& call) {
  auto fleet = Fleet::open(call.settings);
  FARFENCE_TRY(fleet);
  const Survey survey = fleet->survey();
  if (no_seed_answers(survey)) return fail("no seed answers; see `farfence status`");
  if (!call.settings.flag("force") || !call.settings.has("boots")) return list_ended_boots(survey);
  FARFENCE_TRY(fleet->check_operator(survey.donors));
  std::vector<const Node*> boots;
  for (const std::string& name : call.settings.all("boots")) {
    const auto boot =
        std::ranges::find_if(survey.ended_boots, [&](const Node& one) { return same_name(one.name, name); });
    if (boot == survey.ended_boots.end())
      return fail("nothing is freed: the donors that answer keep no ended boot named '{}'", name);
    boots.push_back(&*boot);
  }
  int status = 0;
  for (const Node* boot : boots) {
    show(survey, *boot);
    if (const Result<> freed = free_boot(*fleet, survey.donors, *boot); !freed)
      status = stop(kExitFailure, freed.error());
  }
  return status;
}

}  // namespace

Command forget_command() {
  const Options options{
      {"NODE", Type::text, "Its name as `status` shows it, its address, or a host's identity", "",
       Form::operand},
      {"force", Type::flag, "Even if that destroys pages"}};
  return {"forget", "Retire a dead host or donor for good", operator_options() + options, forget};
}

Command free_ended_boots_command() {
  const Options options{{"boots", Type::text, "The boots to free, as the list names them", "", Form::list},
                        {"force", Type::flag, "Free those. Otherwise all are only listed"}};
  return {"free-ended-boots", "List, and free, the pages that hosts left when they crashed",
          operator_options() + options, free_ended_boots};
}

}  // namespace farfence::cli
