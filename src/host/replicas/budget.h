#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace farfence::host {

// How much of a walk one step may do, since faults wait meanwhile. A unit is what it costs to place one
// extent by itself, which is a few microseconds.
class Budget {
 public:
  static constexpr int kUsual = 128;
  static constexpr int kForVersions = 4;  // Of one extent.
  static constexpr int kInRange = 16;     // So many extents of a range cost one unit.

  explicit Budget(int units = kUsual) : left_(int64_t{units} * kInRange) {}

  // False if nothing was left. The walk must then stop, and expects another step soon.
  [[nodiscard]] bool spend(int units = 1) { return spend_parts(units * kInRange); }
  // The same, for one extent of a range.
  [[nodiscard]] bool spend_in_range() { return spend_parts(1); }
  // Returns how many of those extents to do now.
  [[nodiscard]] size_t spend_on_range(size_t extents) {
    const size_t allowed = std::min<size_t>(extents, std::max<int64_t>(left_, 0));
    ran_out_ = allowed < extents;
    left_ -= static_cast<int64_t>(allowed);
    return allowed;
  }
  void run_out() { ran_out_ = true; }
  [[nodiscard]] bool ran_out() const { return ran_out_; }

 private:
  bool spend_parts(int parts) {
    ran_out_ = left_ <= 0;
    left_ -= parts;
    return !ran_out_;
  }

  int64_t left_;
  bool ran_out_ = false;
};

}  // namespace farfence::host
