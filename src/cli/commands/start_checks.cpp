#include "cli/commands/start_checks.h"

#include <pwd.h>
#include <sys/statvfs.h>

#include "admin/operators.h"
#include "base/directories.h"
#include "base/names.h"
#include "base/units.h"
#include "cli/machine.h"
#include "cli/settings/daemon_settings.h"
#include "cli/settings/live_changes.h"
#include "cli/terminal.h"
#include "crypto/key_agreement.h"
#include "host/daemon/arena/kernel_trial.h"
#include "host/daemon/processes/other_releases.h"
#include "host/daemon/processes/recorded_runs.h"
#include "host/state/state_dir.h"
#include "host/state/state_place.h"
#include "net/udp_socket.h"

namespace farfence::cli {
namespace {

namespace fs = std::filesystem;

template <typename T>
Result<> of_option(const Settings& settings, std::string_view name, const Result<T>& outcome) {
  return outcome ? Result<>() : settings.blame(name, outcome.error());
}

template <typename NodeOptions>
Result<> prepare_node(const Settings& settings, NodeOptions& options) {
  FARFENCE_TRY(check_openssl());
  const auto key = net::ClusterKeys::read(settings.get("key-file"));
  if (!key) {
    return settings.blame(
        "key-file", key.error() + "; copy the fleet's key there, or make the first with `farfence keygen`");
  }
  options.cluster_keys = *key;
  // A start goes on in spite of this, since it stops only operators' commands.
  if (settings.flag("check-config")) FARFENCE_TRY(admin::read_operators(options.operators_file));
  return of_option(settings, "listen", net::UdpSocket::bind({options.listen.ip, 0}));
}

Result<> prepare_donor_key(const Settings& settings, donor::DonorOptions& options) {
  options.identity_key = random_value<Key>();
  const fs::path file = beside_cluster_key(settings, "donor-key", "donor.key");
  const fs::path admission_key = settings.has("donor-key") ? "" : admission_key_beside(file);
  if (const Result<> added = options.cluster_keys.add_donor_key(file, options.identity_key, admission_key);
      !added)
    return settings.blame("donor-key", added.error() + "; make this donor a key with `farfence admit`");
  if (!settings.flag("check-config") && options.cluster_keys.held().front()->credential != Credential() &&
      !fs::exists(file))
    complain(
        fmt::format("this donor has no key of its own, and admits itself with {}", admission_key.string()));
  return {};
}

Result<> check_backing(const Settings& settings, std::string_view name, uint64_t bytes) {
  return settings.flag("unbacked") ? Result<>() : of_option(settings, name, check_memory(bytes));
}

// Who may use a reservation whose user cannot be found. Nobody, if that is to be refused.
using StandIn = std::function<std::optional<uint32_t>(std::string_view reservation)>;

std::optional<uint32_t> no_stand_in(std::string_view /*reservation*/) { return std::nullopt; }

// Running programs must not wait for a directory service, or for a user who has been deleted.
std::optional<uint32_t> present_holder(const fs::path& state_dir, std::string_view reservation) {
  const auto runs = host::recorded_runs(state_dir);
  if (!runs || runs->empty()) return std::nullopt;
  for (const host::RecordedRun& run : *runs) {
    if (run.record && run.record->has_standing && same_name(run.record->spec.name.view(), reservation) &&
        run.record->owner != 0)
      return run.record->owner;
  }
  return 0;
}

// A directory service that has yet to start looks just like a name that is wrong.
Result<> look_up_users(const Settings& settings, std::span<host::StandingReservation> reservations,
                       const StandIn& stand_in) {
  const auto written = settings.all<WrittenReservation>("reservations");
  for (size_t index = 0; index < written.size(); ++index) {
    const passwd* account = getpwnam(written[index].user.c_str());
    const std::optional<uint32_t> user = account != nullptr ? account->pw_uid : stand_in(written[index].name);
    const std::string absence = fmt::format("there is no user '{:.64}'", written[index].user);
    if (!user) return settings.blame("reservations", absence);
    if (account == nullptr)
      complain(fmt::format("{}, so the reservation {} is for user {} meanwhile", absence, written[index].name,
                           *user));
    reservations[index].user = *user;
  }
  return {};
}

Result<host::CacheOptions> checked_cache(const Settings& settings, const StandIn& stand_in) {
  auto cache = cache_from(settings);
  FARFENCE_TRY(cache);
  FARFENCE_TRY(look_up_users(settings, cache->standing, stand_in));
  FARFENCE_TRY(check_backing(settings, "cache", cache->bytes));
  return cache;
}

// One at a time, from the call until the revision is saved or dropped.
Result<host::Revision> revise(const std::shared_ptr<LiveChanges>& in_force, const Settings& configured,
                              const host::CacheChange& change) {
  const auto written = configured.read_again();
  if (!written) return fail("the host could not start again with its settings: {}", written.error());
  LiveChanges revised = *in_force;
  FARFENCE_TRY(revised.add(change, *written));
  const auto revised_settings = revised.settings();
  FARFENCE_TRY(revised_settings);
  const auto cache = checked_cache(*revised_settings, no_stand_in);
  FARFENCE_TRY(cache);
  return host::Revision{*cache, [=]() mutable { return revised.save().map([&] { *in_force = revised; }); }};
}

Result<> prepare_cache(const Settings& settings, host::HostOptions& options) {
  auto live = LiveChanges::read(settings);
  FARFENCE_TRY(live);
  // The settings are the later word, and are sound by themselves.
  if (const auto fits = live->settings().and_then(cache_from); !fits) {
    complain(
        fmt::format("dropping what `farfence set-host` changed, as it no longer fits: {}", fits.error()));
    live->clear();
  }
  if (!live->empty())
    complain(fmt::format("`farfence set-host` has overridden some settings: see {}", live->path().string()));
  const auto changed = live->settings();
  FARFENCE_TRY(changed);
  const StandIn holder = [&](std::string_view reservation) {
    options.lacks_users = true;
    return present_holder(options.state_dir, reservation);
  };
  const auto cache = checked_cache(*changed, settings.flag("check-config") ? no_stand_in : holder);
  FARFENCE_TRY(cache);
  const auto in_force = std::make_shared<LiveChanges>(*live);
  options.cache = *cache;
  options.revise = std::bind_front(revise, in_force, settings);
  options.drop_outdated_changes = [in_force] { std::ignore = in_force->save().map_error(complain); };
  return {};
}

Result<> check_socket(const fs::path& path) {
  FARFENCE_TRY(writable_directory_for(fs::absolute(path).parent_path()));
  if (!path.has_filename()) return fail("{} names a directory", path.string());
  if (fs::exists(fs::symlink_status(path)) && !fs::is_socket(path))
    return fail("{} exists, and is no socket", path.string());
  return {};
}

// A file system with no limit counts no blocks, or no files.
Result<> check_room(const fs::path& wanted, uint64_t files, uint64_t bytes_each) {
  const auto directory = writable_directory_for(wanted);
  FARFENCE_TRY(directory);
  struct statvfs room{};
  if (statvfs(directory->c_str(), &room) != 0) return fail_errno("cannot reach {}", directory->string());
  const uint64_t blocks = files * ((bytes_each + room.f_frsize - 1) / room.f_frsize);
  if (room.f_blocks != 0 && (geteuid() == 0 ? room.f_bfree : room.f_bavail) < blocks)
    return fail("no room for {} in {}", format_size(blocks * room.f_frsize), directory->string());
  if (room.f_files != 0 && room.f_ffree < files)
    return fail("no room for more files in {}", directory->string());
  return {};
}

// A start finds this out by trying.
Result<> check_room_for_first_start(const Settings& settings, const host::Places& places) {
  if (!host::has_noted_a_start(places))
    FARFENCE_TRY(of_option(settings, "identity-dir", check_room(places.identity_dir, 2, sizeof(Key))));
  if (host::StateDir::look_into(places.state_dir).value_or(std::nullopt)) return {};
  return of_option(settings, "state-dir", check_room(places.state_dir, 1, sizeof(host::HostRecord)));
}

bool is_read_only(const fs::path& path) { return access(path.c_str(), W_OK) != 0 && errno == EROFS; }

}  // namespace

Result<> prepare_start(const Settings& settings, host::HostOptions& options) {
  FARFENCE_TRY(prepare_node(settings, options));
  const auto state = host::StatePlace::find(options.state_dir, options.socket_path);
  FARFENCE_TRY(of_option(settings, "state-dir", state));
  options.state_dir = state->present;
  FARFENCE_TRY(prepare_cache(settings, options));
  FARFENCE_TRY(check_kernel());
  FARFENCE_TRY(check_userfaultfd().and_then(host::try_out_kernel));
  FARFENCE_TRY(of_option(settings, "socket", check_socket(options.socket_path)));
  // A mere restart needs to write nothing there.
  if (settings.flag("check-config") || !is_read_only(options.identity_dir))
    FARFENCE_TRY(of_option(settings, "identity-dir", writable_directory_for(options.identity_dir)));
  FARFENCE_TRY(
      of_option(settings, "state-dir", writable_directory_for(options.state_dir).and_then(require_tmpfs)));
  const host::Places places{options.identity_dir, options.state_dir, options.listen, options.socket_path};
  FARFENCE_TRY(host::StateDir::check(places));
  if (!settings.flag("check-config")) return state->settle().map([&] { options.state_dir = state->safe; });
  FARFENCE_TRY(check_room_for_first_start(settings, places));
  // A start checks these once it has locked the state.
  FARFENCE_TRY(host::StateDir::check_socket(places));
  FARFENCE_TRY(host::check_for_other_releases(options.state_dir));
  // A start goes on in spite of this, since programs wait for it.
  return host::check_room_for_recorded_runs({options.state_dir, options.socket_path}, options.cache);
}

Result<> prepare_takeover(const Settings& settings, host::HostOptions& options) {
  // A running daemon too keeps the keys that it has, while their file is away.
  if (auto keys = net::ClusterKeys::read(settings.get("key-file"))) options.cluster_keys = std::move(*keys);
  options.lacks_users = false;
  return prepare_cache(settings, options);
}

Result<> prepare_start(const Settings& settings, donor::DonorOptions& options) {
  FARFENCE_TRY(prepare_node(settings, options));
  FARFENCE_TRY(prepare_donor_key(settings, options));
  FARFENCE_TRY(check_backing(settings, "size", donor::memory_needed(options)));
  return of_option(settings, "store", donor::check_store(options));
}

}  // namespace farfence::cli
