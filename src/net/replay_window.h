#pragma once

#include <bitset>
#include <cstdint>

namespace farfence::net {

// Admits each counter at most once, and none that is kSize or more behind the highest.
class ReplayWindow {
 public:
  static constexpr uint64_t kSize = 512;

  // Only for a message that has been authenticated.
  bool admit(uint64_t counter) {
    if (counter > highest_) {
      if (counter - highest_ >= kSize) {
        seen_.reset();
        highest_ = counter;
      }
      while (highest_ < counter) seen_[++highest_ % kSize] = false;
    } else if (highest_ - counter >= kSize || seen_[counter % kSize]) {
      return false;
    }
    seen_[counter % kSize] = true;
    return true;
  }

 private:
  uint64_t highest_ = 0;
  std::bitset<kSize> seen_;
};

}  // namespace farfence::net
