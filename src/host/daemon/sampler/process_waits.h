#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "channel/channel.h"
#include "host/daemon/arena/last_faults.h"
#include "host/daemon/sampler/stillness.h"
#include "host/daemon/stalls/sleep_timer.h"
#include "host/paging/wait.h"

namespace farfence::host {

class ServedProcess;

// One process's waits as they are seen from outside. Its partition may know nothing of them, because its
// threads are stuck or have missed something.
class ProcessWaits {
 public:
  static constexpr Duration kBetweenLooks = 500ms;

  void look(ServedProcess& process, Instant now);
  // The longest of those seen here and the one that its partition reports.
  [[nodiscard]] Wait longest(const ServedProcess& process, Wait reported, Instant now) const;

 private:
  // A thread's latest fault, which it may have reported any number of times.
  struct Access {
    Page page = 0;
    Stillness stillness;
    std::string task;  // The thread's folder in /proc.
  };

  void look_at_threads(const ServedProcess& process, const LastFaults::ByThread& reported, bool any_sleeps,
                       Instant now);
  void review_trip(ServedProcess& process, const LastFaults::ByThread& reported);
  [[nodiscard]] Wait oldest_access(const channel::Holds& holds, Wait reported, Instant now) const;

  Instant first_look_ = kNever;
  Instant calm_before_restart_ = kNever;
  Stillness fork_;
  Stillness call_;
  Stillness faults_;  // Threads sleep, and no report is read.
  std::map<int, Access> accesses_;
  std::vector<Access> lasting_;  // Those that two looks have found unfinished, the oldest first.
  TripEstimate trip_;
  std::shared_ptr<SleepTimer> sleep_timer_;
  int timed_thread_ = 0;
};

}  // namespace farfence::host
