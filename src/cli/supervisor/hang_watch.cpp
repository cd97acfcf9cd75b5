#include "cli/supervisor/hang_watch.h"

#include <fmt/format.h>

#include "base/proc_files.h"

namespace farfence::cli {

HangWatch::Runners HangWatch::runners_of(pid_t process) {
  Runners runners;
  std::error_code ended;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), ended), end;
       thread != end; thread.increment(ended)) {
    if (word_in(thread->path() / "status", "State:") != "R") continue;
    if (word_in(thread->path() / "comm") == "awake") continue;  // These want a core only if it is idle.
    if (const uint64_t time = number_in(thread->path() / "schedstat"); time != UINT64_MAX)
      runners[std::stoi(thread->path().filename())] = Duration(time);
  }
  return runners;
}

// Any thread counts, since it may hold a lock that the others wait for.
Duration HangWatch::time_without_a_core(Runners runners, Duration gap) {
  const Runners before = std::exchange(runners_, std::move(runners));
  Duration least_had = gap;
  for (const auto& [thread, time] : runners_) {
    if (const auto earlier = before.find(thread); earlier != before.end())
      least_had = std::min(least_had, time - earlier->second);
  }
  return gap - least_had;
}

}  // namespace farfence::cli
