#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "base/cgroups.h"
#include "base/fd.h"
#include "base/mapping.h"
#include "base/spinning_mutex.h"
#include "host/daemon/arena/crowding.h"
#include "host/daemon/arena/spin_allowance.h"
#include "host/paging/process.h"

namespace farfence::host {

// The daemon's side of channel::Nudges: a page-fault counter on each of a process's threads that fault often.
// Nothing here is needed for a right answer. Safe for any thread.
//
// A counter is *muted* whenever its thread had better sleep: no worker polls, the page is slow to come, the
// faults are not ours, the threads outnumber the cores, or its CPU quota runs short. The thread's next report
// to the userfaultfd turns it on again.
class Nudges {
 public:
  Nudges(channel::Channel& channel, uint64_t arena_address);

  // Changes with each counted fault. Takes no lock.
  [[nodiscard]] uint64_t mark() const;
  // Appends the faults that were counted since the last call, and tells their threads what to wait for.
  void read_faults(std::vector<Fault>& faults, Instant now);
  // A thread sleeps in a fault. `tid` is as its own process knows it.
  void on_sleeping_fault(int tid, Instant now);
  void set_watched(bool watched);

  // Whether to call maintain. It says so once.
  bool take_upkeep_wanted() { return upkeep_wanted_ && upkeep_wanted_.exchange(false); }
  // It can block.
  void maintain(int pid, Instant now);

 private:
  static constexpr size_t kMostCounters = 32;
  static constexpr size_t kRingBytes = 2 * kPageBytes;
  static constexpr uint32_t kNoSlot = channel::kNudgeSlots;

  struct Counter {
    Fd fd;
    int tid = 0;
    int outer_tid = 0;
    uint32_t slot = 0;
    bool muted = true;
    int credit = 0;  // Faults that were ours, less those that were not.
    uint64_t last_address = 0;
    uint32_t last_answer = 0;
    Instant used_at{};
    Instant muted_until{};
  };

  // Workers that serve different threads share no lock.
  struct alignas(64) Seat {
    SpinningMutex mutex;  // Taken after `mutex_`.
    Counter counter;      // It is replaced only under both.
  };

  [[nodiscard]] std::byte* ring(size_t index) const { return rings_.bytes().data() + index * kRingBytes; }
  [[nodiscard]] uint64_t head_of(size_t index) const;
  [[nodiscard]] uint32_t answer_for(uint64_t address) const;
  void judge(Counter& counter, uint64_t address, uint32_t answer, Instant now);
  void mute(Counter& counter);
  void unmute(Counter& counter, Instant now);
  void mute_all();
  [[nodiscard]] std::optional<size_t> free_counter(Instant now);
  void add_counter(int pid, Instant now);
  void ask_for_review(Instant now);
  void review_quota(int pid, Instant now);

  channel::Channel& channel_;
  const uint64_t arena_;
  // Each counter's ring is mapped over its part of this, so that there is always something to read.
  Mapping rings_ = Mapping::zeroed(kMostCounters * kRingBytes);
  std::atomic<size_t> count_ = 0;
  std::atomic<uint32_t> wanted_slot_ = kNoSlot;
  std::atomic<bool> review_wanted_ = false;
  std::atomic<bool> upkeep_wanted_ = false;
  std::atomic<bool> watched_ = false;
  std::atomic<Instant> next_review_ = kNever;

  alignas(64) SpinningMutex mutex_;
  bool adding_ = false;
  unsigned uncounted_faults_ = 0;
  Instant next_attempt_{};
  CpuQuota quota_;  // As it was when a counter was last wanted.
  std::optional<SpinAllowance> allowance_;
  bool affordable_ = true;
  std::array<Seat, kMostCounters> seats_;
  std::array<std::atomic<uint64_t>, kMostCounters> heads_{};  // How far each ring has been read.
  alignas(64) Crowding crowding_;
};

}  // namespace farfence::host
