#pragma once

namespace farfence::host {

// How much of a walk one step may do, since faults wait meanwhile. A unit is what it costs to place, clone or
// close one extent, which is a few microseconds.
class Budget {
 public:
  static constexpr int kUsual = 128;
  static constexpr int kForVersions = 4;  // Of one extent.

  explicit Budget(int units = kUsual) : left_(units) {}

  // False if nothing was left. The walk must then stop, and expects another step soon.
  [[nodiscard]] bool spend(int units = 1) {
    ran_out_ = left_ <= 0;
    left_ -= units;
    return !ran_out_;
  }
  void run_out() { ran_out_ = true; }
  [[nodiscard]] bool ran_out() const { return ran_out_; }

 private:
  int left_;
  bool ran_out_ = false;
};

}  // namespace farfence::host
