#include "bench/workloads/worker.h"

#include <farfence.h>
#include <fmt/core.h>
#include <sys/resource.h>

namespace farfence::bench {

uint64_t process_misses() {
  farfence_statistics statistics{};
  if (farfence_get_statistics(&statistics) == FARFENCE_OK) return statistics.misses;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_majflt;
}

// The streams from zero up belong to the data.
Worker::Worker(Meter& meter, uint32_t index, uint64_t seed)
    : meter_(meter), mine_(meter.threads.at(index)), index_(index), dice_(seed, ~uint64_t{index}) {
  mine_.process_misses = process_misses();
}

void Worker::record_if_missed(Duration took) {
  const uint64_t misses = process_misses();
  if (mine_.process_misses.exchange(misses) != misses) mine_.timings.misses.record(took);
}

void Worker::record_wrong_read(const void* address) {
  if (meter_.wrong_reads++ == 0) fmt::print(stderr, "farfence bench: wrong value read at {}\n", address);
}

}  // namespace farfence::bench
