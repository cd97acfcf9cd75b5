#include "host/state/succession.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <cstring>

#include "base/fd.h"
#include "base/proc_files.h"
#include "crypto/key_agreement.h"
#include "host/state/living_programs.h"
#include "host/state/numbering.h"
#include "host/state/state_dir.h"

namespace farfence::host {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLastStartName = "last-start";

// Where and when a daemon started.
struct Site {
  Name machine;
  Key hardware{};  // A hash of the firmware's id for the machine, which no disk image carries.
  Name kernel_boot;
  uint64_t listen = 0;  // The address's digest.
  FixedText<PATH_MAX> state_dir;

  bool operator==(const Site&) const = default;
};

struct LastStart {
  Boot boot;
  Site site;
};
static_assert(offsetof(LastStart, site.state_dir) <= 512, "A disk writes only one sector whole");

template <typename T>
Bytes bytes_in(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

Site site_of(const Places& places) {
  const std::string product = word_in("/sys/class/dmi/id/product_uuid");
  return {.machine = Name::from(word_in("/etc/machine-id")),
          .hardware = derive_key({}, "hardware", {std::as_bytes(std::span(product))}),
          .kernel_boot = own_kernel_boot(),
          .listen = places.listen.digest(),
          .state_dir = FixedText<PATH_MAX>::from(fs::weakly_canonical(places.state_dir).native())};
}

uint32_t home_of(const Site& site) {
  uint32_t home = 0;
  std::memcpy(
      &home,
      derive_key({}, "home", {bytes_in(site.machine), bytes_in(site.hardware), bytes_in(site.listen)}).data(),
      sizeof home);
  return home | 1;
}

// A damaged one matches no site.
Result<std::optional<LastStart>> read_last_start(const fs::path& identity_dir) {
  const fs::path path = identity_dir / kLastStartName;
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return std::nullopt;
  LastStart last;
  const ssize_t size = file ? read(file.get(), &last, sizeof last) : -1;
  if (size < 0) return fail_errno("cannot read {}", path.string());
  return size == sizeof last ? last : LastStart{};
}

Key identity_key_of(const Key& key, const Boot& boot) {
  return boot.salt == Key{} ? key : derive_key(key, "identity", {bytes_in(boot.salt)});
}

// Shared by the boots of one host. No user can know it before a daemon has run, and so keep the first from
// starting.
std::string channel_prefix(const Key& key, const Boot& boot, const Site& site) {
  const Key secret = derive_key(identity_key_of(key, boot), "channel", {bytes_in(site.kernel_boot)});
  return fmt::format("farfence-channel-{:02x}-", fmt::join(std::span(secret).first(8), ""));
}

std::string channel_name(const Key& key, const Boot& boot, const Site& site) {
  return fmt::format("{}{:016x}", channel_prefix(key, boot, site), boot.id);
}

// An old copy of a state would give programs old pages, and use versions again, which are nonces.
Result<> check_is_latest(const Places& places, const Boot& boot, const LastStart& last) {
  if (last.boot.id != boot.id) return {};
  const fs::path original = last.site.state_dir.view();
  const auto there = StateDir::look_into(original);
  if (std::error_code absent; there && *there && (*there)->boot.id == boot.id &&
                              !fs::equivalent(original, places.state_dir, absent)) {
    return fail(
        "{} is a copy of {}, and may be out of date; use the original, or move it while the daemon is "
        "stopped",
        places.state_dir.string(), original.string());
  }
  if (boot.incarnation >= last.boot.incarnation) return {};
  return fail("{} is an old copy of this host's state; end its programs, and remove it",
              places.state_dir.string());
}

// Under other numbers, the records' processes would pass for ended, or strangers for them. Even with no
// record, a state from elsewhere would take the place of the host that still runs there.
Result<> check_numbers(const Places& places, const FoundState& state, const std::string& channel) {
  if (state.kernel_boot != own_kernel_boot()) {
    return fail("the state in {} is from before a reboot, or from another machine; remove that directory",
                places.state_dir.string());
  }
  if (state.has_records && state.boot.pid_namespace == own_pid_namespace()) return {};
  if (!state.has_records && state.boot.home == home_of(site_of(places))) return {};
  if (sees_into(state.boot.pid_namespace) && living_programs(channel).empty()) return {};
  return fail(
      "the programs in {} were served from another pid namespace ({}) or address; start the daemon there, "
      "or remove that directory once they have ended",
      places.state_dir.string(), state.boot.pid_namespace);
}

Result<> check_no_other_programs(const Key& key, const Boot& boot, const Site& here,
                                 const std::optional<LastStart>& last) {
  std::vector excused{channel_name(key, boot, here)};
  // Settings can be checked beside a running daemon, which maps channels too.
  if (last) excused.push_back(fmt::format("{}/{}\n", last->site.state_dir.view(), kHostRecordName));
  const std::vector<int> alive = living_programs(channel_prefix(key, boot, here), excused);
  if (alive.empty()) return {};
  return fail("this host has {} running program(s), such as pid {}, whose page tables are not in {}; {}",
              alive.size(), alive.front(), here.state_dir.view(),
              last && last->site.state_dir != here.state_dir
                  ? fmt::format("set state-dir back to {}, or end them", last->site.state_dir.view())
                  : "bring its state back, or end them");
}

// Releases before 0.5.0 gave channels a name that any user can imitate. So those count only if such a release
// was the last to start.
Result<> check_no_earlier_releases_programs(const fs::path& identity_dir) {
  const auto written_at = [&](std::string_view name) {
    std::error_code absent;  // It then gives the earliest time.
    return fs::last_write_time(identity_dir / name, absent);
  };
  struct stat directory{};
  if (written_at("incarnation") <= written_at(kLastStartName) || stat(identity_dir.c_str(), &directory) != 0)
    return {};
  const auto alive =
      living_programs(fmt::format("farfence-channel-{}-{} ", directory.st_dev, directory.st_ino));
  if (alive.empty()) return {};
  return fail(
      "this host has {} running program(s) of an earlier release, such as pid {}; end them, or go back "
      "to that release and its state",
      alive.size(), alive.front());
}

// Only the count of starts may differ. That can fall behind, as it does when identity-dir is restored.
bool is_noted_already(const Places& places, const LastStart& start) {
  const auto last = read_last_start(places.identity_dir).value_or(std::nullopt);
  return last && last->boot.id == start.boot.id && last->boot.pid_namespace == start.boot.pid_namespace &&
         last->site == start.site;
}

Boot new_boot(const Key& key, const std::optional<LastStart>& last) {
  return {.id = random_value<uint64_t>() | 1,
          .founder = public_key_of(key),
          .salt = last ? last->boot.salt : Key{}};
}

void succeed(Boot& boot, const Boot& ended) {
  boot.forebears = ended.forebears;
  std::shift_right(boot.forebears.begin(), boot.forebears.end(), 1);
  boot.forebears.front() = {ended.id, uint64_t{ended.incarnation} + 1};
}

// Why the programs of the last start, if there are any, could not be found from here. Empty if they could.
std::string_view why_out_of_sight(const LastStart& last, const Site& here) {
  if (last.site.kernel_boot == here.kernel_boot && !sees_into(last.boot.pid_namespace))
    return "in a pid namespace that cannot be seen from this one";
  if (last.site.machine != here.machine) return "on a machine with another /etc/machine-id";
  if (last.site.hardware != here.hardware) return "on a machine with another product UUID";
  if (last.site.listen != here.listen) return "at another address";
  return {};
}

}  // namespace

Result<Succession> plan_succession(const Places& places, const Key& key,
                                   const std::optional<FoundState>& state) {
  const auto read = read_last_start(places.identity_dir);
  FARFENCE_TRY(read);
  const std::optional<LastStart>& last = *read;
  const Site here = site_of(places);
  Succession next{.boot = state ? state->boot : new_boot(key, last)};
  Boot& boot = next.boot;
  if (boot.founder != public_key_of(key)) {
    return fail(
        "{} belongs to a host with another key than that in {}; give each host its own state-dir, or restore "
        "this host's identity-dir",
        places.state_dir.string(), places.identity_dir.string());
  }
  if (state && last) FARFENCE_TRY(check_is_latest(places, boot, *last));
  if (state && state->copied_in_use) {
    return fail(
        "{} is a copy made in use or after a crash, and may be out of date; go back to the original, or "
        "end "
        "its programs and remove it",
        places.state_dir.string());
  }
  if (state) FARFENCE_TRY(check_numbers(places, *state, channel_name(key, boot, here)));

  if (last && last->boot.id != boot.id && last->boot.salt == boot.salt) {
    const std::string_view doubt = why_out_of_sight(*last, here);
    if (doubt.empty() && !state) {
      succeed(boot, last->boot);
    } else if (!state) {
      boot.salt = random_value<Key>();
      next.warning = fmt::format(
          "{} was last used {}, so this is a new host, with an identity of its own. Donors keep the other's "
          "pages until it returns or is forgotten",
          places.identity_dir.string(), doubt);
    } else if (!doubt.empty() && last->site.kernel_boot == here.kernel_boot) {
      return fail("this host was last started {}, with the state in {}; go back to that", doubt,
                  last->site.state_dir.view());
    }
  }
  if (!last || last->boot.id != boot.id) FARFENCE_TRY(check_no_other_programs(key, boot, here, last));
  if (!state) FARFENCE_TRY(check_no_earlier_releases_programs(places.identity_dir));
  boot.incarnation = next_incarnation(boot);
  boot.home = home_of(here);
  boot.pid_namespace = own_pid_namespace();
  next.channel_name = channel_name(key, boot, here);
  next.identity_key = identity_key_of(key, boot);
  return next;
}

// It is overwritten in place, since a full disk must not keep programs waiting. Only the first is drafted
// under another name, so that a failure leaves none.
Result<> note_start(const Places& places, const Boot& boot) {
  const LastStart start{boot, site_of(places)};
  const fs::path path = places.identity_dir / kLastStartName;
  const std::string draft = path.string() + (access(path.c_str(), F_OK) == 0 ? "" : ".new");
  const Fd directory(open(places.identity_dir.c_str(), O_RDONLY | O_CLOEXEC));
  const Fd file(open(draft.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file && errno == EROFS && is_noted_already(places, start)) {
    spdlog::warn("{} is read-only, so no daemon can start after a reboot", places.identity_dir.string());
    return {};
  }
  if (file && write(file.get(), &start, sizeof start) == sizeof start && fsync(file.get()) == 0 &&
      rename(draft.c_str(), path.c_str()) == 0 && fsync(directory.get()) == 0) {
    return {};
  }
  return fail_errno("cannot save {}", path.string());
}

}  // namespace farfence::host
