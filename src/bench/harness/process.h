#pragma once

#include <sys/types.h>

#include <csignal>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/process.h"
#include "base/time.h"

namespace farfence::bench {

using Command = std::vector<std::string>;

inline Command operator+(Command first, const Command& rest) {
  first.insert(first.end(), rest.begin(), rest.end());
  return first;
}

// The scheduler shares the processor among sessions first, and then among a session's threads.
enum class Session : bool { inherited, own };

// A child in its own process group, which is killed with this object. Ctrl-C reaches only the benchmark.
class Process {
 public:
  // The child has `fd` under the number `child_fd`.
  Process(const Command& command, int fd, int child_fd, Session session = Session::inherited);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  [[nodiscard]] pid_t pid() const { return pid_; }
  void terminate() const;
  // How it ended ("exited with status 3"), which is empty for success. Nothing if it is still running.
  std::optional<std::string> wait(Duration patience);

 private:
  pid_t pid_ = 0;
  Fd pidfd_;
  std::optional<std::string> ending_;
};

// Runs a command to its end, even through an interrupt, and gives its output. Its exit status must be zero,
// unless `any_status` is set.
std::string output_of(const Command& command, bool any_status = false);
// The same for a long command, which an interrupt ends.
std::string awaited_output_of(const Command& command);
// How long a command takes to succeed.
Duration time_of(const Command& command);

// Kills processes that need not be children, and returns once they are gone.
void kill_together(const std::vector<pid_t>& pids, int signal = SIGKILL);

// None if it has ended.
std::vector<pid_t> threads_of(pid_t pid);
// Those of its first thread.
std::vector<pid_t> children_of(pid_t pid);

// Anonymous memory, as the kernel counts it.
uint64_t resident_bytes_of(pid_t pid);
// A size in /proc/PID/status, such as VmHWM.
uint64_t status_bytes_of(pid_t pid, const std::string& field);

std::filesystem::path new_temporary_folder();

// A new temporary folder, removed with this object.
class ScratchFolder {
 public:
  ScratchFolder() : path_(new_temporary_folder()) {}
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

// Zeroed memory for a child to map.
Fd new_shared_file(size_t bytes);

}  // namespace farfence::bench
