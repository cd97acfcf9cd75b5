#include "cli/fleet/survey.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "base/geometry.h"
#include "base/names.h"
#include "base/units.h"
#include "net/address.h"

namespace farfence::cli {
namespace {

// What each donor says of each of its hosts. Of two that had one address, the later has it now.
std::vector<std::pair<double, const Json*>> owners_latest_first(const Survey& survey) {
  std::vector<std::pair<double, const Json*>> owners;
  for (const Node& donor : survey.donors) {
    for (const Json& owner : list_of(donor, "hosts")) {
      const Json& seconds = owner.at("seconds_since_heard");
      owners.emplace_back(seconds.is_null() ? HUGE_VAL : seconds.get<double>(), &owner);
    }
  }
  std::ranges::stable_sort(owners, {}, [](const auto& owner) { return owner.first; });
  return owners;
}

// By identity. A restarted donor has no address for a host that has not called since, but the members have.
std::map<std::string, std::set<std::string>> addresses_of_hosts(const Survey& survey) {
  std::map<std::string, std::set<std::string>> addresses;
  for (const Node& donor : survey.donors) {
    for (const Json& owner : list_of(donor, "hosts")) {
      if (!owner.at("address").is_null()) addresses[owner.at("identity")].insert(owner.at("address"));
    }
    for (const Json& member : list_of(donor, "members")) {
      if (member.at("role") == "host" && member.at("forgotten") == false)
        addresses[member.at("identity")].insert(member.at("address"));
    }
  }
  return addresses;
}

// A test of whether an entry in a witness's list is about that node.
auto is_about(const Node& node) {
  return [&node, address = Json(net::to_string(node.address))](const Json& entry) {
    if (!node.identity.empty()) return entry.at("identity") == node.identity;
    return entry.at("address") == address &&
           (node.address != Address{} || same_name(entry.value("name", ""), node.name));
  };
}

// A donor that has missed a host's move still lists the old address. That is no second host.
void drop_left_addresses(std::vector<Node>& hosts,
                         const std::map<std::string, std::set<std::string>>& addresses) {
  std::set<std::string> left;
  std::set<std::string> identities;
  for (const Node& host : hosts) {
    left.insert(host.seen_at.begin(), host.seen_at.end());
    identities.insert(host.identity);
  }
  for (const auto& [identity, seen_at] : addresses) {
    if (identities.contains(identity)) continue;
    for (const std::string& address : seen_at) left.erase(address);
  }
  std::erase_if(hosts, [&](const Node& host) {
    return host.identity.empty() && !host.local_pid && left.contains(net::to_string(host.address));
  });
}

// A host that runs keeps its plain name.
void tell_namesakes_apart(std::vector<Node>& hosts) {
  std::map<std::string, size_t> bearers;
  for (const Node& host : hosts) ++bearers[plain_name(host.name)];
  for (Node& host : hosts) {
    if (host.status || host.local_pid || host.identity.empty()) continue;
    if (host.name.empty() || bearers[plain_name(host.name)] > 1) host.name += "@" + host.identity;
  }
}

// Anybody with the cluster key can be a host, and its figures must not cancel another's.
void add_to(uint64_t& total, uint64_t count) {
  constexpr uint64_t kMost = uint64_t{1} << 60;
  total = std::min(total + std::min(count, kMost), kMost);
}

// How many of the donors that it knows have each name. It is one of them.
std::map<std::string, int> count_names(const Json& whole_status) {
  std::map<std::string, int> counts{{plain_name(whole_status.value("name", "")), 1}};
  for (const Json& entry : whole_status.value("donors", Json::array()))
    ++counts[plain_name(entry.value("name", ""))];
  return counts;
}

std::vector<std::string> silent_paths(const Survey& survey, double least_uptime, const Node* except) {
  std::vector<std::pair<const Node*, std::string>> donors;
  for (const Node& donor : survey.donors) {
    if (&donor != except && donor.status && donor.status->value("uptime_seconds", 0.0) > least_uptime)
      donors.emplace_back(&donor, plain_name(donor.name));
  }
  std::map<const Json*, std::map<std::string, int>> known;
  std::vector<std::string> cuts;
  for (const auto& [witness, own_name] : donors) {
    const auto [names, is_new] = known.try_emplace(&whole_status_of(*witness));
    if (is_new) names->second = count_names(*names->first);
    std::multiset<std::string> silent;
    for (const Json& entry : list_of(*witness, "donors")) {
      if (entry.value("seconds_since_heard", 0.0) > admin::kSecondsUntilCut)
        silent.insert(plain_name(entry.value("name", "")));
    }
    for (const auto& [other, name] : donors) {
      if (name != own_name && std::cmp_less_equal(names->second[name], silent.count(name)))
        cuts.push_back(witness->name + " to " + other->name);
    }
  }
  return cuts;
}

uint64_t bytes_of_copies(uint64_t copies) { return (copies + 1) / 2 * kExtentBytes; }

// As bytes_kept_for, in one pass.
uint64_t bytes_kept_for_silent(const Survey& survey, const std::vector<Node>& hosts) {
  std::map<std::string, uint64_t> copies;
  uint64_t bytes = 0;
  for (const Node& host : hosts) {
    if (!host.status && !host.identity.empty()) copies[host.identity];
    if (!host.status && host.identity.empty()) bytes += bytes_kept_for(survey, host);
  }
  for (const Node& donor : survey.donors | std::views::take(copies.empty() ? 0 : survey.donors.size())) {
    for (const Json& owner : list_of(donor, "hosts")) {
      const auto host = copies.find(owner.at("identity").get_ref<const std::string&>());
      if (host != copies.end()) add_to(host->second, owner.at("copies").get<uint64_t>());
    }
  }
  for (const auto& [identity, count] : copies) bytes += bytes_of_copies(count);
  return bytes;
}

}  // namespace

uint64_t total_of(const std::vector<Node>& nodes, const char* key) {
  uint64_t total = 0;
  for (const Node& node : nodes) add_to(total, count_of(node, key));
  return total;
}

uint64_t testimony(const std::vector<Node>& witnesses, const char* list, const Node& subject,
                   const char* key) {
  const auto is_about_subject = is_about(subject);
  uint64_t total = 0;
  for (const Node& witness : witnesses) {
    for (const Json& entry : list_of(witness, list)) {
      if (is_about_subject(entry)) add_to(total, entry.at(key).get<uint64_t>());
    }
  }
  return total;
}

void account_for_owners(Survey& survey) {
  std::vector<Node>& hosts = survey.hosts;
  auto addresses = addresses_of_hosts(survey);
  std::set<std::string> known;
  for (Node& host : hosts) {
    if (host.status) known.insert(host.identity = host.status->at("identity"));
  }
  // The latest word counts. A donor that is cut off may take a boot for ended that others have heard since.
  for (const auto& [seconds, owner] : owners_latest_first(survey)) {
    const std::string identity = owner->at("identity");
    if (!known.insert(identity).second) continue;
    if (owner->value("ended", false)) {
      const Node boot{.name = fmt::format("{}@{}", owner->value("name", ""), identity),
                      .status = fail("its machine has restarted"),
                      .identity = identity,
                      .role = "host"};
      if (bytes_kept_for(survey, boot) != 0) survey.ended_boots.push_back(boot);
      continue;
    }
    const Json& heard_at = owner->at("address");
    std::set<Address> places;
    for (const std::string& text :
         heard_at.is_null() ? addresses[identity] : std::set<std::string>{heard_at}) {
      if (const auto address = net::parse_address(text)) places.insert(*address);
    }
    const auto there =
        std::ranges::find_if(hosts, [&](const Node& host) { return places.contains(host.address); });
    if (there != hosts.end() && there->identity.empty()) {
      there->identity = identity;
      if (!there->local_pid) there->name = owner->at("name");
      continue;
    }
    const char* cause = there == hosts.end() ? "not heard from" : "another machine has taken its place";
    hosts.push_back(
        {.name = owner->at("name"), .status = fail("{}", cause), .identity = identity, .role = "host"});
  }
  for (Node& host : hosts) host.seen_at = addresses[host.identity];
  drop_left_addresses(hosts, addresses);
  tell_namesakes_apart(hosts);
}

uint64_t bytes_kept_for(const Survey& survey, const Node& host) {
  return bytes_of_copies(testimony(survey.donors, "hosts", host, "copies"));
}

uint64_t bytes_of_silent_hosts(const Survey& survey) { return bytes_kept_for_silent(survey, survey.hosts); }
uint64_t bytes_of_ended_boots(const Survey& survey) {
  return bytes_kept_for_silent(survey, survey.ended_boots);
}

std::string hint_at_ended_boots(const Survey& survey) {
  if (survey.ended_boots.empty()) return {};
  return fmt::format("donors keep {} for ended boots of hosts, which `farfence free-ended-boots` frees",
                     format_size(bytes_of_ended_boots(survey)));
}

std::vector<std::string> silent_among(const std::vector<Node>& nodes) {
  std::vector<std::string> names;
  for (const Node& node : nodes) {
    if (!node.status) names.push_back(node.name);
  }
  return names;
}

Json view_from(const Node& host, const Node& donor) {
  const Json& views = list_of(host, "donors");
  const auto view = std::ranges::find_if(views, is_about(donor));
  return view == views.end() ? Json::object() : *view;
}

Views::Views(const Survey& survey) {
  for (const Node& donor : survey.donors) by_address_.try_emplace(net::to_string(donor.address));
  for (const Node& host : survey.hosts) {
    for (const Json& view : list_of(host, "donors"))
      by_address_[view.at("address")].emplace_back(&host, &view);
  }
}

std::optional<std::string> Views::ailment_of(const Node& donor) const {
  if (!donor.status) return std::nullopt;
  std::string ailment;
  std::vector<std::string> hosts;
  for (const auto& [host, view] : of(donor)) {
    if (!view->value("ailment", Json()).is_string()) continue;
    ailment = view->at("ailment");
    hosts.push_back(host->name);
  }
  if (hosts.empty()) return std::nullopt;
  return fmt::format("{} is {} (seen from {})", donor.name, ailment, some_of(hosts));
}

std::vector<std::string> cuts_between_donors(const Survey& survey) {
  return silent_paths(survey, admin::kSecondsUntilCut, nullptr);
}

std::vector<std::string> unproven_paths(const Survey& survey, const Node* except) {
  return silent_paths(survey, 0, except);
}

std::vector<Node> accepting_donors(const Survey& survey, const Node* except) {
  std::vector<Node> donors;
  std::ranges::copy_if(survey.donors, std::back_inserter(donors), [&](const Node& donor) {
    return &donor != except && donor.status && donor.status->at("state") == "up";
  });
  return donors;
}

size_t failure_domains_of(const std::vector<Node>& donors) {
  std::set<std::string> domains;
  for (const Node& donor : donors) domains.insert(plain_name(donor.status->value("failure_domain", "")));
  return domains.size();
}

Result<const Node*> find_node(const std::vector<Node>& nodes, const std::string& name,
                              std::string_view kind) {
  const Node* found = nullptr;
  std::vector<std::string> names;
  for (const Node& node : nodes) {
    names.push_back(node.name);
    if (!same_name(node.name, name) && !same_name(net::to_string(node.address), name) &&
        (node.identity.empty() || !same_name(node.identity, name)))
      continue;
    if (found != nullptr)
      return fail("{} is the name of both {} and {}; give the address", name, found->address, node.address);
    found = &node;
  }
  const auto is_nameless = [](const Node& node) { return node.name == net::to_string(node.address); };
  if (found == nullptr && !nodes.empty() && !any_answers(nodes) && std::ranges::all_of(nodes, is_nameless))
    return fail("cannot find '{}', since no seed answers: {}", name, some_of(names));
  if (found == nullptr) return fail("there is no {} named '{}'; known: {}", kind, name, some_of(names));
  return found;
}

std::string some_of(const std::vector<std::string>& names) {
  constexpr size_t kShown = 5;
  if (names.empty()) return "none";
  if (names.size() <= kShown) return fmt::to_string(fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.begin(), names.begin() + kShown, ", "),
                     names.size() - kShown);
}

}  // namespace farfence::cli
