#include "host/cache/control/outlook.h"

#include <nlohmann/json.hpp>
#include <set>

#include "base/geometry.h"

namespace farfence::host {
namespace {

constexpr double kMissesToMeasure = 64;
constexpr double kNewWeight = 0.25;  // Of an epoch, in a smoothed figure.

// User time is sampled, and takes in some of each wait. So a run that seems to have little more than one
// thread has just one, which runs only while it does not wait.
double running_in(double sampled, double waiting) {
  constexpr double kAboutOne = 1.25;
  constexpr double kLeast = 0.02;
  return sampled + waiting < kAboutOne ? std::max(1 - waiting, kLeast) : sampled;
}

std::vector<double> sizes_shown(uint64_t own, std::span<const double> sizes) {
  std::set<double> shown{static_cast<double>(own)};
  for (size_t i = (sizes.size() - 1) % 2; i < sizes.size(); i += 2) shown.insert(std::floor(sizes[i]));
  return {shown.begin(), shown.end()};
}

uint64_t bytes_in(double frames) { return static_cast<uint64_t>(frames) * kPageBytes; }

}  // namespace

void Outlook::add(const Epoch& epoch, const Curve& misses, std::span<const double> sizes) {
  const double seconds = to_seconds(epoch.length);
  const bool is_paging = epoch.counted >= kMissesToMeasure;
  const double for_misses = epoch.fetching + (is_paging ? epoch.beside_misses : 0);
  const double at_any_size = epoch.at_any_size + (is_paging ? 0 : epoch.beside_misses);
  const double running = running_in(epoch.running, (for_misses + at_any_size) / seconds);

  whole_ = epoch.whole;
  running_ = std::lerp(running_, running, kNewWeight);
  at_any_size_ = std::lerp(at_any_size_, at_any_size / seconds, kNewWeight);
  for_misses_ = std::lerp(for_misses_, for_misses + epoch.seconds_per_miss, kNewWeight);
  missed_ = std::lerp(missed_, epoch.counted + 1, kNewWeight);  // One more, for a run that has none.
  recent_.add(epoch.length, epoch.counted, epoch.gauged);

  peak_frames_ = std::max(peak_frames_, epoch.frames);
  seconds_ += seconds;
  running_seconds_ += seconds * running;
  counted_ += epoch.counted;
  at_any_size_seconds_ += at_any_size;
  for_misses_seconds_ += for_misses;

  const Curve added = anchored(misses, epoch.frames, sizes).times(seconds);
  misses_ = Curve::tabulate(sizes, [&](double frames) { return misses_.at(frames) + added.at(frames); });
  stall_seconds_ = Curve::tabulate(sizes, [&](double frames) {
    return stall_seconds_.at(frames) + added.at(frames) * seconds_per_miss();
  });
}

nlohmann::json Outlook::lately(const Curve& misses, uint64_t quota, std::span<const double> sizes) const {
  auto curve = nlohmann::json::array();
  const Curve counted = anchored(misses, quota, sizes_shown(quota, sizes));
  for (const auto [frames, rate] : counted.points()) {
    curve.push_back({{"bytes", bytes_in(frames)},
                     {"misses_per_second", rate},
                     {"estimated_misses_per_second", misses.at(frames)},
                     {"slowdown", least_lately() + rate * seconds_per_miss() / running_}});
  }
  return curve;
}

nlohmann::json Outlook::overall(std::span<const double> sizes) const {
  auto curve = nlohmann::json::array();
  // The curve is moved to meet the counted waits at the peak. Larger sizes keep their proportions.
  const double at_peak = stall_seconds_.at(static_cast<double>(peak_frames_));
  for (const double size : sizes_shown(peak_frames_, sizes)) {
    const double estimate = stall_seconds_.at(size);
    const double stall = size <= static_cast<double>(peak_frames_) ? estimate - at_peak + for_misses_seconds_
                         : at_peak > 0                             ? estimate / at_peak * for_misses_seconds_
                                                                   : 0;
    curve.push_back({{"bytes", bytes_in(size)},
                     {"misses_per_second", misses_.at(size) / seconds_},
                     {"slowdown", least_overall() + stall / running_seconds_}});
  }
  return curve;
}

Curve Outlook::anchored(const Curve& misses, uint64_t own, std::span<const double> sizes) const {
  const auto size = static_cast<double>(own);
  const auto moved = [&](double frames) { return recent_.anchor(misses.at(frames), misses.at(size)); };
  const Curve bounded = Curve::tabulate(sizes, moved).falling(size, whole_);
  return Curve::tabulate(sizes, [&](double frames) { return bounded.at(frames); });
}

bool Outlook::is_measured() const { return counted_ >= kMissesToMeasure; }

}  // namespace farfence::host
