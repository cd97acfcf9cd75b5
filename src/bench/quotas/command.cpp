#include "bench/quotas/command.h"

#include <fmt/core.h>

#include <random>

#include "bench/flags.h"

namespace farfence::bench {
namespace {

struct Request {
  std::vector<std::string> cases;
  uint64_t cache_bytes = 512 << 20;
  uint64_t seed = std::random_device()();
  double pace = 1;
  unsigned settling_seconds = 60;
  unsigned seconds = 600;
  std::string quota_log;
  bool undamped = false;
  bool json = false;
};

void print(const QuotaCase& quota_case, const Findings& findings, const Request& request) {
  if (request.json) {
    nlohmann::json line = {{"case", quota_case.name}, {"seed", request.seed}};
    for (const Finding& finding : findings) {
      line["findings"].push_back(
          {{"measure", finding.measure}, {"value", finding.value}, {"met", finding.met()}});
    }
    fmt::print("{}\n", line.dump());
  } else {
    fmt::print("{} (seed {})\n", quota_case.description, request.seed);
    for (const Finding& finding : findings) {
      const std::string verdict = finding.at_most ? fmt::format("  <= {:<7.3f} {}", *finding.at_most,
                                                                finding.met() ? "met" : "MISSED")
                                                  : "";
      fmt::print("  {:<58} {:>8.3f}{}\n", finding.measure, finding.value, verdict);
    }
  }
  std::fflush(stdout);
}

void run(const Request& request, const TestbedFactory& make_testbed) {
  const Experiment experiment{.make_testbed = make_testbed,
                              .host = {request.cache_bytes / kPageBytes, !request.undamped},
                              .seed = request.seed,
                              .pace = request.pace,
                              .settling = std::chrono::seconds(request.settling_seconds),
                              .duration = std::chrono::seconds(request.seconds),
                              .quota_log = request.quota_log};
  for (const QuotaCase& quota_case : quota_cases()) {
    if (std::ranges::count(request.cases, quota_case.name) > 0)
      print(quota_case, quota_case.run(experiment), request);
  }
}

}  // namespace

void make_quotas_command(CLI::App& app, TestbedFactory make_testbed) {
  const auto request = std::make_shared<Request>();
  std::vector<std::string> names;
  std::string footer = "Cases:";
  for (const QuotaCase& quota_case : quota_cases()) {
    names.emplace_back(quota_case.name);
    footer += fmt::format("\n  {:<12} {}", quota_case.name, quota_case.description);
  }
  app.footer(footer);
  app.add_option("case", request->cases)->required()->check(CLI::IsMember(names));
  add_size(app, "--cache", request->cache_bytes, "Every size scales with it", 128 * kMiB, 64 * kGiB);
  app.add_option("--seed", request->seed, "Default: a fresh one");
  app.add_option("--pace", request->pace, "Multiplies every program's rate")->check(CLI::Range(0.01, 100.0));
  app.add_option("--settle", request->settling_seconds, "Seconds before a steady state is measured")
      ->check(CLI::Range(2, 3600))
      ->capture_default_str();
  app.add_option("--seconds", request->seconds, "Over which stability is measured")
      ->check(CLI::Range(2, 86400))
      ->capture_default_str();
  app.add_option("--quota-log", request->quota_log, "Write the 48 quotas over time to this CSV file");
  app.add_flag("--undamped", request->undamped, "Turn the controller's damping off");
  app.add_flag("--json", request->json, "Print a line of JSON for each case");
  app.callback([request, make_testbed = std::move(make_testbed)] { run(*request, make_testbed); });
}

}  // namespace farfence::bench
