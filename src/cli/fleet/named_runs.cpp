#include "cli/fleet/named_runs.h"

#include <fnmatch.h>

#include <algorithm>
#include <tuple>

#include "base/names.h"

namespace farfence::cli {
namespace {

using admin::Json;

// In their sum, one run's surplus would hide what another lacks.
int64_t unmet_bytes_of_others(const Json& host, const std::set<std::string>& named) {
  std::map<std::string, int64_t> by_run;
  for (const Json& partition : host.at("partitions"))
    by_run[partition.at("name")] +=
        partition.value("reserved_bytes", 0L) - partition.value("quota_bytes", 0L);
  int64_t sum = 0;
  for (const auto& [name, unmet] : by_run) {
    if (unmet > 0 && !named.contains(name)) sum += unmet;
  }
  return sum;
}

}  // namespace

void NamedRuns::rename_others(Json& report) {
  for (Json& host : report.at("hosts")) {
    if (host.at("state") != "up") continue;
    Names& named = by_host_[host.at("name")];
    named = choose(host, named, most_ / report.at("hosts").size());
    host["others_unmet_bytes"] = unmet_bytes_of_others(host, named);
    for (const char* list : {"partitions", "ended"}) {
      for (Json& partition : host.at(list)) {
        if (named.contains(partition.at("name"))) continue;
        partition["name"] = kOthers;
        for (const char* key : {"container", "replica"}) partition.erase(key);
      }
    }
  }
}

NamedRuns::Names NamedRuns::choose(const Json& host, const Names& earlier, size_t most) const {
  std::set<std::tuple<bool, bool, std::string>> in_order;
  for (const char* list : {"partitions", "ended"}) {
    for (const Json& partition : host.at(list)) {
      const std::string name = partition.at("name");
      const auto fits = [&](const std::string& pattern) {
        return fnmatch(plain_name(pattern).c_str(), plain_name(name).c_str(), 0) == 0;
      };
      if (std::ranges::any_of(patterns_, fits))
        in_order.emplace(partition.value("class", "") != "latency", !earlier.contains(name), name);
    }
  }
  Names chosen;
  for (const auto& [is_no_service, is_new, name] : in_order) {
    if (chosen.size() < most) chosen.insert(name);
  }
  return chosen;
}

}  // namespace farfence::cli
