// The daemons' share of the processors. Linux shares them out by cgroup or session first, and a nice value
// counts only within one. So a daemon's group is heavy, and its bulk threads have little of that weight.
// journal/processor.md has the measurements.
#pragma once

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <fstream>

#include "base/cgroups.h"

namespace farfence {

// By this process's affinity, and by its cgroups' quota.
inline unsigned usable_cores() {
  cpu_set_t cores;
  const int count = sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
  return static_cast<unsigned>(std::min<double>(count, std::ceil(cpu_quota().cores)));
}

// None on a machine of under four cores, where whatever a spinner waits for needs its core.
inline unsigned cores_to_spin_on() {
  const unsigned cores = usable_cores();
  return cores < 4 ? 0 : cores / 2;
}

struct SchedulingAttributes {  // sched_setattr(2)
  uint32_t size = sizeof *this;
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime = 0, deadline = 0, period = 0;  // An ordinary thread's runtime is its slice, in ns.
};

// Lets a program's thread preempt batch work when it wakes, instead of waiting out that work's slice. Its
// share of the processors stays the same. A thread that has chosen another policy or a long slice keeps it.
inline void shorten_slice(int tid) {
  constexpr uint64_t kSliceNanoseconds = 500'000;  // Longer than that of the workers which it waits for.
  constexpr uint64_t kLongestDefaultNanoseconds = 3'000'000;
  constexpr uint64_t kKeepPolicy = 8;
  SchedulingAttributes attributes;
  if (syscall(SYS_sched_getattr, tid, &attributes, sizeof attributes, 0) != 0 ||
      attributes.policy != SCHED_OTHER || attributes.runtime <= kSliceNanoseconds ||
      attributes.runtime > kLongestDefaultNanoseconds) {
    return;
  }
  attributes.flags |= kKeepPolicy;
  attributes.runtime = kSliceNanoseconds;
  syscall(SYS_sched_setattr, tid, &attributes, 0);
}

// A thread's nice value, relative to that with which its process began. New threads inherit it.
enum class Precedence : int8_t {
  ordinary = 0,               // Bulk work.
  stores_pages = -9,          // A donor's bulk work. Writes wait for it, so repairs must not crowd it out.
  serves_waiters_soon = -10,  // Heartbeats, quotas, attaching, status, and a donor's further pullers.
  repairs = -15,              // A donor's first puller, which weighs as much as four of its bulk threads.
  serves_waiters = -20,
};

// For the calling thread. All but ordinary ones also get a short slice, to preempt others when they wake.
// The nice value falls only with CAP_SYS_NICE.
inline void set_precedence(Precedence precedence) {
  constexpr uint64_t kShortestSliceNanoseconds = 100'000;
  static const int first_nice = getpriority(PRIO_PROCESS, getpid());
  SchedulingAttributes attributes{.nice = getpriority(PRIO_PROCESS, 0)};
  if (precedence != Precedence::ordinary) attributes.runtime = kShortestSliceNanoseconds;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
  setpriority(PRIO_PROCESS, 0, first_nice + static_cast<int>(precedence));
}

// Gives this process's session the weight of one program for each core but the first, and of nine at most,
// unless it is somebody else's session too. More would harm services: bulk threads use the weight too, and
// keep a woken thread from its core. It counts where no cgroup divides the processors; elsewhere the unit's
// CPUWeight does. It takes CAP_SYS_NICE.
inline void weigh_own_session() {
  constexpr double kWeightOfNiceStep = 1.25;
  const unsigned programs = std::clamp(usable_cores(), 2U, 10U) - 1;
  if (getsid(0) == getpid())
    std::ofstream("/proc/self/autogroup") << -std::lround(std::log(programs) / std::log(kWeightOfNiceStep));
}

}  // namespace farfence
