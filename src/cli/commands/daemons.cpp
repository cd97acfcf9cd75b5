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

// Its last word, and the end of the thread that writes the log, would wait for as long as the log is stuck.
template <int status>
void exit_soon_in_any_case() {
  constexpr unsigned kSeconds = 2;
  std::signal(SIGALRM, [](int) { std::_Exit(status); });
  alarm(kSeconds);
}

template <auto options_from, auto serve>
Result<int> be_daemon(const Invocation& call) {
  // Neither the end of its terminal nor of its log's reader is a reason to stop serving.
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
  umask(022);  // Other users pass through its directories, and must not change them. Secrets set their own
               // modes.

  const Settings& settings = call.settings;
  const bool only_checking = settings.flag("check-config");
  // A unit stays down after kExitUsage. But a name server, a mount or a key may be there at the next try.
  const int unfit_machine = only_checking ? kExitUsage : kExitFailure;
  if (const auto listen = settings.resolve("listen"); !listen) return stop(unfit_machine, listen.error());
  auto options = options_from(settings);
  if (!options) return stop(kExitUsage, options.error());
  if (const Result<> fit = prepare_start(settings, *options); !fit) return stop(unfit_machine, fit.error());
  if (only_checking) {
    say("The settings are valid.");
    return 0;
  }
  weigh_own_session();
  set_precedence(Precedence::serves_waiters_soon);  // For every thread that does not choose another.
  const bool is_watched = sd_watchdog_enabled(/*unset_environment=*/0, nullptr) > 0;
  if (is_watched) VitalStep::begin_watching();
  std::jthread watchdog;
  std::jthread
      key_follower;  // It may be stuck in the key file, so it must not hold up the daemon's last steps.
  const auto announce_ready = [&](Address) {
    if (!key_follower.joinable()) key_follower = options->cluster_keys.follow();
    sd_notify(/*unset_environment=*/0, "READY=1");
    if (is_watched) watchdog = keep_watchdog_quiet();
  };
  FARFENCE_TRY(
      serve(*options, announce_ready).or_else([](const auto&) { exit_soon_in_any_case<kExitFailure>(); }));
  exit_soon_in_any_case<0>();
  return 0;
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
  return {"host", "Serve the far memory of this machine's programs", daemon_options(host_options()),
          be_daemon<host_from, host::run_host>};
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
