#include "client/evictor/keepers.h"

#include <sys/prctl.h>
#include <sys/resource.h>

#include <utility>

#include "base/linux.h"
#include "client/os/kernel.h"

namespace farfence::client {
namespace {

// Counted in rounds, since the time for which the program's thread has the CPU must not count.
constexpr unsigned kRoundsAwake = 100;
constexpr uint64_t kRoundMicroseconds = 2;

}  // namespace

uint32_t Keepers::start_wanted(channel::Keepers& shared, int userfaultfd, uintptr_t arena_address) {
  uint32_t count = 0;
  for (; started_ < std::min(shared.wanted.load(), channel::kMostKeepers); ++started_) {
    Thread& thread = threads_[started_];
    thread.shared = &shared.each[started_];
    thread.userfaultfd = userfaultfd;
    thread.arena_address = arena_address;
    const auto entry = [](void* self) -> int { static_cast<Thread*>(self)->run(); };
    if (clone(entry, thread.stack.end(), kCloneFlags, &thread, &thread.shared->tid, nullptr, nullptr) > 0)
      ++count;
  }
  return count;
}

void Keepers::Thread::run() const {
  sys(SYS_prctl, PR_SET_NAME, "farfence-keep");
  for (long preemptions = 0;;) {
    sleep_while(shared->awake, 0);
    for (unsigned round = 0; round < kRoundsAwake; ++round) {
      for (const SpinBudget spin(kRoundMicroseconds); shared->arrived == 0 && spin.pause();) continue;
      if (const uint32_t arrived = shared->arrived.exchange(0); arrived != 0) {
        const uffdio_range page{arena_address + (uint64_t{arrived - 1} * kPageBytes), kPageBytes};
        sys(SYS_ioctl, userfaultfd, UFFDIO_WAKE, &page);
        rusage usage{};
        sys(SYS_getrusage, RUSAGE_THREAD, &usage);
        // The woken thread did not take this CPU, so it has moved.
        if (std::exchange(preemptions, usage.ru_nivcsw) == usage.ru_nivcsw) shared->astray = 1;
        round = 0;
      }
      sys(SYS_sched_yield);
    }
    shared->awake = 0;
  }
}

}  // namespace farfence::client
