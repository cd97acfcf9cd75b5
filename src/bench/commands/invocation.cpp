#include "bench/commands/invocation.h"

#include <nlohmann/json.hpp>

#include "bench/flags.h"
#include "bench/harness/busy_machine.h"
#include "bench/harness/frames.h"
#include "bench/harness/pace.h"
#include "bench/interrupt.h"

namespace farfence::bench {

void Invocation::add_options(CLI::App& app, Duration duration) {
  setup.duration = duration;
  add_time(app, "--duration", setup.duration, "How long each measurement lasts", 1ms);
  add_options(app);
}

void Invocation::add_options(CLI::App& app) {
  app.add_option("--seed", setup.seed, "Default: a fresh one");
  app.add_flag("--json", json, "Print JSON instead of a table");
}

void Invocation::on_run(CLI::App& app, std::function<void()> body) {
  add_build_option(app);
  app.add_option("--run-option", setup.cluster.run_options,
                 "For every `farfence run`: --run-option=--compress")
      ->allow_extra_args(false);
  CLI::Option* const flag =
      app.add_flag("--busy", busy, "Take each core away for milliseconds at random; needs root");
  app.add_option("--busy-share", busy_share, "Of each core's time")
      ->check(CLI::Range(0.001, 0.5))
      ->needs(flag)
      ->capture_default_str();
  app.callback([this, body = std::move(body)] {
    catch_interrupts();
    show_progress(fmt::format("seed {}", setup.seed));
    const unsigned mtu = setup.cluster.mtu;
    if (mtu != 0) use_real_frames(mtu);
    std::optional<BusyMachine> machine;
    if (busy) machine.emplace(busy_share, setup.seed);
    body();
    std::fflush(stdout);
    if (mtu != 0) fmt::print(stderr, "{}\n", describe_frames());
    if (machine) fmt::print(stderr, "--busy took {:.1f}% of each core\n", machine->share_taken() * 100);
  });
}

void Invocation::print(const Results& results, bool with_trials) const {
  if (json) {
    fmt::print("{}\n", results_as_json(results).dump(2));
    return;
  }
  if (with_trials && !results.trials.empty()) fmt::print("\n{}", trials_table(results.trials));
  if (!results.figures.empty()) fmt::print("\n{}", figures_table(results.figures));
  if (!results.summary.empty()) fmt::print("\n{}", results.summary);
}

}  // namespace farfence::bench
