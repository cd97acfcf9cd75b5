#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace farfence::net {

// Admits each counter at most once, and none that is kSize or more behind the highest. Counters have 56 bits.
// Safe for any thread, and takes no lock.
template <uint64_t Size>
class SizedReplayWindow {
 public:
  static constexpr uint64_t kSize = Size;

  [[nodiscard]] uint64_t highest() { return std::atomic_ref(highest_).load(std::memory_order_relaxed); }

  // Only for a message that has been authenticated.
  bool admit(uint64_t counter) {
    const std::atomic_ref highest(highest_);
    uint64_t known = highest.load(std::memory_order_relaxed);
    while (counter > known && !highest.compare_exchange_weak(known, counter)) continue;
    if (counter + kSize <= known) return false;

    const std::atomic_ref word(words_[counter / kPerWord % kWords]);
    const uint64_t lap = counter / kPerWord / kWords;
    const uint64_t bit = uint64_t{1} << counter % kPerWord;
    for (uint64_t old = word.load(std::memory_order_relaxed);;) {
      const uint64_t seen = old >> kPerWord < lap ? lap << kPerWord : old;
      if (seen >> kPerWord != lap || (seen & bit) != 0) return false;
      if (word.compare_exchange_weak(old, seen | bit)) return true;
    }
  }

 private:
  static constexpr uint64_t kPerWord = 16;
  static constexpr uint64_t kWords = kSize / kPerWord + 1;

  uint64_t highest_ = 0;
  // A ring. Each word has a bit for each of its counters, and above those the lap that they belong to.
  std::array<uint64_t, kWords> words_{};
};

using ReplayWindow = SizedReplayWindow<512>;

}  // namespace farfence::net
