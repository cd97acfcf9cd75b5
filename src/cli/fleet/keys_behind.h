#pragma once

#include <fmt/format.h>

#include "cli/fleet/survey.h"

namespace farfence::cli {

// The nodes whose cluster keys are not the command's own, in the same order, each with what it has instead.
inline std::vector<std::string> behind_with_keys(const Survey& survey) {
  std::vector<std::string> behind;
  for (const std::vector<Node>* nodes : {&survey.hosts, &survey.donors}) {
    for (const Node& node : *nodes) {
      if (!node.status) continue;
      const auto held = list_of(node, "cluster_keys").get<std::vector<std::string>>();
      if (const std::string cause = node.status->value("cluster_keys_error", ""); !cause.empty()) {
        behind.push_back(fmt::format("{} ({})", node.name, cause));
      } else if (held != survey.cluster_keys) {
        behind.push_back(fmt::format("{} ({})", node.name, fmt::join(held, " and ")));
      }
    }
  }
  return behind;
}

}  // namespace farfence::cli
