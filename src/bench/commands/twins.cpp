#include "bench/commands/commands.h"
#include "bench/commands/invocation.h"
#include "bench/flags.h"
#include "bench/scenarios/saving.h"
#include "bench/services/graph_service.h"
#include "bench/services/walks.h"

namespace farfence::bench {
namespace {

struct TwinCommand {
  Invocation invocation;
  GraphStore store;
};

void add_turn_options(CLI::App& app, TwinCommand& command, Duration duration) {
  command.invocation.add_options(app, duration);
  add_size(app, "--size", command.store.bytes, "Of the data in the server, roughly", 16 * kMiB);
  app.add_option("--rounds", command.store.rounds, "Turns that each twin takes")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  add_link_options(app, command.invocation.setup.cluster);
}

void add_phase_options(CLI::App& app, const std::shared_ptr<TwinCommand>& command) {
  GraphStore& store = command->store;
  add_turn_options(app, *command, 2s);
  app.add_option("--local", store.local_share, "The share of its memory that is reserved")
      ->check(CLI::Range(0.01, 2.0))
      ->capture_default_str();
  app.add_option("--rate", store.rate, "Queries a second")
      ->check(CLI::Range(1.0, 1e9))
      ->capture_default_str();
  app.add_option("--connections", store.most_connections, "At most so many, with one query under way on each")
      ->check(CLI::Range(1U, Values::kClients));
  app.add_option("--hot-share", store.hot_share, "Of a graph's vertices, that get half of all accesses")
      ->check(CLI::Range(1e-6, 0.5))
      ->capture_default_str();
  app.add_option("--scanner", store.scanner,
                 "A shell command to run in place of the two scans. It must print once it is scanning");
  app.add_option("--only", store.phases, "These phases")
      ->delimiter(',')
      ->check(CLI::IsMember(kGraphStorePhases))
      ->capture_default_str();
  command->invocation.on_run(app, [command] {
    command->invocation.print(run_graph_store(command->invocation.setup, command->store));
  });
}

void add_store_command(CLI::App& bench) {
  CLI::App& app =
      *bench.add_subcommand("store", "A graph in memcached, Redis or Valkey, against a native twin");
  const auto command = std::make_shared<TwinCommand>();
  GraphStore& store = command->store;
  app.add_option("server", store.server, "memcached, redis-server or valkey-server, or a path to one")
      ->required();
  // It comes before --size, which changes what it has set.
  CLI::Option* const mix = app.add_flag_callback(
      "--mix", [&store] { store.choose_mix(); },
      "Values in place of the graph, with Zipf 0.99 and 31% writes; 512 MiB by default");
  app.add_option("--keys", store.traffic.keys, "That each read asks for together")
      ->check(CLI::Range(1, 100))
      ->needs(mix)
      ->capture_default_str();
  app.add_option("--writes", store.traffic.writes, "The share of queries that replace a value")
      ->check(CLI::Range(0.0, 1.0))
      ->needs(mix)
      ->capture_default_str();
  app.add_option("--headroom", store.headroom_share, "The share of its memory that a snapshot may take")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  add_time(app, "--snapshot-for", store.save_patience, "How long a snapshot is followed", 100ms);
  add_phase_options(app, command);
}

void add_service_command(CLI::App& bench) {
  CLI::App& app = *bench.add_subcommand(
      "service", "A graph of linked objects in one of five languages, against a native twin");
  const auto command = std::make_shared<TwinCommand>();
  GraphStore& store = command->store;
  store = {.bytes = 128 * kMiB, .rate = 500, .collect = true, .phases = {"most", "paced"}};
  app.add_option("language", store.server)->required()->check(CLI::IsMember(kLanguages));
  app.add_flag_callback(
      "--no-collections", [&store] { store.collect = false; },
      "Leave collections to the runtime, instead of asking for a whole one in each turn");
  add_phase_options(app, command);
}

void add_saving_command(CLI::App& bench) {
  CLI::App& app =
      *bench.add_subcommand("saving", "The memory that can be far at a slowdown of 5%, beside scans");
  const auto command = std::make_shared<TwinCommand>();
  command->store = {.bytes = 128 * kMiB, .rounds = 5};
  app.add_option("program", command->store.server,
                 "A server as for `store`, a language as for `service`, or duckdb or sqlite3")
      ->required();
  add_turn_options(app, *command, 200ms);
  add_time(app, "--by-goal", command->store.seeking, "Give it --slowdown, and this long to find its size",
           1s);
  command->invocation.on_run(
      app, [command] { command->invocation.print(run_saving(command->invocation.setup, command->store)); });
}

}  // namespace

void add_twin_commands(CLI::App& bench, CLI::App& workloads) {
  add_store_command(bench);
  add_service_command(bench);
  add_saving_command(bench);
  workloads.add_subcommand("graph-service", "The service in C++")
      ->add_option_function<std::string>("socket", serve_graph)
      ->required();
}

}  // namespace farfence::bench
