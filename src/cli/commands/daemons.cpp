// host, donor and keygen: what a fleet's machines run.
#include <sys/stat.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <csignal>

#include "admin/operators.h"
#include "base/scheduling.h"
#include "base/vital_step.h"
#include "cli/commands/commands.h"
#include "cli/commands/start_checks.h"
#include "cli/settings/daemon_settings.h"
#include "cli/supervisor/hang_watch.h"
#include "cli/supervisor/post.h"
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
std::jthread keep_reporting(const Post& post) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  std::jthread reporter = net::every(2 * HangWatch::kLookEvery, [&post](const std::stop_token&) {
    post.shared().well_at = VitalStep::earliest_before(clock_now() - VitalStep::kLongestSleep);
  });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return reporter;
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
Result<int> with_checked_options(const Settings& settings, const auto& use) {
  // A unit stays down after kExitUsage. But a name server, a mount or a key may be there at the next try.
  const int unfit_machine = settings.flag("check-config") ? kExitUsage : kExitFailure;
  if (const auto listen = settings.resolve("listen"); !listen) return stop(unfit_machine, listen.error());
  auto options = options_from(settings);
  if (!options) return stop(kExitUsage, options.error());
  if (const Result<> fit = prepare_start(settings, *options); !fit) return stop(unfit_machine, fit.error());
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
  return with_checked_options<options_from>(call.settings, [&](const auto& options) -> Result<> {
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

// As a restart would, a takeover goes by the file as it is now, unless that has been spoilt.
std::optional<Settings> if_edited(const Settings& settings) {
  auto fresh = settings.read_again();
  const auto is_same = [&](const Option& option) {
    return fresh->texts(option.name) == settings.texts(option.name);
  };
  if (fresh && std::ranges::all_of(daemon_options(host_options()), is_same)) return std::nullopt;
  if (const auto options = fresh.and_then(host_from); !options) {
    complain(fmt::format("keeping the settings as they were: {}", options.error()));
    return std::nullopt;
  }
  fresh->read_again = settings.read_again;
  return *fresh;
}

Result<> serve_at(const Post& post, const host::HostOptions& options) {
  VitalStep::begin_watching();
  set_precedence(Precedence::serves_waiters_soon);
  const std::jthread reporter = keep_reporting(post);
  return serve_until_stopped<host::run_host>(options, [&] { post.report_serving(); });
}

// A successor makes the checks of a start beforehand. That shows that it could take over, and saves it time.
Result<int> be_supervised_host(const Settings& settings, const Post& post) {
  const auto start_afresh = [&](const Settings& latest) {
    return with_checked_options<host_from>(latest, std::bind_front(serve_at, std::cref(post)));
  };
  if (post.try_turn()) return start_afresh(settings);
  host::HostOptions options;
  auto status = with_checked_options<host_from>(settings, [&](const host::HostOptions& checked) {
    return host::prepare_to_succeed(options = checked);
  });
  if (status != 0) return status;
  const bool has_stood_by = !post.try_turn();
  if (has_stood_by) post.await_turn();
  const std::optional<Settings> edited = if_edited(settings);
  if (edited || !has_stood_by) {
    options = {};
    return start_afresh(edited.value_or(settings));
  }
  FARFENCE_TRY(prepare_takeover(settings, options));
  return serve_at(post, options).map([] { return 0; });
}

// A child would find that empty.
bool has_settings_from_a_stream(const Settings& settings) {
  const std::filesystem::path config = settings.get_or<std::string>("config", "/dev/null");
  if (config == "/dev/null" || std::filesystem::is_regular_file(config)) return false;
  complain(fmt::format("{} can be read only once, so this daemon has no successor", config.string()));
  return true;
}

Result<int> be_host(const Invocation& call) {
  if (call.settings.flag("check-config")) return be_daemon<host_from, host::run_host>(call);
  become_daemon();
  // It is never unmapped, or the kernel could not pass the turn on.
  static const auto& post = *new Result<std::optional<Post>>(Post::join());
  FARFENCE_TRY(post);
  if (*post) return be_supervised_host(call.settings, **post);
  const bool is_alone = call.settings.flag("no-successor") || has_settings_from_a_stream(call.settings);
  return is_alone ? be_daemon<host_from, host::run_host>(call) : supervise();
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
  return {"host", "Serve the far memory of this machine's programs", daemon_options(host_options()), be_host};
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
