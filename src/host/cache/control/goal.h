// Finds the least cache that holds a service to a stated slowdown.
//
// It needs no curve. While the service waits for less than its goal allows, frames are taken from it, at a
// pace that is in proportion to the waiting that is left over. While it waits for more, frames are added. So
// the search itself is paid for out of the goal. journal/goals.md has the reasons for the constants.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace farfence::host {

class Goal {
 public:
  static constexpr Duration kStep = 50ms;
  static constexpr Duration kWindow = 10s;  // The goal is to hold for each.

  // Seconds, summed over threads.
  struct Times {
    double running = 0;
    double missing = 0;      // Waits that more cache would spare it.
    double at_any_size = 0;  // Other waits.
    double misses = 0;       // A count.

    void add(const Times& other, double weight_of_own = 1);
    [[nodiscard]] double slowdown() const;
  };
  // What a run has done since the last step, and what it has now.
  struct Step {
    Duration length{};
    Times times;
    double usual_seconds_per_miss = 0;
    uint64_t frames = 0;
    uint64_t held = 0;     // Those of them that have a page.
    uint64_t written = 0;  // Its pages, here or on donors.
    uint64_t least = 0;    // It keeps these frames anyway.
  };

  void aim_at(double slowdown) { slowdown_ = slowdown; }
  void follow(const Step& step);

  // Empty at first, when it may have all that it asks for.
  [[nodiscard]] std::optional<uint64_t> frames() const;
  [[nodiscard]] double slowdown() const { return slowdown_; }
  // Lately.
  [[nodiscard]] bool holds() const { return !is_missed_in(lately_); }
  // For so long that its misses alone fill its new frames too slowly.
  [[nodiscard]] bool keeps_missing() const { return missed_for_ > (last_window_ ? kPatience : Duration()); }
  // The last whole window.
  [[nodiscard]] const std::optional<Times>& window() const { return last_window_; }
  // The share of its running time that it may spend on misses.
  [[nodiscard]] double allowed(const Times& times) const;
  [[nodiscard]] bool is_missed_in(const Times& times) const {
    return times.missing > allowed(times) * times.running;
  }

 private:
  static constexpr Duration kPatience = 1s;

  void judge_window(const Step& step);
  [[nodiscard]] double change_for(const Step& step, double seconds_per_miss) const;

  double slowdown_ = 1;
  double size_ = 0;
  double lead_ = 0;  // For the memory that it is about to fill.
  uint64_t written_ = 0;
  Times lately_;
  Duration missed_for_{};
  Times window_;
  Duration window_length_{};
  std::optional<Times> last_window_;
  double boldness_ = 1;  // Falls each time that the goal is missed.
};

}  // namespace farfence::host
