#include <nlohmann/json.hpp>

#include "bench/commands/commands.h"
#include "bench/commands/invocation.h"
#include "bench/flags.h"
#include "bench/habits/habits.h"
#include "bench/scenarios/allocators.h"
#include "bench/scenarios/large.h"
#include "bench/scenarios/misses.h"
#include "bench/scenarios/together.h"
#include "bench/workloads/calls.h"
#include "bench/workloads/leaving.h"

namespace farfence::bench {
namespace {

void add_habits_command(CLI::App& bench, CLI::App& workloads) {
  struct Chosen : Invocation {
    std::vector<std::string> habits = habit_names();
    std::vector<std::string> allocators = allocator_names();
  };
  const auto chosen = std::make_shared<Chosen>();
  CLI::App& app =
      *bench.add_subcommand("habits", "Allocators' habits in memory that fits, against a native twin");
  chosen->add_options(app, 100ms);
  app.add_option("--only", chosen->habits, "These habits")
      ->delimiter(',')
      ->check(CLI::IsMember(habit_names()));
  app.add_option("--with", chosen->allocators, "These allocators and runtimes")
      ->delimiter(',')
      ->check(CLI::IsMember(allocator_names()));
  add_link_options(app, chosen->setup.cluster);
  chosen->on_run(app,
                 [chosen] { chosen->print(run_habits(chosen->setup, chosen->habits, chosen->allocators)); });
  workloads.add_subcommand("habits")->group("")->callback(answer_with_habits);
}

void add_large_command(CLI::App& bench, CLI::App& workloads) {
  struct Chosen : Invocation, LargeProcesses {};
  const auto chosen = std::make_shared<Chosen>();
  CLI::App& app =
      *bench.add_subcommand("large", "mmap, fork and the host daemon's restart, with much committed");
  chosen->add_options(app, 2s);
  app.add_option("--processes", chosen->count)->check(CLI::Range(1, 200))->capture_default_str();
  add_size(app, "--size", chosen->bytes, "That each commits", 16 * kMiB);
  add_size(app, "--spacing", chosen->spacing, "Of the words that it writes there, before the restarts");
  add_size(app, "--graph-size", chosen->graph_bytes, "That each also uses, during the restarts", 16 * kMiB);
  app.add_option("--local", chosen->local_share, "The share of that graph that is reserved")
      ->check(CLI::Range(0.1, 2.0))
      ->capture_default_str();
  add_time(app, "--hang", chosen->hang, "How long the daemon is stopped for", 100ms);
  app.add_option("--only", chosen->parts, "These parts")->delimiter(',')->check(CLI::IsMember(kLargeParts));
  add_link_options(app, chosen->setup.cluster);
  chosen->on_run(app, [chosen] { chosen->print(run_large(chosen->setup, *chosen), /*with_trials=*/false); });

  CLI::App& inner = *workloads.add_subcommand("large")->group("");
  inner.add_option("--size", chosen->bytes);
  inner.callback([chosen] { answer_with_large_calls(chosen->bytes); });
}

void add_together_command(CLI::App& bench) {
  struct Chosen : Invocation, Together {};
  const auto chosen = std::make_shared<Chosen>();
  CLI::App& app = *bench.add_subcommand("together", "Jobs that start together, against their best order");
  chosen->add_options(app);
  chosen->setup.cluster.cache_bytes = 768 * kMiB;
  add_size(app, "--cache", chosen->setup.cluster.cache_bytes, "The host's cache", 16 * kMiB);
  app.add_option("--jobs", chosen->jobs)->check(CLI::Range(1, 100))->capture_default_str();
  add_size(app, "--size", chosen->bytes, "Of each one's memory");
  app.add_option("--passes", chosen->passes, "That each makes over it")
      ->check(CLI::Range(1.0, 1e4))
      ->capture_default_str();
  add_zipf(app, chosen->zipf);
  add_engine(app, chosen->engine);
  add_link_options(app, chosen->setup.cluster);
  chosen->on_run(app, [chosen] { chosen->print(run_together(chosen->setup, *chosen)); });
}

void add_leaving_command(CLI::App& bench, CLI::App& workloads) {
  struct Chosen : Invocation {
    uint64_t bytes = 64 * kMiB;
  };
  const auto chosen = std::make_shared<Chosen>();
  CLI::App& app =
      *bench.add_subcommand("leaving", "The longest wait for a page that is leaving, with every core busy");
  CLI::App& inner = *workloads.add_subcommand("leaving")->group("");
  for (CLI::App* either : {&app, &inner}) {
    chosen->add_options(*either, 5s);
    add_size(*either, "--size", chosen->bytes, "Of the writer's memory, of which three quarters are cached",
             16 * kMiB);
  }
  add_link_options(app, chosen->setup.cluster);
  chosen->on_run(app, [chosen] { chosen->print(run_leaving(chosen->setup, chosen->bytes)); });
  inner.callback([chosen] {
    fmt::print("{}\n", time_leaving_pages(chosen->bytes, chosen->setup.seed, chosen->setup.duration).dump());
  });
}

}  // namespace

void add_cost_commands(CLI::App& bench, CLI::App& workloads) {
  add_habits_command(bench, workloads);
  add_large_command(bench, workloads);
  add_together_command(bench);
  add_leaving_command(bench, workloads);
}

}  // namespace farfence::bench
