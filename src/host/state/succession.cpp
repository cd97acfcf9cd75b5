#include "host/state/succession.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <spdlog/spdlog.h>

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
constexpr uint64_t kLastStartFormat = 1;

// Where and when a daemon started.
struct Site {
  Name machine;
  Key hardware{};  // A hash of the firmware's id for the machine, which no disk image carries.
  Name kernel_boot;
  uint64_t listen = 0;  // The address's digest.
  FixedText<PATH_MAX> state_dir;

  bool operator==(const Site&) const = default;
};

// A later release may add to its end. A file of any other format counts as none.
struct LastStart {
  uint64_t format = kLastStartFormat;
  uint64_t boot = 0;
  uint64_t incarnation = 0;
  uint64_t pid_namespace = 0;
  Key salt{};
  Site site;

  bool operator==(const LastStart&) const = default;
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

// It lasts from boot to boot.
Key host_key_of(const Key& key, const Boot& boot) {
  return boot.salt == Key{} ? key : derive_key(key, "identity", {bytes_in(boot.salt)});
}

// Whoever knows it can pass for the host's next boot. So one that strangers may have read is not kept.
uint64_t home_of(const Key& host_key, const Site& site, bool is_secret) {
  const Key hash = derive_key(host_key, is_secret ? "secret home" : "home",
                              {bytes_in(site.machine), bytes_in(site.hardware), bytes_in(site.listen)});
  uint64_t home = 0;
  std::memcpy(&home, hash.data(), sizeof home);
  return home | 1;
}

Result<std::optional<LastStart>> read_last_start(const fs::path& identity_dir) {
  const fs::path path = identity_dir / kLastStartName;
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return std::nullopt;
  LastStart last;
  const ssize_t size = file ? read(file.get(), &last, sizeof last) : -1;
  if (size < 0) return fail_errno("cannot read {}", path.string());
  return size == sizeof last && last.format == kLastStartFormat ? std::optional(last) : std::nullopt;
}

// No user can know it before a daemon has run, and so keep the first from starting.
std::string channel_prefix(const Key& host_key, const Site& site) {
  const Key secret = derive_key(host_key, "channel", {bytes_in(site.kernel_boot)});
  return fmt::format("farfence-channel-{:02x}-", fmt::join(std::span(secret).first(8), ""));
}

// An old copy of a state would give programs old pages, and use versions again, which are nonces.
Result<> check_is_latest(const Places& places, const Boot& boot, const LastStart& last) {
  if (last.boot != boot.id) return {};
  const fs::path original = last.site.state_dir.view();
  const auto there = StateDir::look_into(original);
  if (std::error_code absent; there && *there && (*there)->boot.id == boot.id &&
                              !fs::equivalent(original, places.state_dir, absent)) {
    return fail(
        "{} is a copy of {}, and may be out of date; use the original, or move it while the daemon is "
        "stopped",
        places.state_dir.string(), original.string());
  }
  if (boot.incarnation >= last.incarnation) return {};
  return fail("{} is an old copy of this host's state; end its programs, and remove it",
              places.state_dir.string());
}

// Under other numbers, the records' processes would pass for ended, or strangers for them. Even with no
// record, a state from elsewhere would free the pages of programs that have begun there since.
Result<> check_numbers(const Places& places, const FoundState& state, const Succession& next,
                       bool has_moved) {
  if (state.kernel_boot != own_kernel_boot()) {
    return fail("the state in {} is from before a reboot, or from another machine; remove that directory",
                places.state_dir.string());
  }
  if (state.has_records && state.boot.pid_namespace == own_pid_namespace()) return {};
  if (!state.has_records && !has_moved) return {};
  if (sees_into(state.boot.pid_namespace) && living_programs(next.channel_name).empty()) return {};
  return fail(
      "the programs in {} were served from another pid namespace ({}) or address; start the daemon there, "
      "or remove that directory once they have ended",
      places.state_dir.string(), state.boot.pid_namespace);
}

Result<> check_no_other_programs(const Succession& next, const Site& here,
                                 const std::optional<LastStart>& last) {
  std::vector excused{next.channel_name};
  // Settings can be checked beside a running daemon, which maps channels too.
  if (last) excused.push_back(fmt::format("{}/{}\n", last->site.state_dir.view(), kHostRecordName));
  const std::vector<int> alive = living_programs(next.channel_prefix, excused);
  if (alive.empty()) return {};
  return fail("this host has {} running program(s), such as pid {}, whose page tables are not in {}; {}",
              alive.size(), alive.front(), here.state_dir.view(),
              last && last->site.state_dir != here.state_dir
                  ? fmt::format("set state-dir back to {}, or end them", last->site.state_dir.view())
                  : "bring its state back, or end them");
}

// Only the count of starts may differ. That can fall behind, as it does when identity-dir is restored.
bool is_noted_already(const Places& places, LastStart start) {
  const auto last = read_last_start(places.identity_dir).value_or(std::nullopt);
  if (!last) return false;
  start.incarnation = last->incarnation;
  if (std::error_code absent; fs::equivalent(last->site.state_dir.view(), places.state_dir, absent))
    start.site.state_dir = last->site.state_dir;  // It has moved, and left a link.
  return last == start;
}

// Why the programs of the last start, if there are any, could not be found from here. Empty if they could.
std::string_view why_out_of_sight(const LastStart& last, const Site& here) {
  if (last.site.kernel_boot == here.kernel_boot && !sees_into(last.pid_namespace))
    return "in a pid namespace that cannot be seen from this one";
  if (last.site.machine != here.machine) return "on a machine with another /etc/machine-id";
  if (last.site.hardware != here.hardware) return "on a machine with another product UUID";
  if (last.site.listen != here.listen) return "at another address";
  return {};
}

uint64_t new_boot_id() { return random_value<uint64_t>() | 1; }

Succession begin_boot(const Places& places, const Key& key, const Site& here,
                      const std::optional<LastStart>& last) {
  Succession first{.boot = {.id = new_boot_id(),
                            .founder = public_key_of(key),
                            .salt = last ? last->salt : Key{},
                            .version_origin = new_version_origin()}};
  if (const std::string_view doubt = last ? why_out_of_sight(*last, here) : ""; !doubt.empty()) {
    first.boot.salt = random_value<Key>();
    first.warning = fmt::format(
        "{} was last used {}, so this is a new host. Donors keep the other's pages until it returns or is "
        "forgotten",
        places.identity_dir.string(), doubt);
  }
  return first;
}

}  // namespace

