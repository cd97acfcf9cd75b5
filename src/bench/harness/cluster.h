#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/harness/process.h"
#include "bench/workloads/options.h"

namespace farfence::bench {

struct ClusterOptions {
  // A running cluster, named by one of these. Without them the benchmark starts its own, from the rest.
  std::string dir;
  std::string socket;
  unsigned host = 0;

  unsigned donors = 3;
  uint64_t donor_bytes = 4 * kGiB;
  uint64_t cache_bytes = 128 * kMiB;
  Duration latency = 3us;
  uint64_t link_bits_per_second = 25'000'000'000;
  bool fence = true;
  bool damping = true;
};

// A cluster, driven through the `farfence` command as a user would. Its own is removed with this object.
class Cluster {
 public:
  explicit Cluster(ClusterOptions options);
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;
  ~Cluster();

  // `farfence VERB`, aimed at this cluster.
  [[nodiscard]] Command command(const std::string& verb) const;
  // Starts the nodes that are not running.
  void start() const;
  [[nodiscard]] nlohmann::json status() const;
  // The processes of the "hosts" or the "donors" that answer. None for a cluster known only by its socket.
  [[nodiscard]] std::vector<pid_t> pids(const std::string& role) const;
  // `farfence run`, for the command to follow. A reservation is also the limit unless another is given, or a
  // service alone on its host would get the whole cache.
  [[nodiscard]] Command run(const std::string& name, uint64_t reserve_bytes, uint64_t limit_bytes = 0) const;

 private:
  void remove() const noexcept;

  ClusterOptions options_;
  bool own_;
};

}  // namespace farfence::bench
