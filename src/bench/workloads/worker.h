#pragma once

#include "base/lab.h"
#include "base/dice.h"
#include "bench/measure/meter.h"

namespace farfence::bench {

enum class Intent : bool { read, write };

// One thread of a workload: its random numbers, and the timing and checking of its accesses.
class Worker {
 public:
  Worker(Meter& meter, uint32_t index, uint64_t seed);

  [[nodiscard]] uint32_t index() const { return index_; }
  [[nodiscard]] uint64_t accesses() const { return accesses_; }
  Dice& dice() { return dice_; }
  Intent draw_intent(double writes) { return dice_.chance(writes) ? Intent::write : Intent::read; }

  // Times one access. `touch` uses the page at `address`, and says whether it held what it should.
  template <typename Touch>
  void access(Intent intent, const void* address, Touch touch) {
    asm volatile("wrgsbase %0" ::"r"(0L));
    const int cpu = sched_getcpu();
    const uint64_t tsc = __builtin_ia32_rdtsc();
    const Instant start = clock_now();
    const bool right = touch();
    const Duration took = clock_now() - start;
    if (took >= 4us && took < 100ms) {
      uint64_t gs; asm volatile("rdgsbase %0" : "=r"(gs));
      const auto at = [&](uint64_t x) -> int64_t { return gs == 0 ? 0 : ((x - (tsc >> 5)) & 0x7fffff) * 32 / 2.596; };
      lab::add(1, reinterpret_cast<uintptr_t>(address) >> 12 & 0x1ffffff, lab::ns(start), {took.count(), intent == Intent::write, at(gs), at(gs >> 23), cpu, tid_});
    }
    ++accesses_;
    (intent == Intent::read ? mine_.timings.reads : mine_.timings.writes).record(took);
    if (took >= kFastestMiss) record_if_missed(took);
    expect(right, address);
  }

  void expect(bool right, const void* address) {
    if (!right) record_wrong_read(address);
  }
  void record_query(Duration took) { mine_.timings.queries.record(took); }

 private:
  // No round trip through two sockets is this quick, so quicker accesses need not ask the pager.
  static constexpr Duration kFastestMiss = 2us;

  void record_if_missed(Duration took);
  void record_wrong_read(const void* address);

  Meter& meter_;
  Meter::Thread& mine_;
  uint32_t index_;
  Dice dice_;
  int tid_ = gettid();
  uint64_t accesses_ = 0;
};

}  // namespace farfence::bench
