// A run's counters are the sums over its processes, living and ended. Part of such a sum starts again with
// the host daemon. If it fell, Prometheus would take it for a restart from zero, and show the rest as one
// burst.
#pragma once

#include <map>
#include <string>

#include "admin/protocol.h"

namespace farfence::cli {

class PastCounts {
 public:
  // To a result of report_on, adds among each host's `ended` what earlier reports counted for a run and this
  // one no longer does.
  void add_to(admin::Json& report);

 private:
  using Counts = std::map<std::string, double>;  // By JSON pointer into a partition.
  struct Run {
    Counts reported;
    Counts past;
  };
  using Runs = std::map<std::string, Run>;  // By name.

  std::map<std::string, Runs> by_host_;
};

}  // namespace farfence::cli
