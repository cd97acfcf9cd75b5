#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

namespace farfence::host {

// Lets workers serve plain faults without the partition's lock. docs/miss-path.md has the protocol.
//
// A worker is inside for well under a microsecond, and there it makes no system call and waits for nothing.
// One that finds the gate closed takes the lock instead. Only the lock's holder closes or opens it.
class Gate {
 public:
  // Runs `work` inside. False if the gate is closed.
  template <typename Work>
  [[nodiscard]] bool pass(Work&& work) {
    if (is_closed()) return false;  // Or those who are turned away could keep `close` waiting.
    const bool open = (word_.fetch_add(1, std::memory_order_acquire) & kClosed) == 0;
    if (open) work();
    word_.fetch_sub(1, std::memory_order_release);
    return open;
  }

  // Returns once nobody is inside. The partition opens it again as its lock is released, if all is plain.
  void close() {
    constexpr int kSpins = 2000;  // After that, the one inside has lost its processor.
    if (is_closed()) return;
    word_.fetch_or(kClosed);
    for (int spin = 0; word_.load(std::memory_order_acquire) != kClosed; spin += spin < kSpins ? 1 : 0)
      spin < kSpins ? __builtin_ia32_pause() : std::this_thread::yield();
  }
  void open() { word_.fetch_and(~kClosed, std::memory_order_release); }
  [[nodiscard]] bool is_closed() const { return (word_.load(std::memory_order_relaxed) & kClosed) != 0; }

 private:
  static constexpr uint32_t kClosed = 1U << 31;

  alignas(64) std::atomic<uint32_t> word_ = kClosed;  // The other bits count those inside.
};

}  // namespace farfence::host
