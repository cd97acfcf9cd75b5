#include "host/cache/policy/run_lengths.h"

#include <algorithm>
#include <span>

namespace farfence::host {
namespace {

constexpr size_t kFewestSamples = 8;
constexpr double kMostWaste = 0.13;  // One sample in eight may be no run at all.

// Measuring costs about eight misses. These bound that, and what is wasted before a wrong plan is dropped.
constexpr uint32_t kMostRunsUnmeasured = 64;
constexpr uint32_t kFewestRunsUnmeasured = 12;
constexpr uint32_t kMostPagesUnmeasured = 8192;

}  // namespace

void RunLengths::add(Sample sample, uint32_t misses) {
  if (misses == 0) return;
  if (const uint32_t planned = plan(misses).pages; planned != 0) adjust_measuring(planned, sample.pages);
  for (uint32_t miss = 1; miss <= misses; ++miss) {
    Level& level = levels_[miss - 1];
    level.samples[level.added++ % kSamples] = sample;
    // A service's usual miss gets no further than this.
    if (level.plan.pages != 0 || sample.pages > miss) level.plan = make_plan(level, miss);
  }
}

void RunLengths::adjust_measuring(uint32_t planned, uint32_t measured) {
  const bool surprising = measured > 2 * planned || planned > 2 * measured;
  const uint32_t most =
      std::clamp(kMostPagesUnmeasured / planned, kFewestRunsUnmeasured, kMostRunsUnmeasured);
  between_measurements_ = surprising
                              ? std::min(between_measurements_, std::max(between_measurements_ * 2 / 3, 4U))
                              : std::min(between_measurements_ + 1, most);
}

bool RunLengths::take_turn_to_measure() {
  if (unmeasured_++ < between_measurements_) return false;
  unmeasured_ = 0;
  return true;
}

// The longest length that most runs come close to. A few long ones do not draw it above the median.
RunLengths::Plan RunLengths::make_plan(const Level& level, uint32_t misses) {
  Plan plan;
  if (level.added < kFewestSamples) return plan;
  auto samples = level.samples;
  const auto sorted = std::span(samples).first(std::min(level.added, kSamples));
  std::ranges::sort(sorted, {}, &Sample::pages);
  double shorter = 0;
  for (size_t index = 0; index <= sorted.size() / 2; ++index) {
    const double guessed = sorted[index].pages - misses;
    if (guessed == 0) continue;
    const double waste =
        (static_cast<double>(index) - shorter / guessed) / static_cast<double>(sorted.size());
    shorter += guessed;
    if (waste <= kMostWaste) plan = {.pages = sorted[index].pages, .waste = waste};
  }
  plan.rewritten = 4 * std::ranges::count_if(sorted, &Sample::rewritten) >= 3 * std::ssize(sorted);
  return plan;
}

}  // namespace farfence::host
