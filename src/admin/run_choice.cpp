#include "admin/run_choice.h"

#include <fnmatch.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "base/names.h"

namespace farfence::admin {
namespace {

using Names = std::set<std::string>;

constexpr std::array kLists{"partitions", "ended"};

Names choose(const Json& status, const RunChoice& choice) {
  std::set<std::tuple<bool, bool, std::string>> in_order;
  for (const char* list : kLists) {
    for (const Json& partition : status.at(list)) {
      const std::string name = partition.at("name");
      const auto fits = [&](const std::string& pattern) {
        return fnmatch(plain_name(pattern).c_str(), plain_name(name).c_str(), 0) == 0;
      };
      if (name != kOtherRuns && std::ranges::any_of(choice.patterns, fits))
        in_order.emplace(partition.value("class", "") != "latency", !choice.earlier.contains(name), name);
    }
  }
  Names chosen;
  for (const auto& [is_no_service, is_new, name] : in_order) {
    if (chosen.size() < choice.most) chosen.insert(name);
  }
  return chosen;
}

// In their sum, one run's surplus would hide what another lacks.
int64_t unmet_bytes_of_others(const Json& status, const Names& named) {
  std::map<std::string, int64_t> by_run;
  for (const Json& partition : status.at("partitions"))
    by_run[partition.at("name")] +=
        partition.value("reserved_bytes", 0L) - partition.value("quota_bytes", 0L);
  int64_t sum = 0;
  for (const auto& [name, unmet] : by_run) {
    if (unmet > 0 && name != kOtherRuns && !named.contains(name)) sum += unmet;
  }
  return sum;
}

// Every number, however deep it lies. Of anything else the first stays.
void add_to(Json& sum, const Json& more) {
  if (sum.is_null()) {
    sum = more;
  } else if (more.is_object()) {
    for (const auto& [key, value] : more.items()) add_to(sum[key], value);
  } else if (more.is_array()) {
    for (size_t index = 0; index < more.size(); ++index) add_to(sum[index], more[index]);
  } else if (more.is_number()) {
    sum = sum.is_number_float() || more.is_number_float() ? Json(sum.get<double>() + more.get<double>())
                                                          : Json(sum.get<int64_t>() + more.get<int64_t>());
  }
}

}  // namespace

Names rename_other_runs(Json& status, const RunChoice& choice) {
  Names named = choose(status, choice);
  status["others_unmet_bytes"] =
      status.value("others_unmet_bytes", 0L) + unmet_bytes_of_others(status, named);
  for (const char* list : kLists) {
    for (Json& partition : status.at(list)) {
      if (named.contains(partition.at("name"))) continue;
      partition["name"] = kOtherRuns;
      for (const char* key : {"container", "replica"}) partition.erase(key);
    }
  }
  return named;
}

void add_up_other_runs(Json& status) {
  for (const char* list : kLists) {
    Json rows = Json::array();
    std::map<std::string, Json> by_class;
    for (Json& partition : status.at(list)) {
      if (partition.at("name") != kOtherRuns ||
          partition.value("longest_wait_seconds", 0.0) >= kLongWaitSeconds) {
        rows.push_back(std::move(partition));
        continue;
      }
      for (const char* key : {"pid", "copies", "donor_sets", "longest_wait_seconds", "waits_for"})
        partition.erase(key);
      partition["processes"] = 1;
      add_to(by_class[partition.value("class", "")], partition);
    }
    for (auto& [name, sum] : by_class) rows.push_back(std::move(sum));
    status[list] = std::move(rows);
  }
}

}  // namespace farfence::admin
