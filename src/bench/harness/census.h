#pragma once

#include <map>

#include "bench/harness/cluster.h"

namespace farfence::bench {

// What was paged for some runs.
struct Paging {
  double misses = 0;
  double faults = 0;
  double pages_read = 0;
  double pages_written = 0;  // Each counts once, whatever its copies.
  Duration duration{};

  Paging& operator+=(const Paging& more);
  [[nodiscard]] double gib_per_second(double pages) const {
    return pages * kPageBytes / kGiB / to_seconds(duration);
  }
};

// What a cluster's status says at one moment. It is empty for a cluster known only by its socket.
struct Census {
  explicit Census(const Cluster& cluster);

  [[nodiscard]] std::vector<pid_t> daemons() const;
  [[nodiscard]] Paging since(const Census& earlier, const std::vector<std::string>& runs) const;

  Instant time = clock_now();
  std::vector<pid_t> hosts;  // Those that answer.
  std::vector<pid_t> donors;
  std::map<std::string, Paging> paging;  // By run, since it began.
};

}  // namespace farfence::bench
