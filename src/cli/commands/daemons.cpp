// host, donor and keygen: what a fleet's machines run.
#include <systemd/sd-daemon.h>

#include <csignal>

#include "cli/commands/commands.h"
#include "cli/machine.h"
#include "cli/settings/daemon_settings.h"
#include "cli/terminal.h"
#include "crypto/key_file.h"

namespace farfence::cli {
namespace {

Options daemon_options(const Options& own) {
  return Options{kConfigOption, {"check-config", Type::flag, "Check the settings, and start nothing"}} +
         fleet_options() + own;
}

void announce_ready(Address /*address*/) { sd_notify(/*unset_environment=*/0, "READY=1"); }

template <typename NodeOptions>
Result<int> start(const Settings& settings, Result<NodeOptions> (*options_from)(const Settings&),
                  const std::function<Result<>(const NodeOptions&)>& serve) {
  // Neither the end of its terminal nor of its log's reader is a reason to stop serving.
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
  // A name server may come back, so this is no mistake in the settings, after which a unit would stay down.
  FARFENCE_TRY(settings.resolve("listen"));
  auto options = options_from(settings);
  if (!options) {
    complain(options.error());
    return kExitUsage;
  }
  if (settings.flag("check-config")) {
    say("The settings are valid.");
    return 0;
  }
  const auto key = read_key_file(settings.get("key-file"));
  if (!key)
    return fail("{}; copy the fleet's key there, or make the first with `farfence keygen`", key.error());
  options->cluster_key = *key;
  FARFENCE_TRY(serve(*options));
  return 0;
}

Result<> check_backing(const Settings& settings, std::string_view option, uint64_t bytes) {
  const Result<> backed = settings.flag("unbacked") ? Result<>() : check_memory(bytes);
  return backed ? backed : settings.blame(option, backed.error());
}

Result<int> be_host(const Invocation& call) {
  return start<host::HostOptions>(call.settings, host_from, [&](const auto& options) -> Result<> {
    FARFENCE_TRY(check_backing(call.settings, "cache", options.cache.bytes));
    FARFENCE_TRY(check_kernel());
    FARFENCE_TRY(check_userfaultfd());
    return host::run_host(options, announce_ready);
  });
}

Result<int> be_donor(const Invocation& call) {
  return start<donor::DonorOptions>(call.settings, donor_from, [&](const auto& options) -> Result<> {
    FARFENCE_TRY(check_backing(call.settings, "size", donor::memory_needed(options)));
    return donor::run_donor(options, announce_ready);
  });
}

Result<int> make_key(const Invocation& call) {
  FARFENCE_TRY(create_key_file(call.settings.get("FILE")));
  return 0;
}

}  // namespace

Command host_command() {
  return {"host", "Serve the far memory of this machine's programs", daemon_options(host_options()), be_host};
}

Command donor_command() {
  return {"donor", "Lend this machine's memory", daemon_options(donor_options()), be_donor};
}

Command keygen_command() {
  return {"keygen",
          "Make a new cluster key",
          {{"FILE", Type::path, "Where to write it", "", Form::operand}},
          make_key};
}

}  // namespace farfence::cli
