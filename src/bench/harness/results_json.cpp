#include <nlohmann/json.hpp>

#include "bench/harness/results.h"

namespace farfence::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array<std::string_view, 7> kUnitNames = {"seconds", "per_second", "gib_per_second", "cores",
                                                        "count",   "share",      "bytes"};

Json or_null(std::optional<double> value) { return value ? Json(*value) : Json(); }

Json job_json(const JobResult& job) {
  Json json = {{"name", job.spec.name},
               {"arguments", job.spec.workload.arguments()},
               {"reserved_bytes", job.spec.reserve_bytes},
               {"below_reservation_seconds", to_seconds(job.below_reservation)},
               {"own_cores", job.own_cores},
               {"fetched_gib_per_second", or_null(job.fetched_gib_per_second)},
               {"written_gib_per_second", or_null(job.written_gib_per_second)}};
  json.update(Json(job.report));
  return json;
}

Json trial_json(const Trial& trial) {
  Json json = {{"name", trial.name},
               {"host_cores", or_null(trial.host_cores)},
               {"donor_cores", or_null(trial.donor_cores)},
               {"added_cores", or_null(trial.added_cores)},
               {"host_threads", trial.host_threads},
               {"stolen_cores", trial.stolen_cores},
               {"scan_gib_per_second", or_null(trial.scan_gib_per_second())}};
  if (trial.repair) json["repair_seconds"] = to_seconds(*trial.repair);
  for (const JobResult& job : trial.jobs) json["workloads"].push_back(job_json(job));
  return json;
}

Json figure_json(const Figure& figure) {
  Json json = {{"row", figure.row},
               {"measure", figure.measure},
               {"unit", kUnitNames.at(static_cast<size_t>(figure.unit))},
               {"value", figure.value},
               {"cores", or_null(figure.cores)}};
  if (!figure.reference_name.empty()) {
    json.update({{"reference_name", figure.reference_name},
                 {"reference", figure.reference},
                 {"ratio", figure.ratio()}});
  }
  if (figure.target) {
    json[figure.target->bound == Target::at_most ? "ratio_at_most" : "ratio_at_least"] = figure.target->ratio;
    json["met"] = figure.met();
  }
  return json;
}

}  // namespace

Json results_as_json(const Results& results) {
  Json json = {{"seed", results.seed}, {"trials", Json::array()}, {"figures", Json::array()}};
  for (const Trial& trial : results.trials) json["trials"].push_back(trial_json(trial));
  for (const Figure& figure : results.figures) json["figures"].push_back(figure_json(figure));
  return json;
}

}  // namespace farfence::bench
