#pragma once

#include <absl/container/btree_map.h>

#include <array>

#include "base/dice.h"
#include "base/geometry.h"

namespace farfence::host {

// How long evicted pages stay away: a constant chance of return within each band of ages.
class Survival {
 public:
  static constexpr size_t kBands = 28;
  using Bands = std::array<double, kBands>;

  // The first band ends at age 1, and each other at twice its start.
  static constexpr double band_start(size_t band) { return static_cast<double>((uint64_t{1} << band) >> 1); }

  explicit Survival(const Bands& hazards);

  struct State {
    double away = 1;       // The fraction that has not come back yet.
    double time_away = 0;  // The integral of `away`.
  };
  [[nodiscard]] State at(double age) const;

 private:
  [[nodiscard]] State within(size_t band, double age) const;

  Bands hazards_;
  std::array<State, kBands> at_band_start_;
};

// Estimates a Survival from a sample of evicted pages, on any clock that only rises.
//
// Each band's hazard is its returns divided by the time that watched pages spent in it. So pages that are
// still away count for what they have shown so far, and a watch may be dropped at any age without bias.
class ReturnTimes {
 public:
  // A watch lasts at least `patience`. After that, half are dropped each time that their age doubles.
  void watch(Page page, double clock, double patience, Dice& dice);
  // False if it was no longer watched.
  bool end(Page page, double clock, bool returned);
  // Counts the time that has passed, after multiplying the weight of all earlier evidence by `fade`.
  void advance(double clock, double fade);

  // At ages never reached, pages return at `presumed` times the inverse of their age.
  [[nodiscard]] Survival survival(double presumed) const;
  [[nodiscard]] size_t watched() const { return watches_.size(); }

 private:
  struct Watch {
    double start;
    double last_age;  // At which it is dropped.
    double counted_age = 0;
    size_t band = 0;
  };

  void count_time(Watch& watch, double clock);

  absl::btree_map<Page, Watch> watches_;
  Survival::Bands returns_{};
  Survival::Bands exposure_{};
  double clock_ = 0;
};

}  // namespace farfence::host
