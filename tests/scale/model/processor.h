// What the daemons' work costs, and the threads that it waits for. Each thread has a core of its own.
// The costs were measured on AMD guests: journal/fleet-model.md.
#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"

namespace farfence::scale {

struct Cost {
  Duration message;
  Duration page;

  [[nodiscard]] constexpr Duration of(size_t pages) const {
    return message + page * static_cast<int64_t>(pages);
  }
};

inline constexpr Cost kDonorRead{8700ns, 830ns};
inline constexpr Cost kDonorCopy{8700ns, 1350ns};  // A write, or taking in a pull.
inline constexpr Cost kHostMiss{16us, 0us};
inline constexpr Cost kHostScan{0us, 5500ns};  // Either way.

inline constexpr size_t kDonorReaders = 12;
inline constexpr size_t kDonorBulkThreads = 8;
inline constexpr size_t kDonorPullers = 4;
inline constexpr size_t kHostUrgentWorkers = 8;
inline constexpr size_t kHostBulkWorkers = 3;  // As beside services.

class Threads {
 public:
  explicit Threads(size_t count) : free_at_(count) {}

  [[nodiscard]] Instant free_at() const { return std::ranges::min(free_at_); }
  // On the thread that is free first. Returns when it is done.
  Instant run(Duration work, Instant now) {
    return run_on(std::ranges::min_element(free_at_) - free_at_.begin(), work, now);
  }
  Instant run_on(size_t thread, Duration work, Instant now) {
    worked += work;
    return free_at_[thread] = std::max(free_at_[thread], now) + work;
  }

  Duration worked{};

 private:
  std::vector<Instant> free_at_;
};

}  // namespace farfence::scale
