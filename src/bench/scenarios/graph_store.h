// A packaged server or a graph service in far memory, against its native twin: alone, beside scans, during a
// snapshot and as a donor dies.
#pragma once

#include "bench/scenarios/mix.h"
#include "bench/stores/values.h"

namespace farfence::bench {

inline constexpr std::array<const char*, 5> kGraphStorePhases = {"paced", "most", "scans", "snapshot",
                                                                 "killed"};

struct GraphStore {
  std::string server;  // memcached, a program that speaks as Redis does, or a graph service's language.
  uint64_t bytes = 1536 * kMiB;
  // Of the vertices. With a quarter cached, a query then misses about once.
  double hot_share = 1.0 / 700;
  bool mix = false;           // Values that are read and replaced, in place of the graph.
  Traffic traffic;            // To those values.
  double local_share = 0.25;  // Of the twin's resident memory.
  double headroom_share = 1;  // Likewise, for a snapshot.
  double rate = 3000;
  unsigned most_connections = Values::kClients;
  unsigned rounds = 3;
  bool collect = false;  // Each turn begins with a whole collection, and is longer by that.
  Duration seeking{};    // For `saving`: how long a goal has to find the size. Without, sizes are tried.
  Duration save_patience = 60s;
  std::string
      scanner;  // A shell command, in place of the built-in scans. Its first output says that it scans.
  std::vector<std::string> phases = {"paced", "most", "scans", "snapshot"};

  [[nodiscard]] bool wants(const char* phase) const { return std::ranges::count(phases, phase) > 0; }
  [[nodiscard]] bool is_memcached() const { return server.ends_with("memcached"); }
  [[nodiscard]] bool is_service() const;

  // Smaller, since it is loaded with only its share local.
  void choose_mix() {
    mix = true;
    bytes = 512 * kMiB;
  }
};

Results run_graph_store(const Setup& setup, const GraphStore& options);

}  // namespace farfence::bench
