#include "cli/fleet/unknowns.h"

#include <algorithm>

#include "wire/messages.h"

namespace farfence::cli {
namespace {

// Unless hosts say that they share one. A host can then have all its copies there, and be known to no other.
bool silent_donors_may_span_domains(const Survey& survey) {
  std::set<std::string> domains;
  for (const Node& donor : survey.donors) {
    if (donor.status) continue;
    const auto knows_it = [&](const Node& host) { return view_from(host, donor).contains("domain"); };
    const auto host = std::ranges::find_if(survey.hosts, knows_it);
    domains.insert(host != survey.hosts.end() ? view_from(*host, donor).at("domain").dump()
                                              : net::to_string(donor.address));
  }
  return domains.size() >= 2;
}

}  // namespace

std::vector<std::string> hosts_that_hear(const Survey& survey, const Node& donor) {
  std::vector<std::string> names;
  for (const Node& host : survey.hosts) {
    if (view_from(host, donor).value("state", "down") != "down") names.push_back(host.name);
  }
  return names;
}

bool know_every_host(std::vector<Node> donors) {
  const bool all_answer = std::erase_if(donors, [](const Node& donor) { return !donor.status; }) == 0;
  const auto has_listened = [](const Node& donor) {
    return donor.status->value("uptime_seconds", 0.0) >= to_seconds(wire::kHostAwayAfter);
  };
  return failure_domains_of(donors) >= 2 || (all_answer && std::ranges::any_of(donors, has_listened));
}

std::vector<std::string> unknown_hosts(const Survey& survey, const std::set<Address>& subjects) {
  if (no_seed_answers(survey)) return {"no seed answers, so no host could be asked"};
  std::vector<std::string> unknown;
  if (const auto silent = silent_among(survey.hosts); !silent.empty())
    unknown.push_back("these hosts do not answer, and may depend on any donor: " + some_of(silent));
  if (!survey.ended_boots.empty()) unknown.push_back(hint_at_ended_boots(survey));
  std::vector<Node> witnesses;
  std::ranges::copy_if(survey.donors, std::back_inserter(witnesses),
                       [&](const Node& donor) { return donor.status || !subjects.contains(donor.address); });
  if (know_every_host(witnesses)) return unknown;
  const auto silent = silent_among(survey.donors);
  unknown.push_back(silent.empty()
                        ? "the donors have just started, and may not know every host yet"
                        : "these donors do not answer, and may know of further hosts: " + some_of(silent));
  return unknown;
}

std::vector<std::string> unknown_nodes(const Survey& survey, const std::set<Address>& subjects) {
  std::vector<std::string> unknown = unknown_hosts(survey, subjects);
  std::vector<std::string> donors;
  for (const Node& donor : survey.donors) {
    if (!donor.status && !hosts_that_hear(survey, donor).empty()) donors.push_back(donor.name);
  }
  if (!donors.empty())
    unknown.push_back("these donors do not answer, though hosts hear them: " + some_of(donors));
  return unknown;
}

std::vector<std::string> with_hidden_hosts(const Survey& survey, std::vector<std::string> unknown) {
  if (unknown.empty() && silent_donors_may_span_domains(survey)) {
    unknown.push_back(
        "these donors do not answer, and may be serving a host beyond a split of the network: " +
        some_of(silent_among(survey.donors)));
  }
  return unknown;
}

}  // namespace farfence::cli
