// Each run has some thirty series, and a fleet has thousands of runs. So only some keep their names in the
// metrics, and each host's others are added up.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "admin/protocol.h"

namespace farfence::cli {

class NamedRuns {
 public:
  static constexpr const char* kOthers = "(others)";

  NamedRuns(std::vector<std::string> patterns, size_t most) : patterns_(std::move(patterns)), most_(most) {}

  // Renames the others in a result of report_on. Services come first, and then the runs that had names
  // before.
  void rename_others(admin::Json& report);

 private:
  using Names = std::set<std::string>;

  [[nodiscard]] Names choose(const admin::Json& host, const Names& earlier, size_t most) const;

  std::vector<std::string> patterns_;
  size_t most_;  // In the fleet.
  std::map<std::string, Names> by_host_;
};

}  // namespace farfence::cli
