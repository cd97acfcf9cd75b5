#include "cli/fleet/past_counts.h"

#include "cli/fleet/metrics.h"

namespace farfence::cli {

using admin::Json;

void PastCounts::add_to(Json& report) {
  for (Json& host : report.at("hosts")) {
    if (host.at("state") != "up") continue;
    Runs runs;
    for (const char* list : {"partitions", "ended"}) {
      for (const Json& partition : host.at(list)) {
        Counts& counts = runs[partition.at("name")].reported;
        const Json counters = counters_of(partition).flatten();
        for (const auto& [key, count] : counters.items()) counts[key] += count.get<double>();
      }
    }
    Runs& earlier = by_host_[host.at("name")];
    for (auto& [name, run] : runs) {
      run.past = earlier[name].past;
      for (const auto& [key, count] : earlier[name].reported)
        run.past[key] += std::max(0.0, count - run.reported[key]);
      if (run.past.empty()) continue;
      Json past = Json(run.past).unflatten();
      past["name"] = name;
      host.at("ended").push_back(std::move(past));
    }
    earlier = std::move(runs);
  }
}

}  // namespace farfence::cli
