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
    if (const uint64_t time = number_in(thread->path() / "schedstat"); time != UINT64_MAX)
      runners[std::stoi(thread->path().filename())] = Duration(time);
  }
  return runners;
}

// Any thread counts, since it may hold a lock that the others wait for.
bool HangWatch::is_starved(Runners runners, Duration gap) {
  const Runners before = std::exchange(runners_, std::move(runners));
  return std::ranges::any_of(runners_, [&](const auto& runner) {
    const auto earlier = before.find(runner.first);
    return earlier != before.end() && runner.second - earlier->second < gap / 100;
  });
}

}  // namespace farfence::cli
