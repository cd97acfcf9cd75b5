// The programs of the quota benchmarks, described so that a real process or a simulated one can play them.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "base/geometry.h"
#include "base/time.h"

namespace farfence::bench {

enum class Shape : uint8_t {
  graph,     // The pages of the benchmark's graph service.
  zipf,      // With `exponent`.
  hot_set,   // 97% of touches fall evenly on `hot` pages. Every `period` that swaps with `other_hot`.
  drifting,  // A hot set that slides on by one page every 36 touches.
  jumping,   // A hot set that moves away after 36 touches a page.
  uniform,
  loop,           // The same scattered order again and again.
  scan,           // In order, again and again.
  zipf_and_scan,  // Zipf over the first `hot` pages; every fourth touch scans the rest.
  columns,        // A table stored by column, swept row after row.
  idle,
  moving,  // As `hot_set`, but the two sets have no page in common.
};

// It fills its pages in order. Then each thread touches a batch of them, thinks, and starts again.
struct Program {
  std::string name;
  Shape shape{};
  uint32_t pages = 0;
  double rate = 0;  // Touches for each second of thinking, over all threads.
  uint32_t hot = 0;
  uint32_t other_hot = 0;
  double period = 0;  // In seconds.
  double exponent = 0.99;
  uint32_t threads = 1;
  double writes = 0;  // The share of touches. Only for one thread.
  uint32_t columns = 1;
  uint32_t workers = 0;       // Forked once it is filled. They do the touching, and it waits.
  uint32_t buffer_pages = 0;  // Mapped, filled and unmapped for each request.
  // If it has a goal, it thinks by computing. Every `load_period` it swaps full load for `low_load`.
  double slowdown = 0;
  double load_period = 0;
  double low_load = 1;
  uint64_t seed = 0;

  uint64_t reserve_frames = 0;
  uint64_t limit_frames = 0;
  bool latency = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Program, shape, pages, rate, hot, other_hot, period, exponent, threads,
                                   writes, columns, workers, buffer_pages, slowdown, load_period, low_load,
                                   seed)

inline constexpr Duration kRequestInterval = 20ms;

// How long a thread rests after working for `busy`, given the time since the program was filled.
Duration rest_after(const Program& program, Duration busy, Duration time);

// The next page that one thread touches, given the time since the program was filled.
using Pattern = std::function<Page(Duration)>;
Pattern make_pattern(const Program& program, uint32_t thread);

}  // namespace farfence::bench
