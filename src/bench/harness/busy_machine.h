#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "base/dice.h"
#include "base/time.h"

namespace farfence::bench {

// While this lasts, a real-time thread takes each of this process's CPUs away for 1 to 10 ms at a time, at
// random, as a busy hypervisor does. The imitation is kinder in one way: Linux can move what was preempted
// to another CPU.
class BusyMachine {
 public:
  // `share` is of each CPU's time. The seed decides when it is taken.
  BusyMachine(double share, uint64_t seed);

  // So far, by the threads' own clocks.
  [[nodiscard]] double share_taken() const;

 private:
  void keep_taking(const std::stop_token& stop, double share, Dice dice);

  Instant start_ = clock_now();
  std::atomic<Duration::rep> taken_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace farfence::bench
