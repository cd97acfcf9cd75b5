#include "base/side_thread.h"

#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/proc_files.h"
#include "base/thread_room.h"

namespace farfence {
namespace {

constexpr Duration kBetweenLooks = 10ms;
constexpr Duration kRelieveAfter = 20ms;
constexpr Duration kStuckAfter = 1s;

void leave_signals_to_others() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
}

}  // namespace

SideThread::SideThread(std::function<void()> work) {
  const auto task = std::make_shared<std::pair<std::function<void()>, std::promise<void>>>();
  task->first = std::move(work);
  ended_ = task->second.get_future();
  const auto run = [task] {
    std::exchange(task->first, {})();
    task->second.set_value();
  };
  try {
    require_room_for_thread();
    std::promise<bool> has_heap;
    std::future<bool> has_begun = has_heap.get_future();
    std::thread([run, tid = tid_, has_heap = std::move(has_heap)]() mutable {
      leave_signals_to_others();
      if (!begin_thread("side")) return has_heap.set_value(false);
      has_heap.set_value(true);
      *tid = gettid();
      run();
    }).detach();
    if (!has_begun.get()) throw std::system_error(ENOMEM, std::generic_category());
  } catch (const std::system_error&) {
    run();
  }
}

bool SideThread::await_end(Duration patience) {
  while (ended_.wait_for(kBetweenLooks) != std::future_status::ready) {
    const Instant now = clock_now();
    const std::string status = "/proc/self/task/" + std::to_string(*tid_) + "/status";
    const bool runs = *tid_ == 0 || word_in(status, "State:") == "R";
    const uint64_t waits = number_in(status, "voluntary_ctxt_switches:");
    if (std::exchange(waits_, waits) != waits || runs) {
      waiting_since_ = clock_now();
    } else if (waiting_since_ <= now - patience) {
      return false;
    }
  }
  return true;
}

void run_on_the_side(std::vector<std::function<void()>> tasks, size_t threads, Duration patience) {
  struct Round {
    std::vector<std::function<void()>> tasks;
    std::atomic<size_t> next = 0;
  };
  const auto round = std::make_shared<Round>(std::move(tasks));
  const auto work = [round] {
    for (size_t index = round->next++; index < round->tasks.size(); index = round->next++)
      std::exchange(round->tasks[index], {})();
  };
  while (round->next < round->tasks.size()) {
    std::list<SideThread> workers;
    while (workers.size() < std::max<size_t>(threads, 1) && round->next < round->tasks.size())
      workers.emplace_back(work);
    for (SideThread& worker : workers) worker.await_end(patience);
  }
}

Lookers& Lookers::common() {
  static Lookers lookers;
  return lookers;
}

void Lookers::leave_out_the_stuck(std::vector<int>& pids) {
  const std::lock_guard lock(mutex_);
  stuck_.remove_if([](const Looker& looker) { return looker.thread.has_ended(); });
  for (const Looker& looker : stuck_) std::erase(pids, looker.pid->load());
}

void Lookers::look_into_each(std::vector<int> pids, std::function<void(int pid)> look) {
  leave_out_the_stuck(pids);
  struct Round {
    std::vector<int> pids;
    std::function<void(int)> look;
    std::atomic<size_t> next = 0;
  };
  const auto round = std::make_shared<Round>();
  round->pids = std::move(pids);
  round->look = std::move(look);
  std::list<Looker> lookers;
  while (round->next < round->pids.size()) {
    const auto pid = std::make_shared<std::atomic<int>>();
    lookers.push_back({pid, SideThread([round, pid] {
                         for (size_t index = round->next++; index < round->pids.size(); index = round->next++)
                           round->look(*pid = round->pids[index]);
                       })});
    lookers.back().thread.await_end(kRelieveAfter);
  }
  lookers.remove_if([](Looker& looker) { return looker.thread.await_end(kStuckAfter); });
  const std::lock_guard lock(mutex_);
  stuck_.splice(stuck_.end(), lookers);
}

std::vector<int> processes_that(std::vector<int> pids, std::function<bool(int pid)> test) {
  std::vector<int> passed;
  for (const auto& [pid, passes] : Lookers::common().look_into(std::move(pids), std::move(test))) {
    if (passes) passed.push_back(pid);
  }
  return passed;
}

}  // namespace farfence
