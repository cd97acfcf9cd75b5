// A thread in a system call stops only once the call has ended, and the call may need frames. But the evictor
// that would free them stops at once. So the daemon, as a debugger can, lets farfence's own threads run on
// until all the others have stopped.
#pragma once

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <memory>
#include <thread>

#include "base/proc_files.h"
#include "base/side_thread.h"
#include "host/daemon/sampler/readings.h"

namespace farfence::host {

// For one process.
class StopEscort {
 public:
  // Call now and then while an order is unfinished.
  // When a tracing thread ends, the kernel lets its tracees go, and stops them again if the stop still holds.
  void look(int pid, int evictor_tid) {
    if (tracer_ && !tracer_->has_ended()) return;
    const std::string status = fmt::format("/proc/{}/task/{}/status", pid, evictor_tid);
    if (word_in(status, "State:") != "T") return;
    const uint64_t sleeps = number_in(status, "voluntary_ctxt_switches:");
    const bool may_die_of_tracing = word_in("/proc/self/status", "Seccomp:") == "2";
    if (std::exchange(sleeps_, sleeps) == sleeps || may_die_of_tracing) return;
    tracer_ = std::make_shared<SideThread>([pid, caller = gettid()] {
      while (gettid() != caller && continue_evicting_threads(pid) && are_tracees_running())
        std::this_thread::sleep_for(kBetweenLooks);
    });
  }

 private:
  static constexpr Duration kBetweenLooks = 20ms;

  // False if the program's own threads have all stopped.
  static bool continue_evicting_threads(int pid) {
    std::vector<int> stopped;
    bool is_needed = false;
    std::error_code gone;
    for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), gone), end; task != end;
         task.increment(gone)) {
      const std::string state = word_in(task->path() / "status", "State:");
      if (!is_evicting_thread(*task)) {
        is_needed |= state == "R" || state == "S" || state == "D";
      } else if (state == "T") {
        stopped.push_back(std::stoi(task->path().filename()));
      }
    }
    if (!is_needed) return false;
    for (const int tid : stopped) {
      if (ptrace(PTRACE_SEIZE, tid, nullptr, long{PTRACE_O_TRACEEXEC}) == 0)
        ptrace(PTRACE_CONT, tid, nullptr, nullptr);
    }
    return true;
  }

  // Assistants come and go. A tracee halts for its tracer at a signal or an `exec`, or when its process is
  // continued. To take that report would discard the signal.
  static bool are_tracees_running() {
    constexpr int kOwnTracees = WNOHANG | __WALL | __WNOTHREAD;
    for (siginfo_t report{}; waitid(P_ALL, 0, &report, WEXITED | WNOWAIT | kOwnTracees) == 0; report = {}) {
      if (report.si_pid == 0 || report.si_code == CLD_TRAPPED) return report.si_pid == 0;
      waitpid(report.si_pid, nullptr, kOwnTracees);
    }
    return false;
  }

  std::shared_ptr<SideThread> tracer_;
  uint64_t sleeps_ = 0;  // The evictor's, which tell one stop from the next.
};

}  // namespace farfence::host
