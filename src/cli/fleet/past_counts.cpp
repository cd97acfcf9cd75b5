#include "cli/fleet/past_counts.h"

#include "cli/fleet/metrics.h"

namespace farfence::cli {

using admin::Json;

void PastCounts::add_to(Json& report) {
  for (Json& host : report.at("hosts")) {
    if (host.at("state") != "up") continue;
    Runs runs;
    for (const Json& partition : host.at("partitions")) {
      Counts& counts = runs[partition.at("name")].by_pid[partition.at("pid")];
      const Json counters = counters_of(partition).flatten();
      for (const auto& [key, count] : counters.items()) counts[key] += count.get<double>();
    }
    Runs& earlier = by_host_[host.at("name")];
    for (auto& [name, run] : runs) {
      run.past = earlier[name].past;
      for (const auto& [pid, counts] : earlier[name].by_pid) {
        const auto now = run.by_pid.find(pid);
        for (const auto& [key, count] : counts) {
          // A count also starts again after exec, and some do with the host daemon.
          run.past[key] += now == run.by_pid.end() || now->second[key] < count ? count : 0;
        }
      }
      if (run.past.empty()) continue;
      Json partition = Json(run.past).unflatten();
      partition["name"] = name;
      host.at("partitions").push_back(std::move(partition));
    }
    earlier = std::move(runs);
  }
}

}  // namespace farfence::cli
