#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <span>

#include "base/spinning_mutex.h"
#include "host/paging/process.h"

namespace farfence::host {

// The page for which each of a process's threads last went to sleep. Safe for any thread.
class LastFaults {
 public:
  using ByThread = absl::flat_hash_map<int, Page>;

  void note(std::span<const Fault> faults) {
    if (faults.empty()) return;
    const std::lock_guard lock(mutex_);
    for (const Fault& fault : faults) pages_[fault.thread] = fault.page;
    total_.store(total_ + faults.size(), std::memory_order_relaxed);
  }

  [[nodiscard]] uint64_t total() const { return total_; }

  // Those since the last call.
  ByThread take() {
    const std::lock_guard lock(mutex_);
    ByThread taken = pages_;
    pages_.clear();
    return taken;
  }

 private:
  SpinningMutex mutex_;
  ByThread pages_;
  std::atomic<uint64_t> total_ = 0;
};

}  // namespace farfence::host
