#pragma once

#include <algorithm>
#include <atomic>
#include <optional>

#include "base/time.h"
#include "host/daemon/arena/record_ring.h"

namespace farfence::host {

// One thread's page faults, as its counter records them.
class FaultSamples {
 public:
  static constexpr uint64_t kFields = PERF_SAMPLE_IP | PERF_SAMPLE_TIME | PERF_SAMPLE_ADDR | PERF_SAMPLE_CPU;

  struct Sample {
    perf_event_header header;
    uint64_t instruction;
    Instant time;
    uint64_t address;
    uint32_t core;
    uint32_t unused;
  };

  [[nodiscard]] bool attach(const Fd& counter) { return ring_.attach(counter); }

  // Changes with each fault.
  [[nodiscard]] uint64_t mark() const { return ring_.head(); }
  [[nodiscard]] uint64_t count() const { return ring_.head() / sizeof(Sample); }
  [[nodiscard]] bool has_unread() const { return ring_.head() != read_to_.load(std::memory_order_relaxed); }

  // Only the latest matters, since the thread has got past the others. But it is given the time of the first,
  // as a thread that gets no answer faults again and again. For one caller at a time.
  std::optional<Sample> take() {
    constexpr uint64_t kSurelyIntact = kPageBytes / 2 / sizeof(Sample);
    const uint64_t end = ring_.head();
    const uint64_t unread = (end - read_to_.exchange(end)) / sizeof(Sample);
    if (unread == 0 || end == 0) return std::nullopt;
    Sample latest = ring_.ending_at(end);
    latest.time = ring_.ending_at(end - ((std::min(unread, kSurelyIntact) - 1) * sizeof(Sample))).time;
    return latest;
  }

 private:
  RecordRing<Sample, kPageBytes> ring_;
  alignas(64) std::atomic<uint64_t> read_to_ = 0;
};

}  // namespace farfence::host