Result<Succession> plan_succession(const Places& places, const Key& key,
                                   const std::optional<FoundState>& state) {
  const auto read = read_last_start(places.identity_dir);
  FARFENCE_TRY(read);
  const std::optional<LastStart>& last = *read;
  const Site here = site_of(places);
  Succession next = state ? Succession{.boot = state->boot} : begin_boot(places, key, here, last);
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
        "{} is a copy made in use or after a crash, and may be out of date; go back to the original, or end "
        "its programs and remove it",
        places.state_dir.string());
  }

  // It may be a backup, whose boot has had programs since that cannot be seen from here. Their copies would
  // be freed as strays. With nothing to take over, another boot serves as well.
  if (state && !state->has_records && !sees_into(state->boot.pid_namespace)) boot.id = new_boot_id();

  const Key host_key = host_key_of(key, boot);
  boot.incarnation = next_incarnation(boot);
  boot.home = home_of(host_key, here, places.checks_donors);
  boot.pid_namespace = own_pid_namespace();
  next.identity_key = derive_key(host_key, "boot", {bytes_in(boot.id)});
  next.daemon_secret = derive_key(host_key, "daemon", {bytes_in(here.kernel_boot)});
  next.channel_prefix = channel_prefix(host_key, here);
  next.channel_name = fmt::format("{}{:016x}", next.channel_prefix, boot.id);
  if (state) {
    const auto was_home = [&](bool is_secret) {
      return state->boot.home == home_of(host_key, here, is_secret);
    };
    FARFENCE_TRY(check_numbers(places, *state, next, !was_home(true) && !was_home(false)));
  }
  if (!last || last->boot != boot.id) FARFENCE_TRY(check_no_other_programs(next, here, last));
  return next;
}

bool has_noted_a_start(const Places& places) {
  return access((places.identity_dir / kLastStartName).c_str(), F_OK) == 0;
}

std::optional<fs::path> last_state_dir(const Places& places) {
  const auto last = read_last_start(places.identity_dir).value_or(std::nullopt);
  return last ? std::optional<fs::path>(last->site.state_dir.view()) : std::nullopt;
}

// It is overwritten in place, since a full disk must not keep programs waiting. Only the first is drafted
// under another name, so that a failure leaves none.
Result<> note_start(const Places& places, const Boot& boot) {
  const LastStart start{.boot = boot.id,
                        .incarnation = boot.incarnation,
                        .pid_namespace = boot.pid_namespace,
                        .salt = boot.salt,
                        .site = site_of(places)};
  const fs::path path = places.identity_dir / kLastStartName;
  const std::string draft = path.string() + (access(path.c_str(), F_OK) == 0 ? "" : ".new");
  const Fd directory(open(places.identity_dir.c_str(), O_RDONLY | O_CLOEXEC));
  const Fd file(open(draft.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file && errno == EROFS && is_noted_already(places, start)) {
    spdlog::warn("{} is read-only, so no daemon can start after a reboot", places.identity_dir.string());
    return {};
  }
  // The count of starts means nothing after a reboot, so programs do not wait for the disk to have that.
  const bool is_news = !is_noted_already(places, start);
  const auto sync = [&](const Fd& written) { return !is_news || fsync(written.get()) == 0; };
  if (file && write(file.get(), &start, sizeof start) == sizeof start && sync(file) &&
      rename(draft.c_str(), path.c_str()) == 0 && sync(directory)) {
    return {};
  }
  return fail_errno("cannot save {}", path.string());
}

}  // namespace farfence::host
