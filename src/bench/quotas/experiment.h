#pragma once

#include <optional>

#include "bench/quotas/trace.h"

namespace farfence::bench {

// One line of a quota benchmark's table.
struct Finding {
  std::string measure;
  double value = 0;
  std::optional<double> at_most;

  [[nodiscard]] bool met() const { return !at_most || value <= *at_most; }
};
using Findings = std::vector<Finding>;

// What the cases have in common: where they run, and at what scale.
struct Experiment {
  TestbedFactory make_testbed;
  HostSpec host;
  uint64_t seed = 0;
  double pace = 1;        // Multiplies every program's rate.
  Duration settling{};    // Before a steady state is measured.
  Duration duration{};    // Of the measurement of stability.
  std::string quota_log;  // If not empty, a file for the quotas of the crowded cases over time.

  // This part of the cache, in frames.
  [[nodiscard]] uint32_t frames(double share) const;
  // Gives each program its seed and its pace.
  [[nodiscard]] std::vector<Program> prepare(std::vector<Program> programs) const;
  // Its donors also have room for the `later` programs.
  [[nodiscard]] std::unique_ptr<Testbed> start(const std::vector<Program>& programs,
                                               const std::vector<Program>& later = {}) const;
  [[nodiscard]] static Trace follow(Testbed& testbed, const Program& any, Duration duration);
  // The miss ratios in the steady state, when each program is held to its limit and the cache has room for
  // all.
  [[nodiscard]] std::vector<double> miss_ratios_at_limits(std::vector<Program> programs) const;
};

struct QuotaCase {
  const char* name;
  const char* description;
  Findings (*run)(const Experiment&);
};
const std::vector<QuotaCase>& quota_cases();

Findings graphs_beside_scans(const Experiment& experiment);
Findings graphs_beside_hog(const Experiment& experiment);
Findings services_of_common_shapes(const Experiment& experiment);
Findings services_of_shuffled_shapes(const Experiment& experiment);
Findings services_among_many_jobs(const Experiment& experiment);
Findings jobs_that_gain(const Experiment& experiment);
Findings jobs_that_thrash_together(const Experiment& experiment);
Findings services_with_goals(const Experiment& experiment);
Findings time_to_settle(const Experiment& experiment);
Findings twin_loops(const Experiment& experiment);
Findings steady_crowd(const Experiment& experiment);
Findings swinging_crowd(const Experiment& experiment);
Findings crowd_against_static_splits(const Experiment& experiment);
Findings curve_errors(const Experiment& experiment);
Findings replacement_against_lru(const Experiment& experiment);

}  // namespace farfence::bench
