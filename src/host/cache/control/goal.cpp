#include "host/cache/control/goal.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace farfence::host {
namespace {

// Shares of the waiting that the goal allows. Between them, the size stays.
constexpr double kShrinksBelow = 0.7;
constexpr double kGrowsAbove = 0.85;
constexpr double kLeastLeftForMisses = 0.25;  // If other waits take the rest.

constexpr double kFramesPerMiss = 16;  // That it moves by, for each miss that it is short of that, or over.
constexpr double kSteadyChange = 1.0 / 256;  // Of its size, in one step.
constexpr double kMostGrowth = 1.0 / 64;
constexpr double kMostToWarm = 1.0 / 8;
constexpr double kFewestFrames = 16;

// It goes by the last second, or by as long as it takes to earn this many misses.
constexpr Duration kMemory = 1s;
constexpr double kMissesToJudgeBy = 32;
constexpr double kMissesToRecoverBy = 8;  // A step that has earned fewer shows nothing.

constexpr double kLeadPerNewPage = 4;
constexpr double kLeadKept = 0.9;

// So a service whose load comes in bursts settles at one bad window in about this many.
constexpr double kWindowsToDoubleBoldness = 40;
constexpr double kLeastBoldness = 1.0 / 1024;

constexpr double kMostWaitPerRunning = 50;

}  // namespace

void Goal::Times::add(const Times& other, double weight_of_own) {
  for (const auto part : {&Times::running, &Times::missing, &Times::at_any_size, &Times::misses})
    this->*part = this->*part * weight_of_own + other.*part;
}

double Goal::Times::slowdown() const {
  const double waiting = missing + at_any_size;
  return waiting > 0 ? 1 + waiting / std::max(running, waiting / kMostWaitPerRunning) : 1;
}

double Goal::allowed(const Times& times) const {
  const double by_others = Times{.running = times.running, .at_any_size = times.at_any_size}.slowdown();
  return std::max(slowdown_ - by_others, kLeastLeftForMisses * (slowdown_ - 1));
}

std::optional<uint64_t> Goal::frames() const {
  if (!last_window_) return std::nullopt;
  return static_cast<uint64_t>(size_ + lead_);
}

void Goal::follow(const Step& step) {
  const double seconds_per_miss = (lately_.missing + kMissesToJudgeBy * step.usual_seconds_per_miss) /
                                  (lately_.misses + kMissesToJudgeBy);
  const double earned = ((slowdown_ - 1) * step.times.running + step.times.missing) / seconds_per_miss;
  const double age = std::min(to_seconds(step.length) / to_seconds(kMemory), earned / kMissesToJudgeBy);
  lately_.add(step.times, std::exp(-age));
  const bool has_recovered = !is_missed_in(step.times) && earned >= kMissesToRecoverBy;
  missed_for_ = is_missed_in(lately_) && !has_recovered ? missed_for_ + step.length : Duration();

  const auto frames = static_cast<double>(step.frames);
  const double filled = static_cast<double>(step.written) - static_cast<double>(written_);
  written_ = step.written;
  lead_ = std::max(kLeadPerNewPage * filled, kLeadKept * lead_);
  // Memory that it has freed may have had no frames.
  size_ = std::max(size_ + filled, std::min(size_, static_cast<double>(step.held)));

  // The size neither runs ahead of the frames that come, nor of those that leave.
  const double reach = std::max((keeps_missing() ? kMostToWarm : kMostGrowth) * frames, kFewestFrames);
  size_ = std::max(size_ + change_for(step, seconds_per_miss), std::min(size_, frames - reach - lead_));
  size_ = last_window_ ? std::min(size_, frames + reach) : frames;
  size_ = std::max(size_, static_cast<double>(step.least));
  judge_window(step);
}

double Goal::change_for(const Step& step, double seconds_per_miss) const {
  const double missing = Times{.running = lately_.running, .missing = lately_.missing}.slowdown() - 1;
  const double most = allowed(lately_);
  const double spare = std::clamp(missing, boldness_ * kShrinksBelow * most, kGrowsAbove * most) - missing;
  const double busy = step.times.running + step.times.missing;
  // A quiet service has too few misses to grow by.
  const double least = keeps_missing() ? kSteadyChange * size_ * std::min(-spare / most, 1.0)
                                       : -std::max(kSteadyChange * size_, kFewestFrames);
  return std::max(-kFramesPerMiss * spare * busy / seconds_per_miss, least);
}

void Goal::judge_window(const Step& step) {
  window_.add(step.times);
  window_length_ += step.length;
  if (window_length_ < kWindow) return;
  if (!is_missed_in(window_)) {
    boldness_ = std::min(1.0, boldness_ * std::exp2(1 / kWindowsToDoubleBoldness));
  } else if (last_window_ && !is_missed_in(*last_window_)) {
    boldness_ = std::max(kLeastBoldness, boldness_ / 2);
  }
  last_window_ = std::exchange(window_, {});
  window_length_ = {};
}

}  // namespace farfence::host
