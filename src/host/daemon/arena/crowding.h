#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#include "base/time.h"
#include "channel/pause.h"

namespace farfence::host {

// Whether a process's threads would leave cores for the workers, if each spun through its misses, and would
// not make its TLB flushes too slow. A crowd that sleeps instead may pause. Safe for any thread.
class Crowding {
 public:
  Crowding(unsigned cores, const std::atomic<uint32_t>& assistants, channel::Pause& pause)
      : cores_(cores), assistants_(assistants), pause_(pause) {}

  void note_fault(int tid, Instant now) {
    faults_.fetch_add(1, std::memory_order_relaxed);
    const auto id = static_cast<unsigned>(tid);
    std::atomic<uint64_t>& word = threads_[id / 64 % threads_.size()];
    if (const uint64_t bit = uint64_t{1} << id % 64; (word & bit) == 0) word |= bit;
    if (Instant since = since_; now - since >= kWindow && since_.compare_exchange_strong(since, now))
      close_window(now - since, now);
  }
  [[nodiscard]] bool fits(Instant now) const { return now >= crowded_until_.load(); }

 private:
  static constexpr Duration kWindow = 20ms;
  static constexpr Duration kMemory = 100ms;
  // Threads of a crowd also queue, so they spin for longer than a lone miss takes.
  static constexpr Duration kSpinForEachFault = 100us;
  static constexpr Duration kWorkForEachFault = 15us;
  // Eviction takes this many only if it flushes all the time, and each flush interrupts every spinner.
  static constexpr uint32_t kManyAssistants = 2;
  static constexpr double kMostSpinnersAmongFlushes = 8;

  void close_window(Duration length, Instant now) {
    double threads = 0;
    for (std::atomic<uint64_t>& word : threads_) threads += std::popcount(word.exchange(0));
    const double rate = faults_.exchange(0) / to_seconds(length);
    const double spinners = std::min(threads, rate * to_seconds(kSpinForEachFault));
    if (assistants_ < kManyAssistants) few_assistants_at_ = now;
    const uint32_t edges = pause_.edges;
    const bool keeps_flushing =
        pause_edges_.exchange(edges) != edges || now - few_assistants_at_.load() > kMemory;
    const bool many = threads > kMostSpinnersAmongFlushes;
    if ((keeps_flushing && many) || spinners + rate * to_seconds(kWorkForEachFault) > cores_)
      crowded_until_ = now + kMemory;
    if (const bool allowed = many && !fits(now); pause_.allowed != allowed) pause_.allowed = allowed;
  }

  const unsigned cores_;
  const std::atomic<uint32_t>& assistants_;
  channel::Pause& pause_;
  std::atomic<Instant> since_{};
  std::atomic<Instant> few_assistants_at_{};  // Any hitch may start some, which soon end.
  std::atomic<Instant> crowded_until_{};
  std::atomic<uint32_t> pause_edges_ = 0;
  std::atomic<unsigned> faults_ = 0;
  std::array<std::atomic<uint64_t>, 4> threads_{};  // A bit for each that has faulted in this window.
};

}  // namespace farfence::host
