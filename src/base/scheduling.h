#pragma once

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace farfence {

inline unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

// None on a machine of under four cores, where whatever a spinner waits for needs its core.
inline unsigned cores_to_spin_on() { return usable_cores() / 4; }

// A thread's nice value, relative to its process's.
enum class Precedence : int8_t { ordinary = 0, serves_waiters_soon = -10, serves_waiters = -15 };

// For the calling thread. Any precedence also shortens its slice, so that it preempts others when it wakes.
// The nice value falls only with CAP_SYS_NICE.
inline void set_precedence(Precedence precedence) {
  constexpr uint64_t kShortestSliceNanoseconds = 100'000;
  struct {  // sched_setattr(2)
    uint32_t size = sizeof *this;
    uint32_t policy = SCHED_OTHER;
    uint64_t flags = 0;
    int32_t nice = getpriority(PRIO_PROCESS, getpid());
    uint32_t priority = 0;
    uint64_t runtime = 0, deadline = 0, period = 0;
  } attributes;
  if (precedence != Precedence::ordinary) attributes.runtime = kShortestSliceNanoseconds;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
  setpriority(PRIO_PROCESS, 0, attributes.nice + static_cast<int>(precedence));
}

}  // namespace farfence
