// An evictor's test for held pages sleeps with locks that every other evictor on the machine needs. If its
// priority or its cgroup then keeps it from a core, they all wait. So they do for one that is preempted while
// it reads under RCU, since the test waits for a grace period. The kernel passes no priority on in either
// case, so the daemon does. See journal/lent-priority.md.
#pragma once

#include <map>
#include <vector>

#include "host/daemon/processes/processes.h"

namespace farfence::host {

// For one thread.
class LockHolders {
 public:
  explicit LockHolders(Processes& processes) : processes_(processes) {}

  // Returns when to call again.
  Instant tick(Instant now);

 private:
  struct Watched {
    [[nodiscard]] std::vector<int> evicting_threads() const;

    int pid = 0;
    int evictor_tid = 0;
    bool has_assistants = false;
    bool is_newly_taken_over = false;
    uint64_t last_order = 0;
    uint64_t awaited_order = 0;  // The oldest that is not done, if any.
    Instant awaited_since{};
  };

  // Returns whether any process has had an order to carry out since the last time.
  bool read_orders(Instant now);

  Processes& processes_;
  std::map<uint64_t, Watched> by_evictor_;
  Instant alert_until_{};
  bool is_grace_period_awaited_ = false;  // By an evictor whose order is late.
};

}  // namespace farfence::host
