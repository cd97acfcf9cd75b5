#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace farfence::host {

// What the last few measured runs say of the next: how far to read at once, and how often to check.
class RunLengths {
 public:
  // A run can be fetched whole at any of its first few misses. Each of them makes a wrong guess less likely.
  static constexpr uint32_t kEarlyMisses = 3;

  struct Sample {
    uint32_t pages = 0;
    bool rewritten = false;
  };
  struct Plan {
    uint32_t pages = 0;  // From the run's first. Zero if no guess is good enough.
    bool rewritten = false;
    double waste = 0;  // The share of the pages guessed that the measured runs did not reach.
  };

  // For a run that has missed its first `misses` pages.
  [[nodiscard]] const Plan& plan(uint32_t misses) const { return levels_[misses - 1].plan; }
  // Counts for the plans of the first `misses`.
  void add(Sample sample, uint32_t misses);

  // Whether the next run that has a plan is to be measured instead.
  bool take_turn_to_measure();
  void measure_next() { unmeasured_ = between_measurements_; }
  [[nodiscard]] uint32_t between_measurements() const { return between_measurements_; }

 private:
  static constexpr size_t kSamples = 16;

  struct Level {
    std::array<Sample, kSamples> samples{};
    size_t added = 0;
    Plan plan;
  };

  void adjust_measuring(uint32_t planned, uint32_t measured);
  static Plan make_plan(const Level& level, uint32_t misses);

  std::array<Level, kEarlyMisses> levels_;
  uint32_t unmeasured_ = 0;
  uint32_t between_measurements_ = 0;
};

}  // namespace farfence::host
