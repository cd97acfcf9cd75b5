#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/harness/cpus.h"
#include "bench/harness/process.h"
#include "bench/workloads/options.h"

namespace farfence::bench {

// From now on, clusters and the programs in them use this build's or installation's farfence, and not the one
// beside the benchmark.
void use_build(const std::filesystem::path& folder);

struct ClusterOptions {
  // A running cluster, named by one of these. Without them the benchmark starts its own, from the rest.
  std::string dir;
  std::string socket;
  unsigned host = 0;

  unsigned hosts = 1;
  unsigned donors = 3;
  uint64_t donor_bytes = 0;  // Zero: for 1 GiB of far memory, unless fit_donors is told otherwise.
  uint64_t cache_bytes = 128 * kMiB;
  Duration latency = 3us;
  uint64_t link_bits_per_second = 25'000'000'000;
  bool two_classes = false;
  bool fence = true;
  bool damping = true;
  bool keeps_cores_awake = false;
  bool donors_poll = true;
  bool unbacked = false;  // Donors take memory only as it is written.
  unsigned mtu = 0;       // Of real frames. Zero: plain loopback.

  Command run_options;  // For every `farfence run`.

  // Unless their size is set, gives the donors just enough to admit this much far memory, which also lets
  // them repair the loss of one.
  void fit_donors(uint64_t far_bytes);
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
  // Empty for a cluster known only by its socket.
  [[nodiscard]] std::filesystem::path dir() const { return options_.dir; }
  // Starts the nodes that are not running.
  void start() const;
  [[nodiscard]] nlohmann::json status() const;
  // The processes of the "hosts" or the "donors" that answer. None for a cluster known only by its socket.
  [[nodiscard]] std::vector<pid_t> pids(const std::string& role) const;
  [[nodiscard]] std::vector<pid_t> daemons() const;
  // `farfence run`, for the command to follow. A reservation is also the limit unless another is given, or a
  // service alone on its host would get the whole cache.
  [[nodiscard]] Command run(const std::string& name, uint64_t reserve_bytes, uint64_t limit_bytes = 0,
                            unsigned further_host = 0) const;
  // Makes this both the reservation and the limit of a run.
  void give(const std::string& run, uint64_t bytes) const;

 private:
  void remove() const noexcept;

  ClusterOptions options_;
  bool own_;
};

// A cluster of its own, whose donors have a machine to themselves. While it lasts, the calling thread and
// what that starts keep to the hosts' CPUs.
class DividedCluster : private Machines, private Confinement, public Cluster {
 public:
  explicit DividedCluster(const ClusterOptions& options);

  // Again, for donors that have been restarted. Gives their processes.
  std::vector<pid_t> confine_donors() const;
};

}  // namespace farfence::bench
