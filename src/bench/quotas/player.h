// A Program as a real process.
#pragma once

#include <atomic>

#include "bench/quotas/program.h"

namespace farfence::bench {

// Shared between a player and the benchmark.
struct Scoreboard {
  std::atomic<bool> filled;
  std::atomic<uint64_t> touches;
  std::atomic<uint64_t> fetched;
  std::atomic<uint64_t> quota_frames;
  std::atomic<Duration::rep> waited;
};

inline constexpr int kScoreboardFd = 3;

// Checks every page that it touches. Runs until it is killed, and exits with an error at a wrong value.
[[noreturn]] void play(const std::string& program_as_json);

}  // namespace farfence::bench
