#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/geometry.h"
#include "base/time.h"

namespace farfence::bench {

inline constexpr uint64_t kMiB = uint64_t{1} << 20;
inline constexpr uint64_t kGiB = uint64_t{1} << 30;
// What a workload commits beyond its data: its heap, and the rest of its last extents.
inline constexpr uint64_t kProgramBytes = 32 * kMiB;

enum class Kind : uint8_t { graph, scan, random, forker, join };
inline constexpr std::array<std::string_view, 5> kKindNames = {"graph", "scan", "random", "forker", "join"};

enum class Order : uint8_t { forward, backward, columns, strided };
inline constexpr std::array<std::string_view, 4> kOrderNames = {"forward", "backward", "columns", "strided"};

// The options of `farfence bench workload`.
struct WorkloadOptions {
  Kind kind{};
  uint64_t bytes = 0;
  uint64_t sparse_bytes = 0;  // Committed besides, with one word written in each `spacing` bytes.
  uint64_t spacing = 64 * kMiB;
  uint64_t seed = 0;
  uint32_t threads = 1;
  uint32_t ahead = 0;   // Queries of a random reader that are prefetched.
  uint32_t starts = 1;  // Vertices that a graph query starts from.
  uint32_t batch = 64;  // Pages in a random reader's query.
  Order order = Order::forward;
  double writes = 0;   // The share of accesses that change what they read.
  double rate = 0;     // Queries a second, over all threads. Zero: each as soon as the last is done.
  double warm_up = 0;  // Accesses for each page, at full speed, before anything is measured.
  double zipf = 0;     // How unevenly a random reader picks its pages.
  bool hints = false;
  bool copies = false;            // With hints, the graph reads by farfence_read.
  bool shared = false;            // A random reader's threads all pick from every page, and write none.
  bool sleep = false;             // Sleep between queries, where the default is to spin.
  bool reread = false;            // Check all of the memory once more at the end.
  bool timeline = false;          // Print the figures of each second as it ends.
  std::string engine = "duckdb";  // The program that joins.

  static WorkloadOptions defaults(Kind kind);
  [[nodiscard]] uint32_t pages_for_each_thread() const { return bytes / kPageBytes / threads; }
  // With a forker's child, or an engine's hash tables and its allocator's slack.
  [[nodiscard]] uint64_t most_bytes() const;
  // The words after `farfence bench workload` that give these options.
  [[nodiscard]] std::vector<std::string> arguments() const;
};

}  // namespace farfence::bench
