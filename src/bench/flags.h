// The kinds and groups of option that the benchmarks share. Each stores into the value that it is given.
#pragma once

#include <CLI/CLI.hpp>

#include "base/geometry.h"
#include "bench/harness/cluster.h"
#include "bench/workloads/options.h"

namespace farfence::bench {

CLI::Option* add_size(CLI::App& app, const std::string& name, uint64_t& bytes, const std::string& help,
                      uint64_t least = kMiB, uint64_t most = kArenaBytes);
CLI::Option* add_time(CLI::App& app, const std::string& name, Duration& time, const std::string& help,
                      Duration least);
void add_build_option(CLI::App& app);
void add_zipf(CLI::App& app, double& exponent);
void add_engine(CLI::App& app, std::string& engine);

void add_link_options(CLI::App& app, ClusterOptions& cluster);
void add_cluster_options(CLI::App& app, ClusterOptions& cluster);
void add_workload_options(CLI::App& app, WorkloadOptions& workload);

}  // namespace farfence::bench
