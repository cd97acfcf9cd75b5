#pragma once

#include "client/evictor/word_lock.h"

namespace farfence::client {

// A write to /proc/PID/mem goes on into a page that has moved, for as long as it holds the address space's
// lock. To wait for that lock stops every fault meanwhile, and the threads then wake one by one. So the
// evictors share their waits, and space them out.
class OutsideWrites {
 public:
  // Returns true once all such writes that have begun are over. It may first wait `patience` ticks for
  // company. The range is a mapping that has MADV_DONTFORK already.
  bool await(uintptr_t address, size_t bytes, uint64_t patience) {
    const uint64_t begun = begun_;
    const uint64_t latest = __rdtsc() + patience;
    const WordLock lock(waiting_);
    if (succeeded_ > begun) return true;
    nap_until(std::min(next_at_, latest));
    const uint64_t number = ++begun_;
    const uint64_t began = __rdtsc();
    if (sys(SYS_madvise, address, bytes, MADV_DONTFORK) != 0) return false;
    succeeded_ = number;
    next_at_ = __rdtsc() - began > kWorthANap ? __rdtsc() + kSpacing : 0;
    return true;
  }

  // In a child of fork, which has none of the threads.
  void forget_work() { waiting_ = 0; }

 private:
  static constexpr uint64_t kWorthANap = 50 * kTicksPerMicrosecond;
  static constexpr uint64_t kSpacing = 2'000 * kTicksPerMicrosecond;

  static void nap_until(uint64_t tick) {
    const uint64_t now = __rdtsc();
    if (tick < now + kWorthANap) return;
    const timespec nap{.tv_nsec =
                           static_cast<long>(std::min(tick - now, kSpacing) * 1000 / kTicksPerMicrosecond)};
    sleep_while(Word(), 0, &nap);
  }

  std::atomic<uint64_t> begun_ = 0;
  Word waiting_ = 0;        // Guards the rest.
  uint64_t succeeded_ = 0;  // The last wait's number.
  uint64_t next_at_ = 0;
};

}  // namespace farfence::client
