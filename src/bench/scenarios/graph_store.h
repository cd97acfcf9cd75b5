// A packaged server holds a graph, or values that change, in far memory. Its twin holds the same natively.
// They are measured in turn.
#pragma once

#include "bench/scenarios/mix.h"

namespace farfence::bench {

inline constexpr std::array<const char*, 4> kGraphStorePhases = {"paced", "most", "scans", "snapshot"};

struct GraphStore {
  std::string server;  // A program: memcached, or one that speaks as Redis does.
  uint64_t bytes = 1536 * kMiB;
  bool mix = false;           // Values that are read and replaced, in place of the graph.
  double local_share = 0.25;  // Of the twin's resident memory.
  double headroom_share = 1;  // Likewise, for a snapshot.
  double rate = 3000;
  unsigned rounds = 3;
  Duration save_patience = 60s;
  std::string
      scanner;  // A shell command, in place of the built-in scans. Its first output says that it scans.
  std::vector<std::string> phases{kGraphStorePhases.begin(), kGraphStorePhases.end()};

  // Smaller, since it is loaded with only its share local.
  void choose_mix() {
    mix = true;
    bytes = 512 * kMiB;
  }
};

Results run_graph_store(const Setup& setup, const GraphStore& options);

}  // namespace farfence::bench
