#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>

namespace farfence::host {

inline constexpr uint64_t kUnlimited = UINT64_MAX / 4;

// What memory cgroups leave to a run or a process, in frames.
struct Room {
  uint64_t now = kUnlimited;
  uint64_t at_most = kUnlimited;  // If it were alone there.
  uint64_t loose = kUnlimited;    // For each process, beyond its frames: copies of its pages.
  // What the cgroup was last seen to have free, beyond its reservations, less what was taken since. All its
  // runs share this, for pages that have no frame.
  std::shared_ptr<std::atomic<uint64_t>> unused;
  bool is_guess = false;  // The daemon cannot see the cgroup.

  bool operator==(const Room&) const = default;

  [[nodiscard]] uint64_t spare() const { return unused ? unused->load() : kUnlimited; }
  // False unless `left` would remain.
  [[nodiscard]] bool take_spare(uint64_t frames, uint64_t left = 0) const {
    for (uint64_t before = spare(); before >= frames + left;) {
      if (!unused || unused->compare_exchange_weak(before, before - frames)) return true;
    }
    return false;
  }
  [[nodiscard]] Room within(const Room& other) const {
    return {std::min(now, other.now), std::min(at_most, other.at_most), std::min(loose, other.loose),
            spare() <= other.spare() ? unused : other.unused, is_guess || other.is_guess};
  }
};

}  // namespace farfence::host
