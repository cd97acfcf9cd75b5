#include "bench/harness/census.h"

#include <nlohmann/json.hpp>

namespace farfence::bench {

Census::Census(const Cluster& cluster) {
  if (cluster.dir().empty()) return;
  const nlohmann::json status = cluster.status();
  for (const nlohmann::json& donor : status.at("donors")) {
    if (donor.at("state") != "down") donors.push_back(donor.at("pid"));
  }
  for (const nlohmann::json& host : status.at("hosts")) {
    if (host.at("state") == "down") continue;
    hosts.push_back(host.at("pid"));
    for (const nlohmann::json& partition : host.at("partitions")) {
      pages_read[partition.at("name")] += partition.at("pages_read").get<uint64_t>();
    }
  }
}

std::optional<double> Census::fetched_gib_per_second(const std::vector<std::string>& runs,
                                                     const Census& earlier) const {
  if (hosts.empty()) return std::nullopt;
  double pages = 0;
  for (const auto& [run, count] : pages_read) {
    if (std::ranges::count(runs, run) == 0) continue;
    const auto before = earlier.pages_read.find(run);
    pages += static_cast<double>(count) - (before == earlier.pages_read.end() ? 0 : before->second);
  }
  return pages * kPageBytes / kGiB / to_seconds(time - earlier.time);
}

}  // namespace farfence::bench
