#include "cli/supervisor/supervisor.h"

#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <systemd/sd-daemon.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/log_writer.h"
#include "base/process.h"
#include "base/scheduling.h"
#include "cli/supervisor/hang_watch.h"
#include "cli/supervisor/post.h"

namespace farfence::cli {
namespace {

constexpr Duration kShortestRest = 50ms;  // Between two starts of a successor.
constexpr Duration kLongestRest = 1min;

std::vector<std::string> own_command_line() {
  std::vector<std::string> words;
  std::ifstream file("/proc/self/cmdline");
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  return words;
}

// By the name that this process was started with, which may lead to another release by now.
Result<pid_t> start_own_program(const std::vector<std::string>& words) {
  const auto* const path = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);  // To an empty one.
  pid_t child = 0;
  errno = posix_spawn(&child, path, nullptr, &attributes, argv_of(words).data(), environ);
  if (errno != 0) return fail_errno("cannot start {}", path);
  return child;
}

std::string describe_end(int status) {
  if (WIFSIGNALED(status)) return fmt::format("was ended by SIG{}", sigabbrev_np(WTERMSIG(status)));
  return WEXITSTATUS(status) == 0 ? "has stopped"
                                  : fmt::format("has failed with status {}", WEXITSTATUS(status));
}

class Supervisor {
 public:
  explicit Supervisor(Post post) : post_(std::move(post)) {}

  // Returns the wait status of the last daemon.
  Result<int> run(const sigset_t& signals) {
    const auto first = start_own_program(words_);
    FARFENCE_TRY(first);
    daemon_ = *first;
    for (constexpr timespec kRest{.tv_nsec = HangWatch::kLookEvery.count()};;) {
      obey(sigtimedwait(&signals, nullptr, &kRest));
      if (const std::optional<int> status = reap()) {
        dismiss_successor();
        return *status;
      }
      const Instant now = clock_now();
      follow_daemon(now);
      if (has_served_) tend_successor(now);
      if (!has_served_ || now - reported_at_ < 1s) continue;
      reported_at_ = now;
      sd_notify(/*unset_environment=*/0, "WATCHDOG=1");
    }
  }

 private:
  [[nodiscard]] bool needs_successor() const { return stop_signal_ == 0 || stop_signal_ == SIGUSR1; }

  void obey(int signal) {
    if (signal == SIGCONT) return hang_watch_.on_resume();
    if (signal < 0 || signal == SIGCHLD || stop_signal_ != 0) return;
    if (signal == SIGUSR2) {
      dismiss_successor();
      is_replacing_ = true;
      next_start_ = {};
      return;
    }
    stop_signal_ = signal;
    if (!needs_successor()) dismiss_successor();
  }

  void dismiss_successor() {
    if (successor_ != 0) kill(std::exchange(successor_, 0), SIGKILL);
  }

  // Returns a status if that ends the supervisor too.
  std::optional<int> reap() {
    int status = 0;
    for (pid_t child = 0; (child = waitpid(-1, &status, WNOHANG)) > 0;) {
      const bool was_daemon = child == daemon_ || child == post_.shared().holder || child == last_daemon_;
      const bool has_failed = WIFEXITED(status) && WEXITSTATUS(status) != 0;
      const bool was_successor = child == successor_;
      if (was_successor) successor_ = 0;
      if (child == daemon_) daemon_ = 0;
      if (was_daemon) {
        const bool is_final = !needs_successor() || (stop_signal_ != 0 && WIFEXITED(status));
        if (has_failed || is_final || post_.shared().serving == 0) return status;
        spdlog::warn("daemon {} {}, and its successor takes over", child, describe_end(status));
      } else if (was_successor) {
        if (has_failed && daemon_ == 0) return status;
        spdlog::warn("successor {} {}; another will be started", child, describe_end(status));
        rest_ = has_failed ? std::clamp<Duration>(2 * rest_, 1s, kLongestRest) : kShortestRest;
        next_start_ = clock_now() + rest_;
        if (has_failed && std::exchange(is_replacing_, false)) spdlog::error("the daemon is not replaced");
      }
    }
    return daemon_ == 0 && !needs_successor() ? std::optional(0) : std::nullopt;
  }

  void follow_daemon(Instant now) {
    if (successor_ != 0 && post_.shared().holder == successor_) {
      last_daemon_ = std::exchange(daemon_, std::exchange(successor_, 0));
      is_replacing_ = false;
    }
    if (daemon_ == 0) return;
    if (stop_signal_ != 0) tell_daemon(stop_signal_);
    if (post_.shared().serving != 0 && !std::exchange(has_served_, true))
      sd_notify(/*unset_environment=*/0, "READY=1");
    if (!has_served_) return;  // A slow start is no hang, and must not count towards one.
    const bool hangs =
        hang_watch_.hangs(post_.shared().well_at, now, [&] { return HangWatch::runners_of(daemon_); });
    if (!hangs || post_.shared().holder != daemon_ || std::exchange(killed_, daemon_) == daemon_) return;
    spdlog::error("daemon {} hangs, so it is killed", daemon_);
    kill(daemon_, SIGKILL);
    hang_watch_.on_kill();
  }

  void tend_successor(Instant now) {
    const Post::Shared& shared = post_.shared();
    if (successor_ != 0 && shared.standing_by == successor_) {
      rest_ = kShortestRest;
      if (is_replacing_ && daemon_ != 0 && shared.serving == daemon_) tell_daemon(SIGTERM);
    }
    if (successor_ != 0 || !needs_successor() || (now < next_start_ && daemon_ != 0)) return;
    if (now < started_at_ + kShortestRest) return;
    started_at_ = now;
    successor_ = start_own_program(words_)
                     .or_else([&](const std::string& cause) {
                       spdlog::error("the daemon has no successor: {}", cause);
                       rest_ = std::clamp<Duration>(2 * rest_, 1s, kLongestRest);
                       next_start_ = now + rest_;
                     })
                     .value_or(0);
  }

  void tell_daemon(int signal) {
    if (std::exchange(told_, {daemon_, signal}) == std::pair(daemon_, signal)) return;
    kill(daemon_, signal);
    kill(daemon_, SIGCONT);
  }

  Post post_;
  const std::vector<std::string> words_ = own_command_line();
  pid_t daemon_ = 0;
  pid_t last_daemon_ = 0;  // It may take long to end.
  pid_t successor_ = 0;
  pid_t killed_ = 0;
  std::pair<pid_t, int> told_;
  int stop_signal_ = 0;
  bool has_served_ = false;
  bool is_replacing_ = false;
  HangWatch hang_watch_;
  Duration rest_ = kShortestRest;
  Instant started_at_;
  Instant next_start_;
  Instant reported_at_;
};

// Whoever waits for this process learns what became of the daemon.
int end_as(int status) {
  await_log();
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  std::signal(WTERMSIG(status), SIG_DFL);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  std::raise(WTERMSIG(status));
  return EXIT_FAILURE;
}

}  // namespace

Result<int> supervise() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGCHLD, SIGCONT, SIGTERM, SIGINT, SIGUSR1, SIGUSR2}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, no child could be waited for.
  auto post = Post::create();
  FARFENCE_TRY(post);
  start_log_writer();
  weigh_own_session();
  const auto status = Supervisor(std::move(*post)).run(signals);
  FARFENCE_TRY(status);
  std::_Exit(end_as(*status));  // The thread that writes the log may be stuck.
}

}  // namespace farfence::cli
