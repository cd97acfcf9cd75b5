#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <stop_token>

#include "base/result.h"
#include "host/daemon/bell.h"

namespace farfence::host {

struct Run;

// Carries out the births and ends of processes, one at a time. Safe for any thread.
//
// Runs take turns, so a chore waits for at most one of each other run. Within a run ends come first, or a
// process that forks in a loop would fill the donors with dead children.
class Tender {
 public:
  using Chore = std::function<void()>;

  Tender();

  // `end` is due once `pidfd` is readable. That must stay open until then.
  Result<> watch(const Run* run, int pidfd, Chore end);
  // These keep their order within a run.
  void add(const Run* run, Chore chore);

  // False if there was no chore. Only one thread may call these two.
  bool step();
  void serve(const std::stop_token& stop);

  // Whether some watched process has ended, and its chore is not yet over.
  [[nodiscard]] bool has_ends() const { return pidfds_.readable() || ends_ != 0; }

 private:
  struct Queue {
    const Run* run = nullptr;
    std::deque<Chore> ends;
    std::deque<Chore> others;
  };

  Queue& queue_of(const Run* run);
  void collect_ends();

  Fd pidfds_;
  Bell bell_;
  std::atomic<size_t> ends_ = 0;

  std::mutex mutex_;
  std::map<int, std::pair<const Run*, Chore>> watched_;
  std::list<Queue> queues_;  // In the order of their turns. None is empty.
};

}  // namespace farfence::host
