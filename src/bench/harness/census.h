#pragma once

#include <map>

#include "bench/harness/cluster.h"

namespace farfence::bench {

// What a cluster's status says at one moment. It is empty for a cluster known only by its socket.
struct Census {
  explicit Census(const Cluster& cluster);

  // What these runs have fetched from donors since then.
  [[nodiscard]] std::optional<double> fetched_gib_per_second(const std::vector<std::string>& runs,
                                                             const Census& earlier) const;

  Instant time = clock_now();
  std::vector<pid_t> hosts;  // Those that answer.
  std::vector<pid_t> donors;
  std::map<std::string, uint64_t> pages_read;  // By run.
};

}  // namespace farfence::bench
