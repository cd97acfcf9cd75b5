#include "bench/quotas/program.h"

#include <bit>
#include <cmath>

#include "base/dice.h"
#include "bench/workloads/graph.h"

namespace farfence::bench {
namespace {

constexpr double kHotShare = 0.97;
constexpr uint64_t kTouchesPerHotPage = 36;

bool is_odd(double period, Duration time) {
  return period > 0 && static_cast<uint64_t>(to_seconds(time) / period) % 2 == 1;
}

class Toucher {
 public:
  Toucher(const Program& program, uint32_t thread)
      : program_(program), dice_(program.seed, thread), popularity_(program.pages) {}

  Page operator()(Duration time) {
    const uint32_t pages = program_.pages;
    const uint64_t step = steps_++;
    switch (program_.shape) {
      case Shape::graph:
        return popularity_.draw(dice_) / kPageVertices;
      case Shape::zipf:
        return zipf(pages);
      case Shape::hot_set:
        return from_hot_set(0, has_swung(time) ? program_.other_hot : program_.hot);
      case Shape::moving:
        return has_swung(time) ? from_hot_set(program_.hot, program_.other_hot)
                               : from_hot_set(0, program_.hot);
      case Shape::drifting:
        return from_hot_set(step / kTouchesPerHotPage, program_.hot);
      case Shape::jumping:
        return from_hot_set(step / kTouchesPerHotPage / program_.hot * program_.hot, program_.hot);
      case Shape::loop:
        return scatter(step % pages, pages);
      case Shape::scan:
        return step % pages;
      case Shape::zipf_and_scan:
        return step % 4 == 0 ? program_.hot + step / 4 % (pages - program_.hot) : zipf(program_.hot);
      case Shape::columns:
        return step % program_.columns * rows() + step / program_.columns % rows();
      case Shape::uniform:
      case Shape::idle:
        break;
    }
    return dice_.below(pages);
  }

 private:
  [[nodiscard]] uint32_t rows() const { return program_.pages / program_.columns; }

  [[nodiscard]] bool has_swung(Duration time) const { return is_odd(program_.period, time); }

  Page zipf(uint32_t pages) {
    const double power = 1 - program_.exponent;
    if (zipf_span_ == 0) zipf_span_ = std::pow(pages + 1.0, power) - 1;
    const auto rank = static_cast<uint32_t>(std::pow(1 + dice_.fraction() * zipf_span_, 1 / power));
    return scatter(std::clamp(rank, 1U, pages) - 1, pages);
  }

  Page from_hot_set(uint64_t first, uint32_t hot) {
    const uint64_t rank = first + dice_.below(dice_.chance(kHotShare) ? hot : program_.pages);
    return scatter(rank % program_.pages, program_.pages);
  }

  // A permutation that needs no table: a bijection on the next power of two, repeated until it is in range.
  [[nodiscard]] Page scatter(uint64_t page, uint32_t pages) const {
    const auto bits = static_cast<unsigned>(std::bit_width(pages));
    do {
      for (int round = 0; round < 3; ++round) {
        page = (page * 0x9e3779b97f4a7c15 + program_.seed) & ((uint64_t{1} << bits) - 1);
        page ^= page >> (bits / 2 + 1);
      }
    } while (page >= pages);
    return page;
  }

  Program program_;
  Dice dice_;
  Popularity popularity_;
  uint64_t steps_ = 0;
  double zipf_span_ = 0;
};

}  // namespace

Duration rest_after(const Program& program, Duration busy, Duration time) {
  return is_odd(program.load_period, time) ? std::chrono::round<Duration>(busy * (1 / program.low_load - 1))
                                           : Duration();
}

Pattern make_pattern(const Program& program, uint32_t thread) { return Toucher(program, thread); }

}  // namespace farfence::bench
