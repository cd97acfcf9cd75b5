#include "bench/harness/process.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <iterator>

#include "base/geometry.h"
#include "bench/harness/pace.h"
#include "bench/must.h"
#include "net/waiter.h"

namespace farfence::bench {
namespace {

constexpr Duration kCommandPatience = 10min;  // `up` waits for large donors to take their memory.

Fd watch(pid_t pid) {
  Fd pidfd = open_pidfd(pid);
  must(pidfd.get(), "watch a process");
  return pidfd;
}

std::string describe_ending(int status) {
  if (WIFSIGNALED(status)) return fmt::format("was killed by SIG{}", sigabbrev_np(WTERMSIG(status)));
  return status == 0 ? "" : fmt::format("exited with status {}", WEXITSTATUS(status));
}

template <typename Wait>
std::string capture(const Command& command, bool any_status, Wait wait) {
  const Fd file(must(memfd_create("output", MFD_CLOEXEC), "capture a command's output"));
  Process process(command, file.get(), STDOUT_FILENO);
  const std::optional<std::string> ending = wait(process);
  if (!ending || (!ending->empty() && !any_status)) {
    give_up("`{}` {}", fmt::join(command, " "), ending.value_or("did not finish"));
  }
  std::string output(lseek(file.get(), 0, SEEK_END), '\0');
  must(pread(file.get(), output.data(), output.size(), 0), "read a command's output");
  return output;
}

}  // namespace

Process::Process(const Command& command, int fd, int child_fd, Session session) {
  const std::vector<char*> argv = argv_of(command);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, fd, child_fd);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, session == Session::own ? POSIX_SPAWN_SETSID : POSIX_SPAWN_SETPGROUP);
  const int error = posix_spawnp(&pid_, argv[0], &actions, &attributes, argv.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) give_up("cannot start {}: {}", command[0], std::generic_category().message(error));
  pidfd_ = watch(pid_);
}

Process::~Process() {
  if (ending_) return;
  kill(-pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void Process::terminate() const {
  if (!ending_) kill(pid_, SIGTERM);
}

std::optional<std::string> Process::wait(Duration patience) {
  const Instant deadline = clock_now() + patience;
  while (!ending_) {
    int status = 0;
    if (must(waitpid(pid_, &status, WNOHANG), "wait for a child") == pid_) {
      ending_ = describe_ending(status);
    } else if (clock_now() < deadline) {
      net::wait_readable({pidfd_.get()}, deadline);
    } else {
      break;
    }
  }
  return ending_;
}

std::string output_of(const Command& command, bool any_status) {
  return capture(command, any_status, [](Process& process) { return process.wait(kCommandPatience); });
}

std::string awaited_output_of(const Command& command) {
  return capture(command, /*any_status=*/false, [&](Process& process) {
    await(command.front(), [&] { return process.wait(0s).has_value(); });
    return process.wait(0s);
  });
}

Duration time_of(const Command& command) {
  const Instant start = clock_now();
  output_of(command);
  return clock_now() - start;
}

void kill_together(const std::vector<pid_t>& pids, int signal) {
  std::vector<Fd> dying;
  for (const pid_t pid : pids) {
    dying.push_back(watch(pid));
    must(kill(pid, signal), "kill a process");
  }
  for (const Fd& pidfd : dying) net::wait_readable({pidfd.get()}, clock_now() + kCommandPatience);
}

std::vector<pid_t> threads_of(pid_t pid) {
  std::vector<pid_t> threads;
  std::error_code gone;
  for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), gone)) {
    threads.push_back(std::stoi(entry.path().filename()));
  }
  return threads;
}

std::vector<pid_t> children_of(pid_t pid) {
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", pid));
  return {std::istream_iterator<pid_t>(children), {}};
}

uint64_t resident_bytes_of(pid_t pid) {
  uint64_t mapped = 0;
  uint64_t resident = 0;
  uint64_t shared = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> mapped >> resident >> shared;
  return (resident - shared) * kPageBytes;
}

uint64_t status_bytes_of(pid_t pid, const std::string& field) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field + ':')) return std::stoull(line.substr(field.size() + 1)) * 1024;
  }
  give_up("process {} has no {}", pid, field);
}

std::filesystem::path new_temporary_folder() {
  std::string path = std::filesystem::temp_directory_path() / "farfence-bench-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) give_up("{}", fail_errno("cannot make {}", path).value());
  return path;
}

ScratchFolder::~ScratchFolder() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

Fd new_shared_file(size_t bytes) {
  Fd file(must(memfd_create("farfence-bench", MFD_CLOEXEC), "make shared memory"));
  must(ftruncate(file.get(), static_cast<off_t>(bytes)), "size shared memory");
  return file;
}

}  // namespace farfence::bench
