#include "bench/harness/census.h"

#include <nlohmann/json.hpp>

namespace farfence::bench {
namespace {

constexpr std::array kPagingCounters{
    std::pair("misses", &Paging::misses), std::pair("faults", &Paging::faults),
    std::pair("pages_read", &Paging::pages_read), std::pair("pages_written", &Paging::pages_written)};

}  // namespace

Paging& Paging::operator+=(const Paging& more) {
  for (const auto& [key, counter] : kPagingCounters) this->*counter += more.*counter;
  duration += more.duration;
  return *this;
}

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
      Paging& sum = paging[partition.at("name")];
      for (const auto& [key, counter] : kPagingCounters) sum.*counter += partition.at(key).get<double>();
    }
  }
}

std::vector<pid_t> Census::daemons() const {
  std::vector<pid_t> all = hosts;
  all.insert(all.end(), donors.begin(), donors.end());
  return all;
}

Paging Census::since(const Census& earlier, const std::vector<std::string>& runs) const {
  Paging change{.duration = time - earlier.time};
  for (const std::string& run : runs) {
    if (!paging.contains(run)) continue;
    const Paging before = earlier.paging.contains(run) ? earlier.paging.at(run) : Paging();
    for (const auto& [key, counter] : kPagingCounters)
      change.*counter += paging.at(run).*counter - before.*counter;
  }
  return change;
}

}  // namespace farfence::bench
