#pragma once

#include <sched.h>

#include <atomic>
#include <thread>
#include <vector>

#include "base/result.h"
#include "base/thread_room.h"
#include "base/time.h"

namespace farfence::host {

// Keeps idle cores from halting, with a thread on each that gives way to any other.
//
// A guest's scheduler takes a halted core for one that the hypervisor has taken away, so it wakes threads on
// busy cores instead. On a quiet, full host this takes a sixth off the services' access p99. It is off by
// default because it burns every idle core, slows scans by a quarter, leaves the query p99 as it was, and
// on a busy machine more than doubles that. Turn it on in a quiet virtual machine where only the time of
// single accesses matters. See journal/lost-cores.md.
class AwakeCores {
 public:
  ~AwakeCores() { change_to(State::ended); }

  // On every core that the calling thread may use.
  Result<> start() try {
    cpu_set_t usable;
    sched_getaffinity(0, sizeof usable, &usable);
    for (int core = 0; core < CPU_SETSIZE; ++core) {
      if (!CPU_ISSET(core, &usable)) continue;
      require_room_for_thread();
      threads_.emplace_back([this, core] { spin_on(core); });
    }
    return {};
  } catch (const std::system_error& error) {
    return fail("cannot start a thread for each core: {}", error.what());
  }

  void set_wanted(bool wanted) { change_to(wanted ? State::spinning : State::resting); }

  // The processor time that its threads have had since the last call.
  Duration take_time_spent() {
    Duration spent{};
    for (std::jthread& thread : threads_) {
      clockid_t clock = 0;
      if (timespec time{};
          pthread_getcpuclockid(thread.native_handle(), &clock) == 0 && clock_gettime(clock, &time) == 0)
        spent += std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    }
    return spent - std::exchange(spent_, spent);
  }

 private:
  enum class State : int { resting, spinning, ended };

  void change_to(State state) {
    if (state_.exchange(state) != state) state_.notify_all();
  }

  void spin_on(int core) {
    pthread_setname_np(pthread_self(), "awake");
    cpu_set_t only{};
    CPU_SET(core, &only);
    const sched_param none{};
    if (sched_setaffinity(0, sizeof only, &only) != 0 || sched_setscheduler(0, SCHED_IDLE, &none) != 0)
      return;
    for (State state; (state = state_) != State::ended;) {
      if (state == State::resting) state_.wait(state);
      sched_yield();
    }
  }

  std::atomic<State> state_ = State::resting;
  Duration spent_{};
  std::vector<std::jthread> threads_;
};

}  // namespace farfence::host
