// at-risk: the runs that some donors would take with them.
#include <absl/strings/str_split.h>

#include "base/names.h"
#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"
#include "cli/fleet/unknowns.h"
#include "cli/terminal.h"
#include "net/address.h"

namespace farfence::cli {
namespace {

Result<std::set<Address>> donors_named(const Survey& survey, const std::string& names) {
  std::set<Address> named;
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(names, ','))) {
    std::set<Address> bearers;
    for (const Node& donor : survey.donors) {
      if (donor.status && same_name(donor.status->value("failure_domain", ""), name))
        bearers.insert(donor.address);
    }
    const auto donor = find_node(survey.donors, name, "donor, or failure domain of a donor that answers,");
    if (donor) bearers.insert((*donor)->address);
    if (bearers.empty()) return fail("{}", donor.error());
    named.merge(bearers);
  }
  return named;
}

// By address and by identity, since a host may know a donor at another address. A silent one may be in a
// named domain, so it counts as lost even if a host has heard it since.
Json question_about(const Survey& survey, const std::set<Address>& donors) {
  Json named = Json::array();
  for (const Node& donor : survey.donors) {
    if (donor.status && !donors.contains(donor.address)) continue;
    named.push_back(net::to_string(donor.address));
    if (donor.status) named.push_back(donor.status->at("identity"));
  }
  return {{"command", "at-risk"}, {"donors", named}};
}

Result<int> at_risk(const Invocation& call) {
  auto fleet = Fleet::open(call.settings);
  FARFENCE_TRY(fleet);
  const Survey survey = fleet->survey();
  if (no_seed_answers(survey)) return fail("no seed answers; see `farfence status`");
  const auto donors = donors_named(survey, call.settings.get("DONORS"));
  FARFENCE_TRY(donors);

  Json processes = Json::array();
  std::vector<std::string> silent;
  std::vector<std::string> unknown = with_hidden_hosts(survey, unknown_nodes(survey, *donors));
  const auto replies = fleet->ask_all(survey.hosts, question_about(survey, *donors));
  for (auto next = replies.begin(); const Node& host : survey.hosts) {
    const Result<Json>& reply = *next++;
    if (!reply) {
      silent.push_back(host.name);
      if (host.status) unknown.push_back(fmt::format("{} did not say: {}", host.name, reply.error()));
      continue;
    }
    std::ranges::copy(reply->at("processes"), std::back_inserter(processes));
  }
  if (call.settings.flag("json")) {
    print_json({{"processes", processes}, {"silent_hosts", silent}, {"unknown", unknown}});
  } else {
    say(!processes.empty() ? "These processes could lose pages."
        : unknown.empty()  ? "No process would lose pages."
                           : "It is not known whether a process would lose pages.");
    Table table({"RUN", "HOST", "PID", "FAR MEMORY"}, 2);
    for (const Json& process : processes)
      table.add(
          {process.at("name"), process.at("host"), process.at("pid").dump(), size_of(process, "bytes")});
    table.print();
    for (const std::string& cause : unknown) complain(cause);
  }
  return processes.empty() && unknown.empty() ? 0 : kExitFailure;
}

}  // namespace

Command at_risk_command() {
  const Options options{
      {"DONORS", Type::text, "Names, addresses or failure domains, with commas between", "", Form::operand},
      kJsonOption};
  return {"at-risk", "Name the runs that would lose pages if these donors died together",
          operator_options() + options, at_risk};
}

}  // namespace farfence::cli
