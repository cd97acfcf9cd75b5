// Remembers which runs have series of their own. See admin/run_choice.h.
#pragma once

#include <map>

#include "admin/run_choice.h"

namespace farfence::cli {

class NamedRuns {
 public:
  NamedRuns(std::vector<std::string> patterns, size_t most) : patterns_(std::move(patterns)), most_(most) {}

  // On that host, of so many.
  admin::RunChoice choice_on(const std::string& host, size_t hosts) {
    return {patterns_, most_ / hosts, by_host_[host]};
  }

  // In a result of report_on. Hosts that were told the choice have done so already.
  void rename_others(admin::Json& report) {
    for (admin::Json& host : report.at("hosts")) {
      if (host.at("state") != "up") continue;
      by_host_[host.at("name")] =
          admin::rename_other_runs(host, choice_on(host.at("name"), report.at("hosts").size()));
    }
  }

 private:
  std::vector<std::string> patterns_;
  size_t most_;  // In the fleet.
  std::map<std::string, std::set<std::string>> by_host_;
};

}  // namespace farfence::cli
