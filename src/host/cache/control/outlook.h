// For `explain`: how much a run would be slowed at each size, both lately and over its whole life.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "host/cache/control/recent_misses.h"
#include "host/cache/curve/curve.h"

namespace farfence::host {

class Outlook {
 public:
  struct Epoch {
    Duration length{};
    uint64_t frames = 0;
    double whole = 0;    // The frames that would hold all its pages.
    double counted = 0;  // Misses.
    double gauged = 0;   // Those of them that the curve is about.
    // Seconds of waiting: see FrameUsage.
    double fetching = 0;
    double beside_misses = 0;
    double at_any_size = 0;
    double seconds_per_miss = 0;
    double running = 1;  // Threads that were not waiting for a page.
  };

  // `misses` are a second, by frames.
  void add(const Epoch& epoch, const Curve& misses, std::span<const double> sizes);

  // Each has every other one of the sizes, and its own: the quota, or the peak.
  [[nodiscard]] nlohmann::json lately(const Curve& misses, uint64_t quota,
                                      std::span<const double> sizes) const;
  [[nodiscard]] nlohmann::json overall(std::span<const double> sizes) const;

  // The part of the slowdown that no size removes, lately and over its whole life.
  [[nodiscard]] double least_lately() const { return 1 + (at_any_size_ / running_); }
  [[nodiscard]] double least_overall() const { return 1 + (at_any_size_seconds_ / running_seconds_); }

  [[nodiscard]] uint64_t peak_frames() const { return peak_frames_; }
  // A run that has all the frames it wants is not probed either, so its curve is only presumed.
  [[nodiscard]] bool is_measured() const;

 private:
  [[nodiscard]] double seconds_per_miss() const { return missed_ != 0 ? for_misses_ / missed_ : 0; }
  // Moved to meet the counted misses at `own` frames.
  [[nodiscard]] Curve anchored(const Curve& misses, uint64_t own, std::span<const double> sizes) const;

  RecentMisses recent_;
  double whole_ = 0;
  double running_ = 1;  // Smoothed, as are the next three.
  double at_any_size_ = 0;
  double for_misses_ = 0;
  double missed_ = 0;
  uint64_t peak_frames_ = 0;

  // Totals.
  double seconds_ = 0;
  double running_seconds_ = 0;
  double counted_ = 0;
  double at_any_size_seconds_ = 0;
  double for_misses_seconds_ = 0;
  Curve misses_;
  Curve stall_seconds_;
};

}  // namespace farfence::host
