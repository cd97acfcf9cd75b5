// at-risk: the runs that some donors would take with them.
#include <absl/strings/str_split.h>

#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"
#include "cli/terminal.h"
#include "net/address.h"

namespace farfence::cli {
namespace {

// By address and by identity, since a host may know a donor at another address.
Result<Json> donors_named(const Survey& survey, const std::string& names) {
  Json named = Json::array();
  const auto add = [&](const Node& donor) {
    named.push_back(net::to_string(donor.address));
    if (donor.status) named.push_back(donor.status->at("identity"));
  };
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(names, ','))) {
    const size_t before = named.size();
    for (const Node& donor : survey.donors) {
      if (donor.status && donor.status->at("failure_domain") == admin::as_sent(name)) add(donor);
    }
    const auto donor = find_node(survey.donors, name, "donor or failure domain");
    if (donor) add(**donor);
    if (named.size() == before) return fail("{}", donor.error());
  }
  return named;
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
  for (const Node& host : survey.hosts) {
    const auto reply =
        host.status ? fleet->ask(host, {{"command", "at-risk"}, {"donors", *donors}}) : host.status;
    if (reply) {
      std::ranges::copy(reply->at("processes"), std::back_inserter(processes));
    } else {
      silent.push_back(host.name);
    }
  }
  if (call.settings.flag("json")) {
    print_json({{"processes", processes}, {"silent_hosts", silent}});
  } else {
    say(processes.empty() ? "No process on the hosts that answer would lose pages."
                          : "These processes would lose pages.");
    Table table({"RUN", "HOST", "PID", "FAR MEMORY"}, 2);
    for (const Json& process : processes)
      table.add(
          {process.at("name"), process.at("host"), process.at("pid").dump(), size_of(process, "bytes")});
    table.print();
    if (!silent.empty()) complain("no answer from " + some_of(silent));
  }
  return processes.empty() && silent.empty() ? 0 : kExitFailure;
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
