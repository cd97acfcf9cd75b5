#include "cli/commands/start_checks.h"

#include <pwd.h>
#include <sys/statvfs.h>

#include "admin/operators.h"
#include "base/directories.h"
#include "base/names.h"
#include "base/units.h"
#include "cli/machine.h"
#include "cli/patiently.h"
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

Result<net::ClusterKeys> read_keys(const Settings& settings) {
  FARFENCE_TRY(check_openssl());
  auto keys = net::ClusterKeys::read(settings.get("key-file"));
  if (keys) return keys;
  return settings.blame(
      "key-file", keys.error() + "; copy the fleet's key there, or make the first with `farfence keygen`");
}

template <typename NodeOptions>
Result<> prepare_node(const Settings& settings, const net::ClusterKeys& keys, NodeOptions& options) {
  FARFENCE_TRY(check_openssl());
  options.cluster_keys = keys;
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

using Users = std::map<std::string, uint32_t>;

Users users_in(const Settings& settings) {
  Users users;
  for (const WrittenReservation& written : settings.all<WrittenReservation>("reservations")) {
    std::vector<char> strings(16 << 10);
    passwd entry{};
    passwd* account = nullptr;
    getpwnam_r(written.user.c_str(), &entry, strings.data(), strings.size(), &account);
    if (account != nullptr) users[written.user] = account->pw_uid;
  }
  return users;
}

Users users_found_soon(const Settings& settings) {
  if (!settings.has("reservations")) return {};
  return patiently("", [settings] { return Result<Users>(users_in(settings)); }).value_or(Users());
}

// A directory service that has yet to start looks just like a name that is wrong.
Result<> assign_users(const Settings& settings, const Users& users, const StandIn& stand_in,
                      std::span<host::StandingReservation> reservations) {
  const auto written = settings.all<WrittenReservation>("reservations");
  for (size_t index = 0; index < written.size(); ++index) {
    const auto account = users.find(written[index].user);
    const std::optional<uint32_t> user =
        account != users.end() ? account->second : stand_in(written[index].name);
    const std::string absence = fmt::format("there is no user '{:.64}'", written[index].user);
    if (!user) return settings.blame("reservations", absence);
    if (account == users.end())
      complain(fmt::format("{}, so the reservation {} is for user {} meanwhile", absence, written[index].name,
                           *user));
    reservations[index].user = *user;
  }
  return {};
}

Result<host::CacheOptions> checked_cache(const Settings& settings, const StandIn& stand_in,
                                         Holdings::Start start = Holdings::Start::cold) {
  auto cache = cache_from(settings);
  FARFENCE_TRY(cache);
  const Users users = start == Holdings::Start::cold ? users_in(settings) : users_found_soon(settings);
  FARFENCE_TRY(assign_users(settings, users, stand_in, cache->standing));
  if (start != Holdings::Start::as_the_last_daemon)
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

Result<> prepare_cache(const Settings& settings, const Holdings& holdings, host::HostOptions& options) {
  const std::shared_ptr<LiveChanges>& live = holdings.live;
  const bool has_served = holdings.start == Holdings::Start::as_the_last_daemon;
  if (!has_served) live->drop_outdated();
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
    const std::optional<uint32_t> user = present_holder(options.state_dir, reservation);
    return has_served ? user.value_or(0) : user;
  };
  const auto cache =
      checked_cache(*changed, settings.flag("check-config") ? no_stand_in : holder, holdings.start);
  FARFENCE_TRY(cache);
  options.cache = *cache;
  options.revise = std::bind_front(revise, live, settings);
  options.drop_outdated_changes = [live] { std::ignore = live->save().map_error(complain); };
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

Result<Holdings> Holdings::read(const Settings& settings) {
  const auto keys = read_keys(settings);
  FARFENCE_TRY(keys);
  return LiveChanges::read(settings).map(
      [&](const LiveChanges& live) { return Holdings{*keys, std::make_shared<LiveChanges>(live)}; });
}

Result<> prepare_start(const Settings& settings, const Holdings& holdings, host::HostOptions& options) {
  FARFENCE_TRY(prepare_node(settings, holdings.keys, options));
  const auto state =
      host::StatePlace::find({options.identity_dir, options.state_dir, options.listen, options.socket_path});
  FARFENCE_TRY(of_option(settings, "state-dir", state));
  options.state_dir = state->present;
  FARFENCE_TRY(prepare_cache(settings, holdings, options));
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

Result<> prepare_takeover(const Settings& settings, const Holdings& holdings, host::HostOptions& options) {
  options.cluster_keys = holdings.keys;
  options.lacks_users = false;
  return prepare_cache(settings, holdings, options);
}

Result<> prepare_start(const Settings& settings, host::HostOptions& options) {
  return Holdings::read(settings).and_then(
      [&](const Holdings& holdings) { return prepare_start(settings, holdings, options); });
}

Result<> prepare_start(const Settings& settings, donor::DonorOptions& options) {
  const auto keys = read_keys(settings);
  FARFENCE_TRY(keys);
  FARFENCE_TRY(prepare_node(settings, *keys, options));
  FARFENCE_TRY(prepare_donor_key(settings, options));
  FARFENCE_TRY(check_backing(settings, "size", donor::memory_needed(options)));
  return of_option(settings, "store", donor::check_store(options));
}

}  // namespace farfence::cli
