#pragma once

#include <sched.h>

#include <optional>

#include "base/scheduling.h"
#include "base/side_thread.h"

namespace farfence::cli {

// A guest cannot see that its hypervisor has taken a core away. Threads whose timers or wake-ups are there
// seem to sleep, and those that wait for it seem to work. But a thread that moves there does not come back.
class RollCall {
 public:
  // Whether the last call still waits for some core. Otherwise it calls each that the process may use.
  bool misses_a_core_of(pid_t process) {
    if (caller_ && !caller_->has_ended()) return true;
    caller_.emplace([process] {
      set_precedence(Precedence::serves_waiters);
      cpu_set_t cores{};
      sched_getaffinity(process, sizeof cores, &cores);
      for (int core = 0; core < CPU_SETSIZE; ++core) {
        cpu_set_t only{};
        CPU_SET(core, &only);
        if (CPU_ISSET(core, &cores)) sched_setaffinity(0, sizeof only, &only);
      }
    });
    return false;
  }

 private:
  std::optional<SideThread> caller_;
};

}  // namespace farfence::cli
