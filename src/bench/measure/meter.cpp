#include "bench/measure/meter.h"

#include <span>

namespace farfence::bench {
namespace {

constexpr std::array kHistograms = {&Timings::reads, &Timings::writes, &Timings::misses, &Timings::queries};

}  // namespace

Timings& Timings::operator+=(const Timings& other) {
  for (const auto histogram : kHistograms) this->*histogram += other.*histogram;
  return *this;
}

Timings& Timings::operator-=(const Timings& earlier) {
  for (const auto histogram : kHistograms) this->*histogram -= earlier.*histogram;
  return *this;
}

Histogram Timings::accesses() const {
  Histogram all = reads;
  all += writes;
  return all;
}

Reading Meter::read(Instant now) const {
  Reading reading{.time = now, .wrong_reads = wrong_reads};
  for (const Thread& thread : std::span(threads).first(thread_count)) {
    reading.timings += thread.timings;
    reading.misses = std::max(reading.misses, thread.process_misses.load());
  }
  return reading;
}

}  // namespace farfence::bench
