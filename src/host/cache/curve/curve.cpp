#include "host/cache/curve/curve.h"

#include <algorithm>
#include <cmath>

namespace farfence::host {

std::vector<double> Curve::grid(uint64_t cache_frames) {
  constexpr double kSmallest = 64;
  const auto whole = static_cast<double>(cache_frames);
  std::vector<double> sizes;
  for (auto step = static_cast<int>(8 * std::log2(whole / kSmallest)); step >= 0; --step) {
    sizes.push_back(whole * std::exp2(-step / 8.0));
  }
  return sizes;
}

void Curve::add(double frames, double value) {
  if (points_.empty() || frames > points_.back().frames) points_.push_back({frames, value});
}

double Curve::at(double frames) const {
  if (points_.empty()) return 0;
  const auto right = std::ranges::lower_bound(points_, frames, {}, &Point::frames);
  if (right == points_.begin()) return right->value;
  const Point& left = *std::prev(right);
  if (right == points_.end()) return left.value;
  return std::lerp(left.value, right->value, (frames - left.frames) / (right->frames - left.frames));
}

Curve Curve::times(double factor) const {
  Curve product = *this;
  for (Point& point : product.points_) point.value *= factor;
  return product;
}

Curve Curve::falling(double from, double end) const {
  end = std::max(end, from + 1);
  Curve lower;
  for (const auto [frames, value] : points_) {
    if (frames < from) lower.add(frames, value);
  }
  lower.add(from, at(from));
  for (const auto [frames, value] : points_) {
    if (frames < end) lower.add(frames, std::min(value, at(from) * (end - frames) / (end - from)));
  }
  lower.add(end, 0);
  return lower;
}

Curve Curve::hull() const {
  const auto slope = [](Point from, Point to) { return (to.value - from.value) / (to.frames - from.frames); };
  Curve hull;
  std::vector<Point>& kept = hull.points_;
  for (const Point& point : points_) {
    if (!kept.empty() && point.value >= kept.back().value) continue;
    while (kept.size() >= 2 && slope(kept.end()[-2], kept.back()) >= slope(kept.back(), point))
      kept.pop_back();
    kept.push_back(point);
  }
  return hull;
}

}  // namespace farfence::host
