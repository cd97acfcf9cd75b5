#pragma once

#include <atomic>
#include <mutex>

namespace farfence {

// For a lock that is held for microseconds, where waking from a sleep would take longer than the wait.
class SpinningMutex {
 public:
  void lock() {
    constexpr int kSpins = 2000;
    for (int spin = 0; spin < kSpins; ++spin) {
      if (try_lock()) return;
      __builtin_ia32_pause();
    }
    mutex_.lock();
    held_.store(true, std::memory_order_relaxed);
  }

  bool try_lock() {
    if (is_held() || !mutex_.try_lock()) return false;
    held_.store(true, std::memory_order_relaxed);
    return true;
  }

  [[nodiscard]] bool is_held() const { return held_.load(std::memory_order_relaxed); }

  void unlock() {
    held_.store(false, std::memory_order_relaxed);
    mutex_.unlock();
  }

 private:
  std::mutex mutex_;
  std::atomic<bool> held_ = false;  // Lets spinners read instead of write.
};

}  // namespace farfence
