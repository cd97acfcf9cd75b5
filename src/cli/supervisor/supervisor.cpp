#include "cli/supervisor/supervisor.h"

#include <spawn.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <systemd/sd-daemon.h>

#include <csignal>
#include <fstream>

#include "base/log_writer.h"
#include "base/proc_files.h"
#include "base/process.h"
#include "base/scheduling.h"
#include "cli/supervisor/post.h"
#include "cli/supervisor/roll_call.h"
#include "cli/supervisor/supervision.h"

namespace farfence::cli {
namespace {

std::vector<std::string> own_command_line() {
  std::vector<std::string> words;
  std::ifstream file("/proc/self/cmdline");
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  return words;
}

class RealFamily final : public Family {
 public:
  explicit RealFamily(Post post) : post_(std::move(post)) {}

  Sight look() override {
    const Post::Shared& shared = post_.shared();
    // Each is read before those that a child sets earlier.
    Sight sight{.serving = shared.serving};
    sight.standing_by = shared.standing_by;
    sight.fallen_back = shared.fallen_back;
    sight.last_holder = shared.holder;
    sight.holder = post_.holder();
    sight.well_at = shared.well_at;
    return sight;
  }
  bool is_stopped(pid_t child) override {
    return word_in(fmt::format("/proc/{}/status", child), "State:") == "T";
  }
  HangWatch::Runners runners_of(pid_t child) override {
    HangWatch::Runners runners = HangWatch::runners_of(child);
    if (roll_call_.misses_a_core_of(child)) runners[0] = {};  // As a thread that gets no time.
    return runners;
  }

  Result<pid_t> start(Program program) override {
    const std::string path = program == Program::proven && proven_
                                 ? fmt::format("/proc/self/fd/{}", proven_.get())
                                 : reinterpret_cast<const char*>(getauxval(AT_EXECFN));
    posix_spawnattr_t attributes;
    posix_spawnattr_init(&attributes);
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);  // To an empty one.
    pid_t child = 0;
    errno = posix_spawn(&child, path.c_str(), nullptr, &attributes, argv_of(words_).data(), environ);
    if (errno != 0) return fail_errno("cannot start {}", path);
    return child;
  }
  void signal(pid_t child, int signal) override { kill(child, signal); }
  void pass_turn_on(pid_t holder) override { post_.pass_turn_on(holder); }
  void note_serving(pid_t daemon) override {
    if (Fd file(open(fmt::format("/proc/{}/exe", daemon).c_str(), O_PATH | O_CLOEXEC)); file)
      proven_ = std::move(file);
    if (!std::exchange(has_announced_, true)) sd_notify(/*unset_environment=*/0, "READY=1");
  }
  void show(Cover cover) override { post_.shared().cover = cover; }
  void feed_watchdog() override { sd_notify(/*unset_environment=*/0, "WATCHDOG=1"); }

 private:
  Post post_;
  const std::vector<std::string> words_ = own_command_line();
  Fd proven_;
  RollCall roll_call_;
  bool has_announced_ = false;
};

std::vector<Supervision::End> reap() {
  std::vector<Supervision::End> ends;
  for (Supervision::End end; (end.child = waitpid(-1, &end.wait_status, WNOHANG)) > 0;) ends.push_back(end);
  return ends;
}

// Returns a wait status.
int keep_a_daemon(Family& family, const sigset_t& signals) {
  constexpr timespec kRest{.tv_nsec = HangWatch::kLookEvery.count()};
  Supervision supervision(family);
  for (int signal = 0;; signal = sigtimedwait(&signals, nullptr, &kRest)) {
    if (const std::optional<int> status = supervision.step(clock_now(), signal, reap())) return *status;
  }
}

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
  RealFamily family(std::move(*post));
  std::_Exit(end_as(keep_a_daemon(family, signals)));  // The thread that writes the log may be stuck.
}

}  // namespace farfence::cli
