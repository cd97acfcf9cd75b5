#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace farfence::host {

// A function of a number of frames: straight between its points, and level beyond them.
class Curve {
 public:
  struct Point {
    double frames;
    double value;
  };

  // The sizes at which curves are compared: eight to each doubling, up to the whole cache.
  static std::vector<double> grid(uint64_t cache_frames);

  template <typename Function>
  static Curve tabulate(std::span<const double> sizes, Function&& function) {
    Curve curve;
    for (const double frames : sizes) curve.add(frames, function(frames));
    return curve;
  }

  // Ignores a point that is not to the right of the others.
  void add(double frames, double value);

  [[nodiscard]] std::span<const Point> points() const { return points_; }
  // Zero for a curve with no points.
  [[nodiscard]] double at(double frames) const;
  [[nodiscard]] Curve times(double factor) const;
  // This curve, but nowhere above the straight line from its value at `from` to zero at `end`.
  [[nodiscard]] Curve falling(double from, double end) const;
  // The greatest convex curve below this one that never rises.
  [[nodiscard]] Curve hull() const;

 private:
  std::vector<Point> points_;
};

}  // namespace farfence::host
