#pragma once

#include <sched.h>

#include <atomic>
#include <deque>
#include <memory>
#include <optional>

#include "base/result.h"
#include "base/time.h"
#include "host/daemon/arena/record_ring.h"

namespace farfence::host {

// What each of the machine's cores is running, by the kernel's record of its last context switch. Safe for
// any thread.
class CoreWatch {
 public:
  // Everyone shares one, since it adds a little to every context switch for as long as it lasts. It can
  // block.
  static Result<std::shared_ptr<CoreWatch>> shared();

  // For a thread that was last on the core `near`: the allowed core of that package which fell idle last, and
  // so is quickest to wake. Nothing if the thread is running. No two callers get the same.
  std::optional<uint32_t> take_idle_core(int tid, const cpu_set_t& allowed, uint32_t near);

 private:
  struct Switch {
    [[nodiscard]] int running() const {
      return (header.misc & PERF_RECORD_MISC_SWITCH_OUT) != 0 ? other_tid : tid;
    }

    perf_event_header header;
    int other_pid, other_tid;
    int pid, tid;
    Instant time;
  };

  struct Core {
    // The kernel interrupts the core each time that the ring is full.
    RecordRing<Switch, 16 * kPageBytes> switches;
    std::optional<uint64_t> package;  // None if it is not watched.
    std::atomic<uint64_t> taken_at_head = UINT64_MAX;
  };

  Result<> watch();

  std::deque<Core> cores_;
};

}  // namespace farfence::host
