// Each run has some thirty series, and a fleet has thousands of runs. So only some keep their names in the
// metrics, and each host's others are added up.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "admin/protocol.h"

namespace farfence::admin {

inline constexpr const char* kOtherRuns = "(others)";

// Of one host's runs. Services come first, and then those that had names before.
struct RunChoice {
  std::vector<std::string> patterns;
  size_t most = 0;
  std::set<std::string> earlier;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunChoice, patterns, most, earlier)

// In a host's status, to which it may have been done already. Returns the names that are left.
std::set<std::string> rename_other_runs(Json& status, const RunChoice& choice);
// Leaves a row for each class of them, which says how many "processes" it stands for.
void add_up_other_runs(Json& status);

}  // namespace farfence::admin
