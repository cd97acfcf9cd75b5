#include "host/daemon/processes/launchers.h"

#include <sys/syscall.h>

#include <fstream>

namespace farfence::host {
namespace {

constexpr Duration kLookEvery = 500ms;

bool only_waits_for_children(const ClientRecord& client) {
  std::error_code gone;
  size_t waiting = 0;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", client.pid), gone), end;
       thread != end; thread.increment(gone)) {
    if (thread->path().filename() == std::to_string(client.evictor_tid)) continue;
    long call = -1;
    std::ifstream(thread->path() / "syscall") >> call;
    if (call != SYS_wait4 && call != SYS_waitid) return false;
    ++waiting;
  }
  return waiting != 0 && !gone;
}

}  // namespace

Instant pass_over_launchers(const Processes& processes, Instant now) {
  for (const auto& process : processes.list()) {
    const ServedProcess::Origin& origin = process->origin();
    CacheRun& run = *origin.run->cache;
    if (process->frames().reserved() != 0 && run.possible_launcher() == process->pid())
      run.judge_launcher(process->pid(), only_waits_for_children(origin.replicas->record.client));
  }
  return now + kLookEvery;
}

}  // namespace farfence::host
