// What every benchmark is told on its command line, and how it answers.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <random>

#include "bench/scenarios/mix.h"

namespace farfence::bench {

struct Invocation {
  Setup setup{.seed = std::random_device()()};
  bool json = false;
  bool busy = false;
  double busy_share = 0.1;

  void add_options(CLI::App& app, Duration duration);
  void add_options(CLI::App& app);
  // For a benchmark that starts programs in a cluster, and has them to tidy up after. Adds the options that
  // all of those have.
  void on_run(CLI::App& app, std::function<void()> body);
  void print(const Results& results, bool with_trials = true) const;
};

}  // namespace farfence::bench
