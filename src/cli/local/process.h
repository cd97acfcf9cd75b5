// Daemons that outlive their starter. Each holds a lock on a file while it lives, and the kernel says who
// holds it, so there is no pid file to go stale and no stranger to signal by mistake.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"

namespace farfence::cli {

// Starts this program in a session of its own, appending its output to `log`. It holds a shared lock on
// `dir`, which keeps systemd from cleaning that as an old temporary folder.
Result<pid_t> spawn_daemon(std::vector<std::string> arguments, const std::filesystem::path& dir,
                           const std::filesystem::path& lock, const std::filesystem::path& log);

std::optional<pid_t> holder_of(const std::filesystem::path& lock);

// Asks them all to stop, kills those that have not within a few seconds, and returns once they are gone.
Result<> stop_processes(const std::vector<pid_t>& pids);

// A link to the `dir` that it was spawned with, wherever that has been moved.
std::filesystem::path directory_of(pid_t daemon);

}  // namespace farfence::cli
