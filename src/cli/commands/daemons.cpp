// host, donor and keygen: what a fleet's machines run.
#include <sys/stat.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <csignal>

#include "admin/operators.h"
#include "base/log_writer.h"
#include "base/scheduling.h"
#include "base/side_thread.h"
#include "base/vital_step.h"
#include "cli/commands/commands.h"
#include "cli/commands/start_checks.h"
#include "cli/settings/daemon_settings.h"
#include "cli/supervisor/hang_watch.h"
#include "cli/supervisor/plan.h"
#include "cli/supervisor/supervisor.h"
#include "cli/terminal.h"
#include "crypto/key_file.h"
#include "net/every_second.h"

namespace farfence::cli {
namespace {

Options daemon_options(const Options& own) {
  return Options{kConfigOption,
                 {"check-config", Type::flag, "Make the checks of a start, and start nothing"}} +
         fleet_options() + own;
}

// Under a unit with WatchdogSec, systemd restarts a daemon that hangs.
std::jthread keep_watchdog_quiet() {
  return net::every_second([](const std::stop_token&) {
    if (!VitalStep::any_began_before(clock_now() - 2s)) sd_notify(/*unset_environment=*/0, "WATCHDOG=1");
  });
}

// The thread takes no signal, which is for the one that waits for it.
std::jthread on_the_side(Duration gap, std::function<void()> work) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  std::jthread thread = net::every(gap, [work = std::move(work)](const std::stop_token&) { work(); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

std::jthread keep_reporting(const Post& post) {
  VitalStep::begin_watching();
  set_precedence(Precedence::serves_waiters_soon);
  return on_the_side(2 * HangWatch::kLookEvery, [&post] {
    post.shared().well_at = VitalStep::earliest_before(clock_now() - VitalStep::kLongestSleep);
  });
}

std::jthread keep_refusing_reloads() {
  return on_the_side(1s, [] {
    sigset_t reload;
    sigemptyset(&reload);
    sigaddset(&reload, SIGUSR2);
    if (constexpr timespec kNoWait{}; sigtimedwait(&reload, nullptr, &kNoWait) > 0)
      complain("the daemon is not replaced, since it runs with no successor; restart it instead");
  });
}

// Its last word, and the end of the thread that writes the log, would wait for as long as the log is stuck.
template <int status>
void exit_soon_in_any_case() {
  constexpr unsigned kSeconds = 2;
  std::signal(SIGALRM, [](int) { std::_Exit(status); });
  alarm(kSeconds);
}

void become_daemon() {
  // Neither the end of its terminal nor of its log's reader is a reason to stop serving.
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
  umask(022);  // Other users pass through its directories, and must not change them. Secrets set their own
               // modes.
}

// Has `use` take the options of a daemon that could start, and returns an exit status.
template <auto options_from>
Result<int> with_checked_options(const Settings& settings, const auto& prepare, const auto& use) {
  // A unit stays down after kExitUsage. But a name server, a mount or a key may be there at the next try.
  const int unfit_machine = settings.flag("check-config") ? kExitUsage : kExitFailure;
  if (const auto listen = settings.resolve("listen"); !listen) return stop(unfit_machine, listen.error());
  auto options = options_from(settings);
  if (!options) return stop(kExitUsage, options.error());
  if (const Result<> fit = prepare(*options); !fit) return stop(unfit_machine, fit.error());
  FARFENCE_TRY(use(*options));
  return 0;
}

template <auto serve>
Result<> serve_until_stopped(const auto& options, const std::function<void()>& on_ready) {
  weigh_own_session();
  set_precedence(Precedence::serves_waiters_soon);  // For every thread that does not choose another.
  std::jthread
      key_follower;  // It may be stuck in the key file, so it must not hold up the daemon's last steps.
  const auto announce_ready = [&](Address) {
    if (!key_follower.joinable()) key_follower = options.cluster_keys.follow();
    on_ready();
  };
  FARFENCE_TRY(
      serve(options, announce_ready).or_else([](const auto&) { exit_soon_in_any_case<kExitFailure>(); }));
  exit_soon_in_any_case<0>();
  return {};
}

template <auto options_from, auto serve>
Result<int> be_daemon(const Invocation& call) {
  become_daemon();
  const auto prepare = [&](auto& options) { return prepare_start(call.settings, options); };
  return with_checked_options<options_from>(call.settings, prepare, [&](const auto& options) -> Result<> {
    if (call.settings.flag("check-config")) {
      say("The settings are valid.");
      return {};
    }
    const bool is_watched = sd_watchdog_enabled(/*unset_environment=*/0, nullptr) > 0;
    if (is_watched) VitalStep::begin_watching();
    std::jthread watchdog;
    return serve_until_stopped<serve>(options, [&] {
      sd_notify(/*unset_environment=*/0, "READY=1");
      if (is_watched) watchdog = keep_watchdog_quiet();
    });
  });
}

Result<> serve_at(const Post& post, Plan& plan) {
  const auto note_serving = plan.bequeath(post);
  plan.options.successor = [&post]() -> std::string_view {
    constexpr std::array kWords{"unknown", "ready", "starting", "missing"};
    const auto cover = static_cast<size_t>(post.shared().cover.load());
    return kWords[cover < kWords.size() ? cover : 0];
  };
  return serve_until_stopped<host::run_host>(plan.options, [&] {
    note_serving();
    post.report_serving();
  });
}

Result<int> be_first_daemon(const Settings& settings, const Post& post) {
  FARFENCE_CHECK(post.try_turn());
  Plan plan{settings};
  const auto prepare = [&](host::HostOptions& options) {
    return Holdings::read(settings).and_then(
        [&](const Holdings& holdings) { return prepare_start(settings, plan.holdings = holdings, options); });
  };
  return with_checked_options<host_from>(settings, prepare, [&](const host::HostOptions& options) {
    const std::jthread reporter = keep_reporting(post);
    plan.options = options;
    return serve_at(post, plan);
  });
}

Result<int> be_successor(const Settings& flags, const Post& post) {
  // Its checks may log too. The writer inherits that thread's precedence, and takes no signal either.
  SideThread([] {
    set_precedence(Precedence::serves_waiters_soon);
    start_log_writer();
  }).await_end(Supervision::kLongestChecks);
  std::jthread reporter;
  auto plan = stand_by(flags, post, [&] { reporter = keep_reporting(post); });
  FARFENCE_TRY(plan);
  return serve_at(post, *plan).map([] { return 0; });
}

// A child would find that empty.
bool has_settings_from_a_stream(const Settings& settings) {
  const std::filesystem::path config = settings.get_or<std::string>("config", "/dev/null");
  if (config == "/dev/null" || std::filesystem::is_regular_file(config)) return false;
  complain(fmt::format("{} can be read only once, so this daemon has no successor", config.string()));
  return true;
}

// Each would kill a process that has yet to wait for it.
void hold_back_user_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGUSR1, SIGUSR2}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

Result<int> be_host(const Invocation& flags) {
  hold_back_user_signals();
  become_daemon();
  const bool only_checks = flags.settings.flag("check-config");
  if (!only_checks) complain_without_waiting();
  // It is never unmapped, or the kernel could not pass the turn on.
  static const auto& post = *new Result<std::optional<Post>>(only_checks ? std::nullopt : Post::join());
  FARFENCE_TRY(post);
  if (*post && (*post)->shared().serving != 0) return be_successor(flags.settings, **post);

  auto settings = flags.settings.read_again();
  if (!settings) return stop(kExitUsage, settings.error());
  settings->read_again = flags.settings.read_again;
  if (*post) return be_first_daemon(*settings, **post);
  if (!only_checks && !settings->flag("no-successor") && !has_settings_from_a_stream(*settings))
    return supervise();
  const std::jthread refuser = keep_refusing_reloads();
  return be_daemon<host_from, host::run_host>({.settings = *settings});
}

Result<int> make_key(const Invocation& call) {
  const std::string path = call.settings.get("FILE");
  if (call.settings.flag("operator") && call.settings.flag("admission"))
    return stop(kExitUsage, "give only one of --operator and --admission");
  if (call.settings.flag("operator")) {
    FARFENCE_TRY(admin::create_operator_key(path).map(say));
  } else if (call.settings.flag("admission")) {
    FARFENCE_TRY(create_key_file(path));
  } else {
    FARFENCE_TRY(ClusterKeyFile::create(path));
  }
  return 0;
}

}  // namespace

Command host_command() {
  return {.name = "host",
          .summary = "Serve the far memory of this machine's programs",
          .options = daemon_options(host_options()),
          .run = be_host,
          .reads_file_itself = true};
}

Command donor_command() {
  return {"donor", "Lend this machine's memory", daemon_options(donor_options()),
          be_daemon<donor_from, donor::run_donor>};
}

Command keygen_command() {
  return {
      "keygen",
      "Make a new cluster key, with an admission.key beside it, or a key of another kind",
      {{"FILE", Type::path, "Where to write it", "", Form::operand},
       {"operator", Type::flag, "Make an operator's key, and print its line for the nodes' operators-file"},
       {"admission", Type::flag, "Make only an admission key, for a fleet that has its cluster key"}},
      make_key};
}

}  // namespace farfence::cli
