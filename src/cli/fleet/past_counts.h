// A run's metrics are the sums over its processes. If a sum fell when one of them ended, Prometheus would
// take it for a restart from zero, and show all that the others had ever counted as one burst.
#pragma once

#include <map>
#include <string>

#include "admin/protocol.h"

namespace farfence::cli {

class PastCounts {
 public:
  // To each running run in a result of report_on, adds a partition that has what earlier reports counted and
  // this one no longer does.
  void add_to(admin::Json& report);

 private:
  using Counts = std::map<std::string, double>;  // By JSON pointer into a partition.
  struct Run {
    std::map<int, Counts> by_pid;
    Counts past;
  };
  using Runs = std::map<std::string, Run>;  // By name.

  std::map<std::string, Runs> by_host_;
};

}  // namespace farfence::cli
