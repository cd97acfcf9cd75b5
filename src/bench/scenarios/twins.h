// One server in far memory, and its twin, which holds the same data natively. They are measured in turn.
#pragma once

#include "bench/scenarios/graph_store.h"
#include "bench/stores/clients.h"

namespace farfence::bench {

inline constexpr const char* kFarTwinsRun = "store";
inline constexpr uint64_t kCacheBesideTwins = 32 * kMiB;  // For each scan.

// One twin's turns, together. The last two are for the far one.
struct Turns {
  Answered answered;
  Duration collecting{};
  Paging paging;
  double cores = 0;  // That far memory burnt.

  [[nodiscard]] double p99() const { return to_seconds(answered.queries.quantile(0.99)); }
};

class Twins {
 public:
  struct Twin {
    std::unique_ptr<Server> server;
    std::unique_ptr<Clients> clients;
    Duration loading{};  // These two are for the mix.
    double loading_cores = 0;
  };

  struct Pair {
    Turns native;
    Turns far;
  };

  // Returns when both hold their data.
  Twins(const Setup& setup, const GraphStore& options);

  // Gives the far twin this share of what the native one holds, and warms it up.
  void keep_local(double share);
  // Queries arrive at `rate`, as for Clients::query. Each round is a turn of each twin.
  Pair in_turn(double rate);
  // As many turns of the far one alone. `begin` is called once the first one's queries have started.
  Turns far_alone(double rate, const std::function<void()>& begin = [] {});

  [[nodiscard]] const Twin& native() const { return native_; }
  [[nodiscard]] const Twin& far() const { return far_; }
  [[nodiscard]] const Cluster& cluster() const { return cluster_; }
  [[nodiscard]] uint64_t whole_bytes() const { return whole_bytes_; }
  // While the far twin was loaded.
  [[nodiscard]] const Paging& loading() const { return loading_; }

 private:
  [[nodiscard]] Twin start(const char* where, const Command& prefix, uint64_t share_bytes,
                           const std::vector<pid_t>& daemons) const;
  [[nodiscard]] uint64_t weigh_native() const;
  [[nodiscard]] uint64_t bytes_of(double share) const;
  [[nodiscard]] uint64_t ample_bytes() const;
  [[nodiscard]] ClusterOptions cluster_options() const;
  void await_rest() const;
  void take_turns(
      const Twin& twin, double rate, unsigned count, Turns& sum,
      const std::function<void()>& begin = [] {}) const;

  const Setup& setup_;
  const GraphStore& options_;
  Adjacency graph_;
  Twin native_;
  uint64_t whole_bytes_;
  Cluster cluster_;
  Twin far_;
  Paging loading_;
};

// Starts two scans, of which one rewrites.
void start_scans_beside_twins(Jobs& jobs);

}  // namespace farfence::bench
