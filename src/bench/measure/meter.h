// What a workload has done since its start, in memory that it may share with the benchmark's harness.
// Everything only rises, so the figures for any interval are the difference of two readings.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/histogram.h"

namespace farfence::bench {

inline constexpr uint32_t kMaxThreads = 1024;

struct Timings {
  Histogram reads;
  Histogram writes;
  Histogram misses;   // Those reads and writes that waited for a page from a donor.
  Histogram queries;  // From the scheduled arrival.

  Timings& operator+=(const Timings& other);
  Timings& operator-=(const Timings& earlier);
  [[nodiscard]] Histogram accesses() const;
};

struct Reading {
  Instant time;
  Timings timings;
  uint64_t misses = 0;
  uint64_t wrong_reads = 0;
};

struct Meter {
  struct alignas(64) Thread {
    Timings timings;
    std::atomic<uint64_t> process_misses;  // The pager's count, when this thread last looked.
  };

  std::atomic<uint32_t> thread_count;
  std::atomic<bool> warm;     // Filled, and in its steady state.
  std::atomic<bool> resting;  // The harness's word that no query is to start.
  std::atomic<uint32_t> threads_at_rest;
  std::atomic<uint64_t> wrong_reads;
  std::array<Thread, kMaxThreads> threads;

  [[nodiscard]] Reading read(Instant now) const;
};

}  // namespace farfence::bench
