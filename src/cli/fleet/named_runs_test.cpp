#include "cli/fleet/named_runs.h"

#include <gtest/gtest.h>

namespace farfence::cli {
namespace {

using admin::Json;
using Names = std::vector<std::string>;

// Runs whose names begin with "service" have the latency class.
Names names_shown(NamedRuns& runs, const Names& names) {
  Json host{{"name", "h"}, {"state", "up"}, {"ended", Json::array()}};
  for (const std::string& name : names)
    host["partitions"].push_back(
        {{"name", name}, {"class", name.starts_with("service") ? "latency" : "batch"}});
  Json report{{"hosts", Json::array({host})}};
  runs.rename_others(report);
  Names shown;
  for (const Json& partition : report["hosts"][0]["partitions"]) shown.push_back(partition["name"]);
  return shown;
}

TEST(NamedRuns, ANewJobTakesNoNameFromAnother) {
  NamedRuns runs({"*"}, 2);
  EXPECT_EQ(names_shown(runs, {"y", "z", "z"}), (Names{"y", "z", "z"}));
  EXPECT_EQ(names_shown(runs, {"a", "y", "z"}), (Names{"(others)", "y", "z"}));
  EXPECT_EQ(names_shown(runs, {"a", "z"}), (Names{"a", "z"}));
}

TEST(NamedRuns, ANewServiceDoes) {
  NamedRuns runs({"*"}, 1);
  EXPECT_EQ(names_shown(runs, {"job"}), (Names{"job"}));
  EXPECT_EQ(names_shown(runs, {"job", "service"}), (Names{"(others)", "service"}));
}

TEST(NamedRuns, PatternsChooseTheRuns) {
  NamedRuns runs({"etl-*", "service"}, 9);
  EXPECT_EQ(names_shown(runs, {"etl-1", "service", "service-2"}), (Names{"etl-1", "service", "(others)"}));
}

TEST(NamedRuns, AnUnmetReservationStillShowsAmongTheOthers) {
  Json report = Json::parse(R"({"hosts": [{"name": "h", "state": "up", "ended": [], "partitions": [
      {"name": "short", "reserved_bytes": 8, "quota_bytes": 5},
      {"name": "ample", "reserved_bytes": 8, "quota_bytes": 50}]}]})");
  NamedRuns({"*"}, 0).rename_others(report);
  EXPECT_EQ(report["hosts"][0]["others_unmet_bytes"], 3);
}

}  // namespace
}  // namespace farfence::cli
