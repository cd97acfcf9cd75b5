#pragma once

#include <fmt/format.h>

#include "cli/fleet/unknowns.h"

namespace farfence::cli {

// The nodes whose cluster keys are not the command's own, in the same order, each with what it has instead.
inline std::vector<std::string> behind_with_keys(const Survey& survey) {
  std::vector<std::string> behind;
  for (const std::vector<Node>* nodes : {&survey.hosts, &survey.donors}) {
    for (const Node& node : *nodes) {
      if (!node.status) continue;
      const auto held = list_of(node, "cluster_keys").get<std::vector<std::string>>();
      const std::string trust = node.status->value("trust", "");
      if (const std::string cause = node.status->value("cluster_keys_error", ""); !cause.empty()) {
        behind.push_back(fmt::format("{} ({})", node.name, cause));
      } else if (held != survey.cluster_keys || trust != survey.trust) {
        behind.push_back(fmt::format("{} ({}{})", node.name, fmt::join(held, " and "), trust));
      }
    }
  }
  return behind;
}

// Those that a change to the key file might cut off: any that are silent or unknown, and those of which
// `describe_unready` has something to say.
std::vector<std::string> unready_nodes(const Survey& survey, const auto& describe_unready) {
  std::vector<std::string> unready;
  for (const std::vector<Node>* nodes : {&survey.hosts, &survey.donors}) {
    for (const Node& node : *nodes) {
      if (!node.status) {
        unready.push_back(fmt::format("{} ({})", node.name, node.status.error()));
      } else if (const std::optional<std::string> text = describe_unready(node)) {
        unready.push_back(*text);
      }
    }
  }
  if (unready.empty() && !know_every_host(survey.donors))
    unready.emplace_back("any node that the donors have yet to hear, having just started");
  return unready;
}

}  // namespace farfence::cli
