#pragma once

#include <atomic>
#include <cstdint>

namespace farfence::host {

// How many workers are in one process. They come and go without the pool's lock, unless entry is restricted.
class Visitors {
 public:
  // These fail if it is.
  [[nodiscard]] bool try_enter() { return try_add(1); }
  [[nodiscard]] bool try_leave() { return try_add(-1); }

  // Under the pool's lock.
  void enter() { ++word_; }
  void leave() { --word_; }
  void set_restricted(bool restricted) { restricted ? word_ |= kRestricted : word_ &= ~kRestricted; }
  [[nodiscard]] unsigned count() const { return word_ & ~kRestricted; }

 private:
  static constexpr uint32_t kRestricted = 1U << 31;

  bool try_add(int change) {
    for (uint32_t word = word_.load(std::memory_order_relaxed); (word & kRestricted) == 0;) {
      if (word_.compare_exchange_weak(word, word + change)) return true;
    }
    return false;
  }

  std::atomic<uint32_t> word_ = 0;
};

}  // namespace farfence::host
