#include "cli/local/process.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>

#include "base/fd.h"
#include "base/process.h"
#include "net/waiter.h"

namespace farfence::cli {
namespace {

constexpr int kLockFd = 3;
constexpr int kDirectoryFd = 4;
constexpr Duration kGrace = 3s;

// Runs between fork and exec, so it only makes system calls.
[[noreturn]] void become_daemon(char* const* argv, const char* dir, const char* lock_path,
                                const char* log_path) {
  setsid();
  close_range(0, ~0U, 0);  // A pipe left open would keep the starter's caller waiting.
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  const struct flock whole{.l_type = F_WRLCK};
  if (open("/dev/null", O_RDONLY) == STDIN_FILENO &&
      open(log_path, O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW, 0644) == STDOUT_FILENO &&
      dup(STDOUT_FILENO) == STDERR_FILENO && open(lock_path, O_WRONLY | O_CREAT, 0600) == kLockFd &&
      fcntl(kLockFd, F_SETLK, &whole) == 0 && open(dir, O_RDONLY) == kDirectoryFd &&
      flock(kDirectoryFd, LOCK_SH) == 0 && chdir("/") == 0) {
    execv(argv[0], argv);
  }
  _exit(127);
}

bool ended_by(const Fd& process, Instant deadline) {
  while (net::wait_readable({process.get()}, deadline) == 0) {
    if (clock_now() >= deadline) return false;
  }
  return true;
}

}  // namespace

Result<pid_t> spawn_daemon(std::vector<std::string> arguments, const std::filesystem::path& dir,
                           const std::filesystem::path& lock, const std::filesystem::path& log) {
  arguments.insert(arguments.begin(), this_program());
  const std::vector<char*> argv = argv_of(arguments);
  const pid_t pid = fork();
  if (pid < 0) return fail_errno("cannot start a process");
  if (pid == 0) become_daemon(argv.data(), dir.c_str(), lock.c_str(), log.c_str());
  return pid;
}

std::filesystem::path directory_of(pid_t daemon) {
  return fmt::format("/proc/{}/fd/{}", daemon, kDirectoryFd);
}

std::optional<pid_t> holder_of(const std::filesystem::path& lock) {
  const Fd file(open(lock.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock held{.l_type = F_WRLCK};
  if (!file || fcntl(file.get(), F_GETLK, &held) != 0 || held.l_type == F_UNLCK || held.l_pid <= 0) return {};
  return held.l_pid;
}

Result<> stop_processes(const std::vector<pid_t>& pids) {
  std::vector<Fd> processes;
  for (const pid_t pid : pids) {
    Fd process = open_pidfd(pid);
    if (process && send_signal(process, SIGTERM) && send_signal(process, SIGCONT)) {
      processes.push_back(std::move(process));
    } else if (errno != ESRCH) {
      return fail_errno("cannot stop process {}", pid);
    }
  }
  const Instant deadline = clock_now() + kGrace;
  for (const Fd& process : processes) {
    if (!ended_by(process, deadline)) send_signal(process, SIGKILL);
  }
  for (const Fd& process : processes) ended_by(process, kNever);
  return {};
}

}  // namespace farfence::cli
