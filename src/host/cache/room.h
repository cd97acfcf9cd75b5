#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "host/cache/frame_account.h"

namespace farfence::host {

inline constexpr uint64_t kUnlimited = UINT64_MAX / 4;

// What one memory cgroup can still take, in frames. Every grant to a process there is drawn from it, under
// the ledger's lock. Nothing is paid back: the next look at the cgroup finds what has really come free.
class CgroupAccount {
 public:
  struct Frames {
    uint64_t all = 0;
    uint64_t unreserved = 0;
  };

  // For filling reservations.
  [[nodiscard]] uint64_t free() const { return minus_or_zero(most_, drawn_); }
  // For anything else.
  [[nodiscard]] uint64_t spare() const {
    return std::min(free(), minus_or_zero(most_unreserved_, drawn_unreserved_));
  }
  void draw(Frames frames) {
    drawn_ += frames.all;
    drawn_unreserved_ += frames.unreserved;
  }

  // A look begins with the first and ends with the second, so that what is drawn meanwhile stays drawn.
  [[nodiscard]] Frames drawn() const { return {drawn_, drawn_unreserved_}; }
  void settle(Frames drawn_before, Frames left) {
    most_ = drawn_before.all + left.all;
    most_unreserved_ = drawn_before.unreserved + left.unreserved;
  }

 private:
  std::atomic<uint64_t> drawn_;
  std::atomic<uint64_t> drawn_unreserved_;
  std::atomic<uint64_t> most_;
  std::atomic<uint64_t> most_unreserved_;
};

// What memory cgroups leave to a run or a process, in frames.
struct Room {
  uint64_t now = kUnlimited;         // Its quota comes down to this.
  uint64_t at_most = kUnlimited;     // If it were alone there.
  uint64_t fair_share = kUnlimited;  // If all there were alike.
  uint64_t reserved = kUnlimited;    // The most of its reservation that is kept for it there.
  uint64_t loose = kUnlimited;  // For each process, beyond its frames: its outbox, and copies of its pages.
  std::vector<std::shared_ptr<CgroupAccount>> accounts;
  bool is_short = false;  // It cannot have its whole reservation there.
  bool is_guess = false;  // The daemon cannot see the cgroup.

  bool operator==(const Room&) const = default;

  [[nodiscard]] uint64_t free() const { return least(&CgroupAccount::free); }
  [[nodiscard]] uint64_t spare() const { return least(&CgroupAccount::spare); }
  void draw(CgroupAccount::Frames frames) const {
    for (const auto& account : accounts) account->draw(frames);
  }
  [[nodiscard]] bool take_spare(uint64_t frames) const {
    if (spare() < frames) return false;
    draw({frames, frames});
    return true;
  }

  [[nodiscard]] Room within(const Room& other) const {
    Room both{.now = std::min(now, other.now),
              .at_most = std::min(at_most, other.at_most),
              .fair_share = std::min(fair_share, other.fair_share),
              .reserved = std::min(reserved, other.reserved),
              .loose = std::min(loose, other.loose),
              .accounts = accounts,
              .is_short = is_short || other.is_short,
              .is_guess = is_guess || other.is_guess};
    both.accounts.insert(both.accounts.end(), other.accounts.begin(), other.accounts.end());
    return both;
  }

 private:
  [[nodiscard]] uint64_t least(uint64_t (CgroupAccount::*frames_in)() const) const {
    uint64_t frames = kUnlimited;
    for (const auto& account : accounts) frames = std::min(frames, (*account.*frames_in)());
    return frames;
  }
};

}  // namespace farfence::host
