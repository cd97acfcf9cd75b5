#pragma once

#include "host/paging/fetching/frame_queue.h"

namespace farfence::host {

// Holds a crowd's first writes back, so that many are lifted together while no thread is woken.
class GatheredWrites {
 public:
  explicit GatheredWrites(const PlainContext& context) : context_(context) {}

  bool exchange(FaultList& faults, Instant now) {
    const size_t enough = 64;
    const channel::Pause& pause = context_.channel.pause;
    const bool gathers = pause.allowed && pause.edges % 2 == 0;
    const auto is_write = [&](const Fault& fault) {
      return gathers && fault.protection && fault.thread != 0;
    };
    if (std::ranges::none_of(faults, is_write) && (due() == kNever || (gathers && now < due()))) return false;
    const std::lock_guard lock(mutex_);
    const auto joins = [&](const Fault& fault) {
      return is_write(fault) && (faults_.push_back(fault), true);
    };
    faults.erase(std::ranges::remove_if(faults, joins).begin(), faults.end());
    if (due() == kNever) due_ = now + 1ms;
    if (gathers && faults_.size() < enough && now < due()) return false;
    faults.insert(faults.end(), faults_.begin(), faults_.end());
    const size_t count = faults_.size();
    faults_.clear();
    due_ = kNever;
    return count >= 4;
  }
  [[nodiscard]] Instant due() const { return due_; }

 private:
  const PlainContext& context_;
  alignas(64) std::atomic<Instant> due_ = kNever;
  SpinningMutex mutex_;
  std::vector<Fault> faults_;
};

}  // namespace farfence::host
