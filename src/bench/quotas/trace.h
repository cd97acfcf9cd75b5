#pragma once

#include <iosfwd>

#include "bench/quotas/testbed.h"

namespace farfence::bench {

// Slowdowns are worked out from counts at this price, so that runs on a busy machine can be compared.
inline constexpr double kSecondsPerMiss = 50e-6;

// Stall time for each unit of thinking time.
constexpr double stall_of(const Program& program, double miss_ratio) {
  return miss_ratio * kSecondsPerMiss * program.rate / program.threads;
}

// Every program's progress, read once an epoch.
class Trace {
 public:
  Trace(Testbed& testbed, Duration duration, Duration epoch);

  [[nodiscard]] size_t programs() const { return readings_.front().size(); }
  [[nodiscard]] double miss_ratio(size_t program) const;
  // Between two counts of the program's touches since its start.
  [[nodiscard]] double miss_ratio(size_t program, uint64_t from_touch, uint64_t to_touch) const;
  // Of a program that has a goal.
  [[nodiscard]] double slowdown(size_t index, const Program& program) const;
  [[nodiscard]] const Progress& first(size_t program) const { return readings_.front().at(program); }
  [[nodiscard]] const Progress& last(size_t program) const { return readings_.back().at(program); }
  // The mean, over epochs, of the frames that changed hands.
  [[nodiscard]] double frames_moved() const;
  // The most times that any one quota turned round by more than `dead_band` frames.
  [[nodiscard]] unsigned most_reversals(uint64_t dead_band) const;
  [[nodiscard]] Trace between(Duration from, Duration to) const;
  // A line for each epoch: seconds, then each quota in MiB.
  void write_quotas(std::ostream& out, const std::vector<Program>& programs) const;

 private:
  Duration epoch_;
  std::vector<std::vector<Progress>> readings_;
};

}  // namespace farfence::bench
