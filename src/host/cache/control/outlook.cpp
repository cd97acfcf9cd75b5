#include "host/cache/control/outlook.h"

#include <nlohmann/json.hpp>
#include <set>

#include "base/geometry.h"

namespace farfence::host {
namespace {

constexpr double kMissesToMeasure = 64;

std::vector<double> sizes_shown(uint64_t own, std::span<const double> sizes) {
  std::set<double> shown{static_cast<double>(own)};
  for (size_t i = (sizes.size() - 1) % 2; i < sizes.size(); i += 2) shown.insert(std::floor(sizes[i]));
  return {shown.begin(), shown.end()};
}

uint64_t bytes_in(double frames) { return static_cast<uint64_t>(frames) * kPageBytes; }

}  // namespace

void Outlook::add(const Epoch& epoch, const Curve& misses, std::span<const double> sizes) {
  last_ = epoch;
  if (epoch.counted >= kMissesToMeasure) last_.seconds_per_miss += epoch.beside_misses / epoch.counted;
  const double at_any_size =
      epoch.at_any_size + (epoch.counted >= kMissesToMeasure ? 0 : epoch.beside_misses);
  running_ = std::lerp(running_, epoch.running, 0.25);
  recent_.add(epoch.length, epoch.counted, epoch.gauged);
  peak_frames_ = std::max(peak_frames_, epoch.frames);
  const double seconds = to_seconds(epoch.length);
  seconds_ += seconds;
  running_seconds_ += seconds * epoch.running;
  counted_ += epoch.counted;
  at_any_size_ = std::lerp(at_any_size_, at_any_size / seconds, 0.25);
  at_any_size_seconds_ += at_any_size;

  const Curve added = anchored(misses, epoch.frames, sizes).times(seconds);
  misses_ = Curve::tabulate(sizes, [&](double frames) { return misses_.at(frames) + added.at(frames); });
  stall_seconds_ = Curve::tabulate(sizes, [&](double frames) {
    return stall_seconds_.at(frames) + added.at(frames) * last_.seconds_per_miss;
  });
}

nlohmann::json Outlook::lately(const Curve& misses, uint64_t quota, std::span<const double> sizes) const {
  auto curve = nlohmann::json::array();
  const Curve counted = anchored(misses, quota, sizes_shown(quota, sizes));
  for (const auto [frames, rate] : counted.points()) {
    curve.push_back({{"bytes", bytes_in(frames)},
                     {"misses_per_second", rate},
                     {"estimated_misses_per_second", misses.at(frames)},
                     {"slowdown", least_lately() + rate * last_.seconds_per_miss / running_}});
  }
  return curve;
}

nlohmann::json Outlook::overall(std::span<const double> sizes) const {
  auto curve = nlohmann::json::array();
  for (const double size : sizes_shown(peak_frames_, sizes)) {
    curve.push_back({{"bytes", bytes_in(size)},
                     {"misses_per_second", misses_.at(size) / seconds_},
                     {"slowdown", least_overall() + stall_seconds_.at(size) / running_seconds_}});
  }
  return curve;
}

Curve Outlook::anchored(const Curve& misses, uint64_t own, std::span<const double> sizes) const {
  const auto size = static_cast<double>(own);
  const auto moved = [&](double frames) { return recent_.anchor(misses.at(frames), misses.at(size)); };
  const Curve bounded = Curve::tabulate(sizes, moved).falling(size, last_.whole);
  return Curve::tabulate(sizes, [&](double frames) { return bounded.at(frames); });
}

bool Outlook::is_measured() const { return counted_ >= kMissesToMeasure; }

}  // namespace farfence::host
