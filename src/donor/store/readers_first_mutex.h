#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace farfence::donor {

// A shared mutex whose readers write to no cache line but their own thread's. A writer shuts new readers out
// for only microseconds while it waits for the old ones, and then lets them in again and rests. So no reader
// waits behind a slow one, or for a writer that sleeps.
class ReadersFirstMutex {
 public:
  void lock_shared() {
    std::atomic<uint32_t>& readers = own_count();
    for (++readers; closed_; ++readers) {
      --readers;
      if (!spin_until([&] { return !closed_; })) closed_.wait(true);
    }
  }
  void unlock_shared() { --own_count(); }

  void lock() {
    writers_.lock();
    while (!try_to_close()) std::this_thread::sleep_for(50us);
  }
  void unlock() {
    open();
    writers_.unlock();
  }

 private:
  struct alignas(64) Count : std::atomic<uint32_t> {};

  static bool spin_until(const auto& done) {
    constexpr int kSpins = 500;
    for (int spin = 0; spin < kSpins; ++spin) {
      if (done()) return true;
      __builtin_ia32_pause();
    }
    return false;
  }

  std::atomic<uint32_t>& own_count() {
    static std::atomic<size_t> threads = 0;
    thread_local const size_t index = threads++;
    return counts_[index % counts_.size()];
  }

  bool try_to_close() {
    closed_ = true;
    const auto empties = [](const Count& readers) { return spin_until([&] { return readers == 0; }); };
    if (std::ranges::all_of(counts_, empties)) return true;
    open();
    return false;
  }

  void open() {
    closed_ = false;
    closed_.notify_all();
  }

  std::array<Count, 48> counts_{};
  std::mutex writers_;
  std::atomic<bool> closed_ = false;
};

}  // namespace farfence::donor
