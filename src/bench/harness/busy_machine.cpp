#include "bench/harness/busy_machine.h"

#include <pthread.h>

#include <condition_variable>
#include <mutex>

#include "bench/harness/cpus.h"
#include "bench/must.h"
#include "bench/workloads/workload.h"

namespace farfence::bench {
namespace {

// The logarithm of a theft's length is uniform.
constexpr std::chrono::duration<double> kShortestTheft = 1ms;
constexpr double kTheftRange = 10;

}  // namespace

BusyMachine::BusyMachine(double share, uint64_t seed) {
  const sched_param highest{sched_get_priority_max(SCHED_FIFO)};
  for (const int cpu : allowed_cpus()) {
    const Confinement there({cpu});
    std::jthread& thread =
        threads_.emplace_back(std::bind_front(&BusyMachine::keep_taking, this), share, Dice(seed, cpu));
    if (const int error = pthread_setschedparam(thread.native_handle(), SCHED_FIFO, &highest))
      give_up("--busy cannot start a real-time thread: {}", std::generic_category().message(error));
  }
}

double BusyMachine::share_taken() const {
  return to_seconds(Duration(taken_)) / to_seconds(clock_now() - start_) /
         static_cast<double>(threads_.size());
}

void BusyMachine::keep_taking(const std::stop_token& stop, double share, Dice dice) {
  const double mean_theft = kShortestTheft.count() * (kTheftRange - 1) / std::log(kTheftRange);
  const double mean_gap = mean_theft * (1 - share) / share;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any nothing;
  while (
      !nothing.wait_for(lock, stop, poisson_gap(dice, 1 / mean_gap), [&] { return stop.stop_requested(); })) {
    const auto length = kShortestTheft * std::pow(kTheftRange, dice.fraction());
    const Instant began = clock_now();
    while (clock_now() - began < length) {
    }
    taken_ += (clock_now() - began).count();
  }
}

}  // namespace farfence::bench
