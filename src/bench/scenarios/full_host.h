// A host as its users run it: dozens of graph services that sleep between queries, and batch jobs beside
// them.
#pragma once

#include "bench/scenarios/mix.h"

namespace farfence::bench {

// A flood is no batch job, but one reserved process whose hundreds of threads miss without pause.
enum class Neighbours : uint8_t { scans, look_ups, joins, flood };
inline constexpr std::array<std::string_view, 4> kNeighbourNames = {"scans", "look-ups", "joins", "flood"};

struct FullHost {
  unsigned services = 0;
  WorkloadOptions service;
  Neighbours neighbours = Neighbours::scans;
  unsigned jobs = 0;  // How many of those.
  uint64_t job_bytes = kNeighbourScanBytes;
  std::string engine = WorkloadOptions().engine;
  unsigned donors = 0;
  std::vector<std::string> only;  // Phases. If empty, all but `restarted`.
  bool until_repaired = false;    // The phase `killed` goes on until every page has two copies.
  bool floor = true;

  // 36 services and 12 scans on 32 CPUs or more, and fewer in proportion on fewer.
  static FullHost for_this_machine();
  // Sets their usual number too.
  void choose(Neighbours chosen);
  // The same queries go to three services of 4 GiB, beside two jobs of 10 GiB, on eight donors.
  void enlarge();

  // The phase in which the neighbours run, and nothing fails.
  [[nodiscard]] std::string steady_phase() const {
    return std::string(kNeighbourNames.at(static_cast<size_t>(neighbours)));
  }
  [[nodiscard]] std::vector<std::string> phases() const {
    return {"native", "alone", steady_phase(), "restarted", "killed"};
  }
};

Results run_full_host(Setup setup, const FullHost& host);

}  // namespace farfence::bench
