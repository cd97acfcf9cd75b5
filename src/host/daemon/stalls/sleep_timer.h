#pragma once

#include <sys/syscall.h>

#include <algorithm>
#include <vector>

#include "base/process.h"
#include "base/time.h"
#include "host/daemon/arena/record_ring.h"
#include "host/daemon/stalls/trip_estimate.h"

namespace farfence::host {

// Times the faults through which one thread sleeps, from the kernel's first sight of each until the thread
// runs again. It keeps no descriptor, and costs the thread well under a microsecond for each fault.
class SleepTimer {
 public:
  // False if the thread has ended, or the daemon has no perf events.
  [[nodiscard]] bool start(int pid, int tid) {
    const auto record = [&](Ring& ring, uint64_t kind) {
      perf_event_attr event{.type = PERF_TYPE_SOFTWARE, .size = sizeof event, .config = kind};
      event.sample_period = event.use_clockid = event.remove_on_exec = 1;
      event.sample_type = PERF_SAMPLE_TIME | PERF_SAMPLE_ADDR;
      event.clockid = CLOCK_MONOTONIC;
      const Fd fd(static_cast<int>(syscall(SYS_perf_event_open, &event, tid, -1, -1, PERF_FLAG_FD_CLOEXEC)));
      return fd && ring.attach(fd);
    };
    // Whether the kernel calls such a fault major depends on its version.
    return is_thread_of(pid, tid) && record(minor_ends_, PERF_COUNT_SW_PAGE_FAULTS_MIN) &&
           record(major_ends_, PERF_COUNT_SW_PAGE_FAULTS_MAJ) &&
           record(beginnings_, PERF_COUNT_SW_PAGE_FAULTS);
  }

  // The latest of those in far memory that have begun since the last call.
  TimedFaults take(uint64_t arena_address) {
    std::vector<Mark> marks;
    for (const Ring* ring : {&beginnings_, &minor_ends_, &major_ends_}) {
      const uint64_t head = ring->head();
      for (uint64_t age = 0; age < std::min(head / sizeof(Sample), kSurelyIntact); ++age)
        marks.push_back({ring->ending_at(head - (age * sizeof(Sample))), ring == &beginnings_});
    }
    std::ranges::sort(marks, {}, &Mark::time);
    TimedFaults sleeps;
    for (size_t next = 1; next < marks.size(); ++next) {
      const Mark& first = marks[next - 1];
      const Duration time = marks[next].time - first.time;
      if (!first.begins || marks[next].begins || first.time <= taken_until_ ||
          first.address != marks[next].address || first.address - arena_address >= kArenaBytes ||
          time < kLeastSleep)
        continue;
      sleeps.add(time);
      taken_until_ = first.time;
    }
    return sleeps;
  }

 private:
  struct Sample {
    perf_event_header header;
    Instant time;
    uint64_t address;
  };
  struct Mark : Sample {
    bool begins;
  };
  static constexpr size_t kRingBytes = 2 * kPageBytes;
  static constexpr uint64_t kSurelyIntact = kRingBytes * 3 / 4 / sizeof(Sample);
  static constexpr Duration kLeastSleep = 8us;  // The kernel has served a shorter fault by itself.
  using Ring = RecordRing<Sample, kRingBytes>;

  Ring beginnings_;
  Ring minor_ends_;
  Ring major_ends_;
  Instant taken_until_{};
};

}  // namespace farfence::host
