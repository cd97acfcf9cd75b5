#pragma once

#include "base/dice.h"
#include "bench/measure/meter.h"

namespace farfence::bench {

enum class Intent : bool { read, write };

// So far. Outside farfence the pager is the kernel's swap, whose misses are major faults.
uint64_t process_misses();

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
    const Instant start = clock_now();
    const bool right = touch();
    const Duration took = clock_now() - start;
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
  uint64_t accesses_ = 0;
};

}  // namespace farfence::bench
