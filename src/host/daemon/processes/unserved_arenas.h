#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "host/daemon/arena/userfault.h"

namespace farfence::host {

// For what is in an address space whose evictor has ended.
inline constexpr Duration kTimeToLeave = 1s;

// The test may outlast this call: see base/side_thread.h.
void kill_unserved(std::vector<int> pids, std::function<bool(int pid)> is_unserved);

// Address spaces that have far memory and no partition: children of fork that were not adopted, and those of
// ended processes, which a child of vfork may still be in. Nothing will fetch their absent pages, so whatever
// runs in them is killed.
class UnservedArenas {
 public:
  // From any thread, once no worker uses the arena. `owner` is zero for a child of fork, which is killed at
  // once. Otherwise it is spared, since it may be in exec, and the others have a moment to follow it.
  void add(std::shared_ptr<Userfault> arena, int owner = 0);

 private:
  struct Entry {
    std::shared_ptr<Userfault> arena;
    int owner = 0;
    Instant since;
    Instant due;
    std::vector<Page> marks;
  };

  void run(const std::stop_token& stop);
  bool mark(Entry& entry);
  static void kill_occupants(const Entry& entry);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<Entry> added_;
  // Of its own, since reading another process's /proc can block.
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace farfence::host
