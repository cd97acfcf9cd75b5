// What going on has gained from the spots that passes come by. A query's last stretch, in which it only
// writes its answer, is long and finds nothing.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

namespace farfence::client::look {

// All zeros is a valid one, which knows nothing. Times are in ticks.
class Prospects {
 public:
  // A spot is an instruction, and whatever else tells its uses apart. Returns whether going on has paid.
  bool come_by(uint64_t spot, uint64_t now, size_t finds) {
    constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
    const auto number = static_cast<uint16_t>(((spot * kGoldenRatio) >> 48) % spots_.size());
    if (visit_count_ < visits_.size()) visits_[visit_count_++] = {now, static_cast<uint16_t>(finds), number};
    return spots_[number].passes < kFewestPasses || spots_[number].gain >= 0 || is_trial();
  }

  // The pass has ended. A spot at which it stopped has taught nothing.
  void learn(uint64_t ended, size_t finds, uint64_t ticks_for_miss) {
    for (const Visit& visit : std::span(visits_).first(visit_count_)) {
      if (visit.at >= ended) break;
      const auto saved = static_cast<int64_t>(((finds - visit.finds) * ticks_for_miss) - (ended - visit.at));
      const auto most = static_cast<int64_t>(4 * ticks_for_miss);
      Spot& spot = spots_[visit.spot];
      spot.passes = std::min(spot.passes + 1, kMostPasses);
      spot.gain += static_cast<int32_t>((std::clamp(saved, -most, most) - spot.gain) / spot.passes);
    }
    visit_count_ = 0;
    ++passes_;
  }

 private:
  static constexpr int32_t kFewestPasses = 8;
  static constexpr int32_t kMostPasses = 64;
  static constexpr uint32_t kPassesForTrial = 17;

  struct Spot {
    int32_t gain;  // The mean of its latest passes.
    int32_t passes;
  };

  struct Visit {
    uint64_t at;
    uint16_t finds;
    uint16_t spot;
  };

  [[nodiscard]] bool is_trial() const { return passes_ % kPassesForTrial == 0; }

  uint32_t passes_;
  size_t visit_count_;
  std::array<Visit, 256> visits_;
  std::array<Spot, 4096> spots_;
};

}  // namespace farfence::client::look
