#include "bench/floors/nudge.h"

#include <fcntl.h>
#include <linux/perf_event.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>

#include "base/geometry.h"

namespace farfence::bench {
namespace {

// The counter's mapping. A sample is two words: a header, and the address.
struct Samples {
  alignas(kPageBytes) perf_event_mmap_page control;
  alignas(kPageBytes) std::array<const char*, kPageBytes / sizeof(char*)> words;
};

Samples* samples = nullptr;
void (*handler)(const char*) = nullptr;

void take_latest_sample(int /*signal*/) {
  const uint64_t end = std::atomic_ref(samples->control.data_head).load(std::memory_order_acquire);
  if (end == samples->control.data_tail) return;
  const char* const address = samples->words[((end / sizeof(char*)) - 1) % samples->words.size()];
  samples->control.data_tail = end;
  handler(address);
}

}  // namespace

bool nudge_at_faults(void (*on_fault)(const char*)) {
  perf_event_attr counter{.type = PERF_TYPE_SOFTWARE,
                          .size = sizeof counter,
                          .config = PERF_COUNT_SW_PAGE_FAULTS,
                          .sample_period = 1,
                          .sample_type = PERF_SAMPLE_ADDR,
                          .exclude_kernel = 1,
                          .wakeup_events = 1};
  const int fd = static_cast<int>(syscall(SYS_perf_event_open, &counter, 0, -1, -1, 0));
  void* const mapped = mmap(nullptr, sizeof(Samples), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (mapped == MAP_FAILED) return false;
  samples = static_cast<Samples*>(mapped);
  samples->control.data_tail = samples->control.data_head;
  handler = on_fault;
  const f_owner_ex this_thread{F_OWNER_TID, gettid()};
  return std::signal(SIGIO, take_latest_sample) != SIG_ERR && fcntl(fd, F_SETOWN_EX, &this_thread) == 0 &&
         fcntl(fd, F_SETFL, O_ASYNC) == 0;
}

}  // namespace farfence::bench
