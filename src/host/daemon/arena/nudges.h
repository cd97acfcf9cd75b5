#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/cgroups.h"
#include "base/fd.h"
#include "base/spinning_mutex.h"
#include "host/daemon/arena/crowding.h"
#include "host/daemon/arena/fault_samples.h"
#include "host/daemon/arena/spin_allowance.h"
#include "host/daemon/arena/thread_mover.h"
#include "host/daemon/stalls/trip_estimate.h"
#include "host/paging/process.h"

namespace farfence::host {

// The daemon's side of channel::Nudges: a page-fault counter on each of a process's threads that fault often.
// Nothing here is needed for a right answer. Safe for any thread.
//
// A counter is *muted* whenever its thread had better sleep: no worker polls, the page is slow to come, the
// faults are not ours, the threads outnumber the cores, or its CPU quota runs short. The thread's next report
// to the userfaultfd turns it on again.
//
// It also mutes itself after a few faults that nobody has read. A dead daemon's counters last until its exit
// has ended, and a thread that is nudged at every fault never sleeps, so the next daemon would not see it.
class Nudges {
 public:
  Nudges(channel::Channel& channel, uint64_t arena_address);

  // Changes with each counted fault, and when a thread is late in taking its answer. Takes no lock.
  [[nodiscard]] uint64_t mark() const;
  // Appends the faults that were counted since the last call, and tells their threads what to wait for.
  void read_faults(std::vector<Fault>& faults, Instant now);
  // A thread sleeps in a fault. `tid` is as its own process knows it.
  void on_sleeping_fault(int tid, Instant now);
  void set_watched(bool watched);
  // The faults through which threads have spun since the last call, as long as they were for the threads.
  TimedFaults take_spins();

  // Whether to call maintain. It says so once.
  bool take_upkeep_wanted() { return upkeep_wanted_ && upkeep_wanted_.exchange(false); }
  // It can block.
  void maintain(int pid, Instant now);

 private:
  static constexpr size_t kMostPolled = 32;  // Each lengthens a poller's round.
  static constexpr uint32_t kNoSlot = ~0U;

  struct Counter {
    Fd fd;
    int tid = 0;
    int outer_tid = 0;
    uint32_t slot = 0;
    bool muted = true;
    int credit = 0;               // Faults that were ours, less those that were not.
    uint64_t faults_allowed = 0;  // In all. Then the kernel disables it.
    uint64_t last_address = 0;
    uint32_t last_answer = 0;
    uint32_t last_core = 0;
    Instant muted_until{};
    Instant last_fault = kNever;
  };

  // A place for one counter after another. Workers that serve different threads share no lock.
  struct Seat {
    const uint32_t number;
    FaultSamples samples{};
    SpinningMutex mutex{};  // Taken after `mutex_`.
    Counter counter{};      // It is replaced only under both.
    TimedFaults spins{};
    std::atomic<Instant> used_at{};
    std::atomic<uint32_t> slot = 0;  // The counter's.
    std::atomic<Instant> late_from = kNever;
  };

  [[nodiscard]] auto seats() const { return std::span(seats_).first(count_); }
  [[nodiscard]] auto polled() const {
    return std::span(polled_).first(std::min<size_t>(count_, kMostPolled));
  }
  [[nodiscard]] bool has_its_thread(const Counter& counter) const;
  void read_reported_faults(std::vector<Fault>& faults, Instant now);
  void read_fault(Seat& seat, std::vector<Fault>& faults, Instant now);
  void time_last_spin(Seat& seat, Instant next_fault, Instant now);
  [[nodiscard]] bool is_late(const Seat& seat) const;
  void help_late_thread(Seat& seat, Instant now);
  void start_polling(Seat& seat);
  void set_polled(Seat& seat, bool polled);
  [[nodiscard]] uint32_t answer_for(uint64_t address) const;
  void judge(Counter& counter, uint64_t address, uint32_t answer, Instant now);
  void mute(Counter& counter);
  void unmute(Seat& seat, Instant now);
  static void allow_more_faults(Seat& seat);
  void mute_all();
  [[nodiscard]] uint32_t slot_of(int tid) const;
  [[nodiscard]] Seat* seat_of(int tid) const;
  [[nodiscard]] std::optional<size_t> free_seat(Instant now) const;
  Seat* make_seat();
  Counter replace_counter(Seat& seat, Counter counter);
  void add_counter(int pid, Instant now);
  void ask_for_review(Instant now);
  void review_quota(int pid, Instant now);

  channel::Channel& channel_;
  const uint64_t arena_;
  std::atomic<size_t> count_ = 0;  // Of seats. It only rises.
  std::array<std::atomic<Seat*>, kMostPolled> polled_{};
  std::atomic<uint32_t> reports_seen_ = 0;
  std::atomic<size_t> turns_at_polling_ = 0;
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
  Instant short_of_counters_until_{};
  absl::flat_hash_map<int, Seat*> seats_by_thread_;
  std::array<std::unique_ptr<Seat>, channel::kMostCounters> seats_;
  ThreadMover mover_;
  alignas(64) Crowding crowding_;
};

}  // namespace farfence::host
