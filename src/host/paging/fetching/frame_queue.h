#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>

#include "base/spinning_mutex.h"
#include "host/paging/plain_context.h"

namespace farfence::host {

using FaultList = absl::InlinedVector<Fault, 32>;

// Where a crowd's misses wait for frames that are on their way, and so stay plain. The partition's lock is
// left to eviction, which frees those frames. Safe for any thread, outside the gate.
//
// It only delays faults. They leave in order as frames come free, or all at once if none has for a while.
class FrameQueue {
 public:
  explicit FrameQueue(const PlainContext& context) : context_(context) {}

  // Exchanges those that must wait for those whose turn has come. Returns how many frames it has counted on
  // for the latter, which the caller releases once it has tried them. `yield` leaves all frames to others.
  uint32_t exchange(FaultList& faults, bool yield, Instant now);
  void release(uint32_t frames) {
    if (frames != 0) counted_on_ -= frames;
  }

  [[nodiscard]] bool empty() const { return due() == kNever; }
  [[nodiscard]] bool can_move() const { return !empty() && free_frames() != 0; }
  [[nodiscard]] bool needs_eviction() const { return !empty() && !frames_are_coming(); }
  // By when to call exchange again.
  [[nodiscard]] Instant due() const { return due_; }

 private:
  [[nodiscard]] bool should_form(size_t faults, bool yield) const;
  [[nodiscard]] size_t most_faults() const;
  [[nodiscard]] uint64_t free_frames() const;
  [[nodiscard]] bool frames_are_coming() const;

  const PlainContext& context_;
  alignas(64) std::atomic<Instant> due_ = kNever;
  std::atomic<uint32_t> counted_on_ = 0;
  alignas(64) SpinningMutex mutex_;
  std::deque<Fault> faults_;
};

}  // namespace farfence::host
