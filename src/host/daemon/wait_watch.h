#pragma once

#include <list>
#include <map>
#include <mutex>

#include "host/daemon/processes/processes.h"
#include "host/daemon/stalls/stop_escort.h"

namespace farfence::host {

// Watches from outside for waits that a partition may know nothing of, because its threads are stuck or have
// missed something, or because there is no partition yet. A stopped or frozen process awaits nothing.
// Safe for any thread, but only one may tick.
class WaitWatch {
 public:
  struct Attaching {
    Name run;  // Empty if the door has yet to take the caller from its queue.
    int pid = 0;
    Instant since = kNever;
  };
  using Handshake = std::list<Attaching>::const_iterator;

  WaitWatch(const Processes& processes, int door_socket) : processes_(processes), door_socket_(door_socket) {}

  // Returns when to call again.
  Instant tick(Instant now);

  void on_accepted() { ++accepted_; }
  Handshake begin_handshake(const Attaching& attaching);
  void end_handshake(Handshake handshake);

  // The process's longest wait, of those seen here and the one that its partition reports.
  [[nodiscard]] Wait longest(const ServedProcess& process, Wait reported, Instant now) const;
  [[nodiscard]] Attaching longest_attaching() const;

 private:
  // Since when something has been awaited, with no change in a count of its progress.
  struct Standstill {
    uint64_t count = 0;
    Instant since = kNever;

    void observe(bool awaited, uint64_t progress);
    [[nodiscard]] Instant since_if_still(uint64_t progress) const {
      return progress == count ? since : kNever;
    }
  };
  // A thread's latest fault, which it may have reported any number of times.
  struct Access {
    Page page = 0;
    Standstill standstill;
    std::string task;  // The thread's folder in /proc.
  };
  struct Watched {
    Instant first_look = kNever;
    Instant calm_before_restart = kNever;
    Standstill fork;
    Standstill call;
    Standstill faults;  // Threads sleep, and no report is read.
    std::map<int, Access> accesses;
    std::vector<Access> lasting;  // Those that two looks have found unfinished, the oldest first.
    StopEscort escort;

    void look(ServedProcess& process, Instant now);
    void look_at_threads(ServedProcess& process, bool any_sleeps, Instant now);
    [[nodiscard]] Wait longest(const ServedProcess& process, Wait reported, Instant now) const;
    [[nodiscard]] Wait oldest_access(const channel::Holds& holds, Wait reported, Instant now) const;
  };

  const Processes& processes_;
  const int door_socket_;
  std::atomic<uint64_t> accepted_ = 0;

  mutable std::mutex mutex_;  // Not held over /proc, which can block.
  std::map<uint64_t, std::shared_ptr<const Watched>> by_channel_;
  Standstill door_queue_;
  std::list<Attaching> handshakes_;  // The oldest first.
};

}  // namespace farfence::host
