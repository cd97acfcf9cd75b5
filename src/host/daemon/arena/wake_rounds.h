#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <mutex>
#include <span>

#include "base/spinning_mutex.h"
#include "host/paging/process.h"

namespace farfence::host {

// To wake one thread, the kernel walks the list of all that sleep on the userfaultfd. With hundreds of them
// that costs more than the rest of a miss. So while a backlog of reports from a crowd of threads is being
// read, pages are mapped without waking anybody, and one call wakes them all at its end. That is a *round*.
// Safe for any thread.
class WakeRounds {
 public:
  static constexpr size_t kCrowd = 128;  // Fewer threads gain little, and their longest waits double.
  static constexpr size_t kLongestBacklog = 2048;  // Threads that are woken otherwise could keep one going.

  // The round that will wake the threads whose pages are mapped now, or zero.
  [[nodiscard]] uint64_t current() const { return current_; }

  // While few sleepers get their pages, a round's end would only bring the next backlog, and so on.
  void suspend(bool suspended) { suspended_.store(suspended, std::memory_order_relaxed); }

  // Returns whether to wake every thread now. If there may be `more` reports, the caller must read again.
  bool on_read(std::span<const Fault> faults, bool more) {
    if (!more && backlog_ == 0 && current_ == 0) return false;
    const std::lock_guard lock(mutex_);
    backlog_ += faults.size();
    for (const Fault& fault : faults) threads_.insert(fault.thread);
    const bool crowded = threads_.size() >= kCrowd;
    if (more && backlog_ < kLongestBacklog) {
      if (current_ == 0 && (crowded || was_crowded_) && !suspended_) current_ = ++rounds_;
      return false;
    }
    was_crowded_ = crowded;
    threads_.clear();
    backlog_ = 0;
    return current_.exchange(0) != 0;
  }

 private:
  SpinningMutex mutex_;
  std::atomic<size_t> backlog_ = 0;   // Faults since a read last emptied the queue.
  absl::flat_hash_set<int> threads_;  // Whose they were.
  bool was_crowded_ = false;
  std::atomic<bool> suspended_ = false;
  uint64_t rounds_ = 0;
  std::atomic<uint64_t> current_ = 0;
};

}  // namespace farfence::host
