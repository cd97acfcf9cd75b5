#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>

#include "base/spinning_mutex.h"
#include "base/time.h"
#include "host/state/records.h"

namespace farfence::host {

enum class WaitFor : uint8_t { worker, frame, link, donor, core };
inline constexpr std::array kWaitNames{"worker", "frame", "link", "donor", "core"};

// Small enough for the log of pages.
using RoughDuration = std::chrono::duration<float, std::nano>;

// Of the reply that brought a page.
struct ReplyTimes {
  RoughDuration on_link{};  // With its request.
  RoughDuration queued{};   // Of bulk traffic: the part of that which the network's queues took.
  RoughDuration unread{};   // In a worker's socket.
};

// A spell in which no page was written back, because that donor did not answer.
struct WriteStall {
  DonorIndex donor = 0;
  Instant since{};
  Instant until{};
};

// How long a run's threads have waited for each thing. Safe for any thread.
class RunWaits {
 public:
  using ByDonor = absl::flat_hash_map<DonorIndex, Duration>;

  void add(WaitFor what, Duration time) {
    if (time > Duration{}) by_cause_[static_cast<size_t>(what)] += time.count();
  }

  // A page was wanted, first asked for from `donor` unless it came with read-ahead, and mapped. What the
  // reply does not account for is that donor's doing, even if another had to answer in its place.
  void add_fetch(Instant wanted, Instant asked, Instant mapped, DonorIndex donor, ReplyTimes reply) {
    Duration left = std::max(mapped - wanted, Duration{});
    const auto take = [&](auto part) {
      const Duration taken = std::clamp(std::chrono::duration_cast<Duration>(part), Duration{}, left);
      left -= taken;
      return taken;
    };
    add(WaitFor::worker, take(reply.unread));
    const Duration before_asking = take(std::min(asked, mapped) - wanted);
    add(WaitFor::link, before_asking + take(reply.on_link));
    add_for_donor(donor, left);
  }

  // A fault was kept for want of a free frame. None can come free during a stall, so that part is its
  // donor's.
  void add_frame_wait(Instant since, Instant until, const WriteStall& stall) {
    const Duration stalled =
        std::max(std::min(until, stall.until) - std::max(since, stall.since), Duration{});
    add(WaitFor::frame, until - since - stalled);
    if (stalled > Duration{}) add_for_donor(stall.donor, stalled);
  }

  [[nodiscard]] Duration of(WaitFor what) const { return Duration(by_cause_[static_cast<size_t>(what)]); }
  [[nodiscard]] ByDonor by_donor() const {
    const std::lock_guard lock(mutex_);
    return by_donor_;
  }

 private:
  void add_for_donor(DonorIndex donor, Duration time) {
    add(WaitFor::donor, time);
    const std::lock_guard lock(mutex_);
    by_donor_[donor] += time;
  }

  std::array<std::atomic<Duration::rep>, kWaitNames.size()> by_cause_{};
  mutable SpinningMutex mutex_;
  ByDonor by_donor_;
};

}  // namespace farfence::host
