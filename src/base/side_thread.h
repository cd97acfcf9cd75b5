// A process can hold the lock of its address space for ever, as when it waits for a file server. Whoever
// reads its memory, its mappings or its page map then waits too, so a daemon leaves that to a thread on the
// side.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "base/time.h"

namespace farfence {

// Work that may never end. It goes on when this is destroyed, so it must own whatever it uses.
class SideThread {
 public:
  // If no thread can be started, the caller does the work.
  explicit SideThread(std::function<void()> work);

  [[nodiscard]] bool has_ended() const { return ended_.wait_for(0s) == std::future_status::ready; }
  // Waits for the end, or returns false once one of its waits has lasted that long.
  bool await_end(Duration patience);

 private:
  std::shared_ptr<std::atomic<int>> tid_ = std::make_shared<std::atomic<int>>();
  std::future<void> ended_;
  uint64_t waits_ = 0;
  Instant waiting_since_ = kNever;
};

// Begins the tasks in order, on so many threads on the side. Returns when each has ended or is stuck, as
// `await_end` judges that. One that is stuck holds up no other.
void run_on_the_side(std::vector<std::function<void()>> tasks, size_t threads, Duration patience);

// Looks into processes on threads on the side, and passes over one in which an earlier look of its own is
// still stuck. Safe for any thread.
class Lookers {
 public:
  // The set that serves whoever reads processes' memory or mappings, since those looks get stuck together.
  static Lookers& common();

  // Calls `look` for each process, and returns when those calls have ended or are stuck.
  void look_into_each(std::vector<int> pids, std::function<void(int pid)> look);

  // What each of those calls returned. A process that is stuck has no entry.
  template <typename Look>
  auto look_into(std::vector<int> pids, Look look) {
    struct Shared {
      std::mutex mutex;
      std::map<int, std::invoke_result_t<Look, int>> seen;
    };
    const auto shared = std::make_shared<Shared>();
    look_into_each(std::move(pids), [shared, look = std::move(look)](int pid) {
      auto sight = look(pid);
      const std::lock_guard lock(shared->mutex);
      shared->seen.emplace(pid, std::move(sight));
    });
    const std::lock_guard lock(shared->mutex);
    return std::exchange(shared->seen, {});
  }

 private:
  struct Looker {
    std::shared_ptr<std::atomic<int>> pid;
    SideThread thread;
  };

  void leave_out_the_stuck(std::vector<int>& pids);

  std::mutex mutex_;
  std::list<Looker> stuck_;
};

// Those that are seen to pass the test.
std::vector<int> processes_that(std::vector<int> pids, std::function<bool(int pid)> test);

}  // namespace farfence
