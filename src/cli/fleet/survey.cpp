#include "cli/fleet/survey.h"

#include <algorithm>
#include <set>

#include "base/geometry.h"
#include "net/address.h"

namespace farfence::cli {

uint64_t total_of(const std::vector<Node>& nodes, const char* key) {
  uint64_t total = 0;
  for (const Node& node : nodes) total += count_of(node, key);
  return total;
}

uint64_t testimony(const std::vector<Node>& witnesses, const char* list, const Node& subject,
                   const char* key) {
  const Json address = net::to_string(subject.address);
  uint64_t total = 0;
  for (const Node& witness : witnesses) {
    for (const Json& entry : list_of(witness, list)) {
      const Json& known = entry.at("address");
      if (known.is_null() ? entry.at("name") == subject.name : known == address)
        total += entry.at(key).get<uint64_t>();
    }
  }
  return total;
}

uint64_t bytes_kept_for(const Survey& survey, const Node& host) {
  return (testimony(survey.donors, "hosts", host, "copies") + 1) / 2 * kExtentBytes;
}

std::vector<std::string> silent_among(const std::vector<Node>& nodes) {
  std::vector<std::string> names;
  for (const Node& node : nodes) {
    if (!node.status) names.push_back(node.name);
  }
  return names;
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
  for (const Node& donor : donors) domains.insert(donor.status->at("failure_domain"));
  return domains.size();
}

Result<const Node*> find_node(const std::vector<Node>& nodes, const std::string& name,
                              std::string_view kind) {
  const Node* found = nullptr;
  std::vector<std::string> names;
  for (const Node& node : nodes) {
    names.push_back(node.name);
    if (node.name != name && net::to_string(node.address) != name) continue;
    if (found != nullptr)
      return fail("{} is the name of both {} and {}; give the address", name, found->address, node.address);
    found = &node;
  }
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
