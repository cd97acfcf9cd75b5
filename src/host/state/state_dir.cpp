#include "host/state/state_dir.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <regex>
#include <thread>

#include "crypto/key_agreement.h"
#include "crypto/key_file.h"
#include "host/daemon/processes/client.h"
#include "host/state/living_programs.h"
#include "host/state/second_names.h"
#include "host/state/spare_record.h"
#include "host/state/table_room.h"

namespace farfence::host {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRecordPrefix = "partition-";
constexpr std::string_view kKeyName = "identity.key";
constexpr size_t kHeadBytes = offsetof(PartitionRecord, extents);

// Another way to write the same place. Empty if there is no link on the way to it.
fs::path with_first_link_followed(const fs::path& path) {
  fs::path result;
  bool followed = false;
  for (const fs::path& part : path) {
    std::error_code no_link;
    const fs::path target = followed ? fs::path() : fs::read_symlink(result / part, no_link);
    followed |= !target.empty();
    result /= target.empty() ? part : target;
  }
  return followed ? result : fs::path();
}

// A daemon that finds its state gone cannot take any program over.
Result<> check_cannot_be_renamed(const fs::path& state_dir) {
  constexpr int kMostLinks = 40;  // The kernel follows no more.
  std::error_code ignored;
  fs::path path = fs::absolute(state_dir, ignored);
  for (int links = 0; links <= kMostLinks && !path.empty(); ++links, path = with_first_link_followed(path)) {
    for (fs::path above = path; above.has_relative_path();) {
      above = above.parent_path();
      struct stat status{};
      if (lstat(above.c_str(), &status) != 0) continue;
      const bool is_open = S_ISDIR(status.st_mode) && (status.st_mode & (S_IWOTH | S_ISVTX)) == S_IWOTH;
      if (is_open || (status.st_uid != 0 && status.st_uid != geteuid()))
        return fail("other users can rename what is in {}; keep state-dir below directories of root's",
                    above.string());
    }
  }
  return {};
}

// An operator's copy of one, such as partition-7.bak, is none.
bool is_record(const fs::directory_entry& entry) {
  const std::string name = entry.path().filename();
  return name.starts_with(kRecordPrefix) &&
         name.find_first_not_of("0123456789", kRecordPrefix.size()) == std::string::npos;
}

bool is_of_a_program(const fs::directory_entry& entry) {
  static const std::regex run("run-[0-9]+");
  return is_record(entry) || std::regex_match(entry.path().filename().string(), run);
}

bool are_one_directory(int one, int other) {
  struct stat first{};
  struct stat second{};
  return fstat(one, &first) == 0 && fstat(other, &second) == 0 && first.st_dev == second.st_dev &&
         first.st_ino == second.st_ino;
}

// The ctime, which no restoring can set. Zero if there is no state.
Duration last_change_in(const fs::path& state_dir) {
  struct stat status{};
  stat((state_dir / kHostRecordName).c_str(), &status);
  return std::chrono::seconds(status.st_ctim.tv_sec) + Duration(status.st_ctim.tv_nsec);
}

Result<RecordFile> map_record(Fd file) {
  return Mapping::shared(file.get(), sizeof(PartitionRecord)).map([&](Mapping&& mapping) {
    return RecordFile{std::move(file), std::move(mapping)};
  });
}

// If the state-dir has been replaced, the last daemon and its successors have their marks on the old one
// until they have let go of their descriptors.
Result<bool> has_lasting_rival(int directory, const Key& secret, const Remains& remains) {
  const std::vector<Fd> of_remains = remains.directories();
  const auto look = [&] { return has_rival_daemon(directory, secret, of_remains); };
  Result<bool> rival = look();
  if (rival != true) return rival;
  remains.await_exit();
  for (const Instant deadline = clock_now() + 1s; (rival = look()) == true && clock_now() < deadline;)
    std::this_thread::sleep_for(10ms);
  return rival;
}

SocketPath socket_of(const Places& places) {
  std::error_code out_of_reach;
  return SocketPath::from(fs::weakly_canonical(fs::absolute(places.socket), out_of_reach).native());
}

// `first_key` supplies the key if identity-dir has none yet.
Result<Succession> plan(const Places& places, Result<Key> (*first_key)(const fs::path&)) {
  const auto state = StateDir::look_into(places.state_dir);
  FARFENCE_TRY(state);
  const fs::path key_path = places.identity_dir / kKeyName;
  const bool known = access(key_path.c_str(), F_OK) == 0;
  if (*state && !known) {
    return fail(
        "{} is missing, and donors hold this host's pages under it; restore it, or remove {} to give "
        "those pages up",
        key_path.string(), places.state_dir.string());
  }
  const auto key = known ? read_key_file(key_path) : first_key(key_path);
  FARFENCE_TRY(key);
  return plan_succession(places, *key, *state);
}

}  // namespace

Result<std::optional<FoundState>> StateDir::look_into(const fs::path& state_dir) {
  const Fd host(::open((state_dir / kHostRecordName).c_str(), O_RDONLY | O_CLOEXEC));
  if (!host && errno == ENOENT) return std::nullopt;
  uint64_t format = 0;
  FoundState found;
  Custody custody;
  channel::Release release;
  channel::Features kept_up = 0;
  if (!host || pread(host.get(), &format, sizeof format, offsetof(HostRecord, format)) < 0 ||
      pread(host.get(), &found.boot, sizeof found.boot, offsetof(HostRecord, boot)) < 0 ||
      pread(host.get(), &found.kernel_boot, sizeof(Name), offsetof(HostRecord, kernel_boot)) < 0 ||
      pread(host.get(), &found.socket, sizeof found.socket, offsetof(HostRecord, socket)) < 0 ||
      pread(host.get(), &release, sizeof release, offsetof(HostRecord, release)) < 0 ||
      pread(host.get(), &kept_up, sizeof kept_up, offsetof(HostRecord, kept_up)) < 0 ||
      pread(host.get(), &custody, sizeof custody, offsetof(HostRecord, custody)) < 0) {
    return fail_errno("cannot read the state in {}", state_dir.string());
  }
  if (format == 0) return std::nullopt;
  if (format != kStateFormat) {
    return fail(
        "{} has state format {}, but this daemon reads format {}; start the earlier daemon, or end its "
        "programs and remove that directory",
        state_dir.string(), format, kStateFormat);
  }
  if (release.view() == "0.6.0") {
    return fail(
        "{} was last used by release 0.6.0; upgrade this host to {} first, or end its programs, stop its "
        "daemon and remove that directory",
        state_dir.string(), channel::kEarliestRelease);
  }
  found.copied_in_use = custody.inode != 0 && custody != custody_of(state_dir);
  found.has_second_names = (kept_up & SecondNames::feature_of(state_dir)) != 0;
  found.has_records = std::ranges::any_of(fs::directory_iterator(state_dir), is_of_a_program);
  return found;
}

// If the key is lost, so is the proof. Living programs must then be told of, and not passed over.
bool StateDir::is_of_host(const fs::path& state_dir, const fs::path& identity_dir) {
  const Fd host(
      ::open((state_dir / kHostRecordName).c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  Boot boot;
  if (pread(host.get(), &boot, sizeof boot, offsetof(HostRecord, boot)) != sizeof boot) return false;
  const auto key = read_key_file(identity_dir / kKeyName);
  return key ? boot.founder == public_key_of(*key) : has_living_process(state_dir);
}

Custody StateDir::custody_of(const fs::path& state_dir) {
  struct stat status{};
  stat((state_dir / kHostRecordName).c_str(), &status);
  return {.device = status.st_dev, .inode = status.st_ino};
}

bool StateDir::is_part(const fs::directory_entry& entry) {
  return entry.path().filename() == kHostRecordName || is_of_a_program(entry);
}

bool StateDir::is_of_a_living_process(const fs::path& record) {
  const Fd file(::open(record.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  ClientRecord client{};
  if (pread(file.get(), &client, sizeof client, offsetof(PartitionRecord, client)) < 0) return true;
  const auto evictor = Task::find_evictor(client);
  return !evictor || evictor->has_value();
}

bool StateDir::has_living_process(const fs::path& state_dir) {
  return std::ranges::any_of(record_paths(state_dir), is_of_a_living_process);
}

void StateDir::discard(const fs::path& state_dir, const fs::path& identity_dir) {
  const auto state = look_into(state_dir).value_or(std::nullopt);
  const auto key = read_key_file(identity_dir / kKeyName);
  if (!state || !key || state->boot.founder != public_key_of(*key)) return;
  Remains remains;
  const auto lock = DaemonLock::take(state_dir, remains);
  if (!lock) return;
  for (const auto& entry : fs::directory_iterator(state_dir)) {
    if (is_of_a_program(entry)) fs::remove_all(entry.path());
  }
  SecondNames(state_dir).discard(state->boot);
  fs::remove(state_dir / kHostRecordName);
  fs::remove(state_dir / DaemonLock::kFileName);
}

Result<> StateDir::check(const Places& places) {
  FARFENCE_TRY(DaemonLock::check(places.identity_dir));
  FARFENCE_TRY(DaemonLock::check(places.state_dir));
  FARFENCE_TRY(check_cannot_be_renamed(places.state_dir));
  if (SpareRecord::is_needed(places) || SecondNames::to_go_back_to(places)) return {};
  FARFENCE_TRY(plan(places, [](const fs::path&) -> Result<Key> { return random_value<Key>(); }));
  return {};
}

bool StateDir::can_go_on_from(const Places& places, const FoundState& state) {
  const auto key = read_key_file(places.identity_dir / kKeyName);
  return key && plan_succession(places, *key, state);
}

Result<> StateDir::check_socket(const Places& places) {
  const FoundState state = look_into(places.state_dir).value_or(std::nullopt).value_or(FoundState());
  if (!state.has_records || state.socket == socket_of(places)) return {};
  return fail("the programs in {} call the daemon at {}; keep that socket until a daemon has seen them end",
              places.state_dir.string(), state.socket.view());
}

Result<> StateDir::lock(const Places& places) {
  auto of_state = DaemonLock::take(places.state_dir, remains_);
  FARFENCE_TRY(of_state);
  state_lock_ = std::move(*of_state);
  if (std::error_code absent; fs::equivalent(places.identity_dir, places.state_dir, absent)) return {};
  return DaemonLock::take(places.identity_dir, remains_).map([&](DaemonLock&& of_identity) {
    identity_lock_ = std::move(of_identity);
  });
}

Result<StandingMark> StateDir::stand_by(const Places& places) {
  const auto next = plan(places, [](const fs::path&) -> Result<Key> { return random_value<Key>(); });
  StandingMark mark{.directory = Fd(::open(places.state_dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC))};
  if (!next || !mark.directory) return StandingMark();  // The start may mend that, and looks for rivals.
  mark.secret = next->daemon_secret;
  FARFENCE_TRY(mark_as_daemon(mark.directory.get(), mark.secret));
  return mark;
}

Result<StateDir> StateDir::open(const Places& places, StandingMark mark) {
  StateDir state;
  state.dir_ = places.state_dir;
  FARFENCE_TRY(state.lock(places));
  if (SpareRecord::is_needed(places)) FARFENCE_TRY(SpareRecord::write_back(places.state_dir));
  if (const auto kept = SecondNames::to_go_back_to(places))
    FARFENCE_TRY(kept->bring_back_to(places.state_dir));
  auto succession = plan(places, create_key_file);
  FARFENCE_TRY(succession);
  state.succession_ = std::move(*succession);
  const int directory = state.state_lock_.directory();
  const Key& secret = state.succession_.daemon_secret;
  FARFENCE_TRY(mark_as_daemon(directory, secret));
  const bool has_stood_by = mark.secret == secret && are_one_directory(mark.directory.get(), directory);
  mark = {};
  const auto rival = has_stood_by ? false : has_lasting_rival(directory, secret, state.remains_);
  FARFENCE_TRY(rival);
  if (*rival) {
    return fail(
        "this host's daemon is running already, on another state than that in {}; stop it, or remove that "
        "directory and give this daemon its own listen",
        places.state_dir.string());
  }
  FARFENCE_TRY(check_socket(places));

  const fs::path path = places.state_dir / kHostRecordName;
  const Duration changed_at = last_change_in(places.state_dir);
  auto host = Mapping::file(path, sizeof(HostRecord));
  FARFENCE_TRY(host);
  SecondNames(places.state_dir).match_state();  // Those of a removed state may have the room.
  if (!back_memory(host->bytes())) return fail("no room for {}", path.string());
  state.host_ = std::move(*host);
  // Donors would take the counts of a restored backup for those of a machine that was set back.
  const bool is_unchanged = changed_at != Duration() && changed_at == state.host().changed_at.load();
  if (!is_unchanged) state.host().histories.begin_afresh();
  const bool was_examined =
      is_unchanged && !state.may_have_been_changed() && (state.host().kept_up & channel::kProofs) != 0;
  if (!was_examined) state.host().examined_at = Duration::min();
  if (const auto before = last_state_dir(places);
      before && SecondNames(*before).folder() != SecondNames(places.state_dir).folder())
    SecondNames(*before).discard(state.succession_.boot);
  state.host().kept_up |= channel::kSecondNames | channel::kInnerNames | channel::kProofs;
  state.host().changed_at = last_change_in(places.state_dir);
  if (was_examined) state.note_examination();
  const Custody custody = state.custody_ = custody_of(places.state_dir);
  state.host().custody.device = custody.device;
  std::atomic_ref(state.host().custody.inode) = custody.inode;
  state.host().boot = state.succession_.boot;
  state.host().socket = socket_of(places);
  state.host().kernel_boot = own_kernel_boot();
  state.host().format = kStateFormat;
  FARFENCE_TRY(note_start(places, state.succession_.boot).or_else([&](const auto&) { state.note_stop(); }));
  if (!state.succession_.warning.empty()) spdlog::warn(state.succession_.warning);
  return state;
}

void StateDir::note_outdated() const {
  std::atomic_ref(host().custody.inode) = UINT64_MAX;
  SpareRecord::remove(dir_);
}

Result<> StateDir::mend() const try {
  if (custody_of(dir_) == custody_) return {};
  const std::lock_guard lock(*mending_);
  if (custody_of(dir_) == custody_) return {};
  const auto found = look_into(dir_).value_or(std::nullopt);
  if (found && found->boot.founder != succession_.boot.founder)
    return fail("another host's state has taken the place of this one's in {}", dir_.string());
  if (!state_lock_.guards(dir_)) {
    Remains remains;
    auto renewed = DaemonLock::take(dir_, remains);
    FARFENCE_TRY(renewed);
    FARFENCE_TRY(mark_as_daemon(renewed->directory(), succession_.daemon_secret));
    state_lock_ = std::move(*renewed);
  }
  const SecondNames names(dir_);
  if (names.state() && custody_of(names.folder()) == custody_) return names.bring_back_to(dir_);
  return fail(
      "the files in {} were deleted or replaced, and have no second names, so no other daemon could take "
      "programs over; end them, and restart the daemon",
      dir_.string());
} catch (const fs::filesystem_error& error) {
  return fail("{}", error.what());  // The deletion may still be going on.
}

Result<RecordFile> StateDir::new_record() const {
  std::ignore = mend();
  Fd file(::open(dir_.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  OwedRoom room;
  if (!file || ftruncate(file.get(), sizeof(PartitionRecord)) != 0 || !room.ask(file.get(), kHeadBytes) ||
      fallocate(file.get(), 0, 0, kHeadBytes) != 0) {
    return fail_errno("cannot make a page table in {}", dir_.string());
  }
  return map_record(std::move(file));
}

fs::path StateDir::path_of(const ClientRecord& client) const {
  return dir_ / fmt::format("{}{}", kRecordPrefix, client.evictor_inode);
}

// The second name comes first, since a file that has lost its only name can get no other.
Result<> StateDir::name_record(int file, const ClientRecord& client) const {
  const fs::path unnamed = fmt::format("/proc/self/fd/{}", file);
  const fs::path path = path_of(client);
  const auto give_name = [&] {
    return linkat(AT_FDCWD, unnamed.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) == 0;
  };
  std::ignore = mend();
  const SecondNames names(dir_);
  names.add(path.filename(), unnamed);
  if (give_name()) return {};
  if (errno == ENOENT) std::ignore = mend();
  if (std::error_code absent; fs::equivalent(unnamed, path, absent) || give_name()) return {};
  auto failure = fail_errno("cannot save a page table in {}", dir_.string());
  names.remove(path.filename());
  return failure;
}

void StateDir::remove_record(const ClientRecord& client) const {
  SecondNames(dir_).remove(path_of(client).filename());
  unlink(path_of(client).c_str());
}

std::vector<fs::path> StateDir::record_paths(const fs::path& state_dir) {
  std::vector<fs::path> paths;
  std::ranges::copy_if(fs::directory_iterator(state_dir), std::back_inserter(paths), is_record);
  return paths;
}

Result<std::vector<RecordFile>> StateDir::existing_records() const {
  std::vector<RecordFile> records;
  for (const fs::path& path : record_paths(dir_)) {
    Fd file(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
    constexpr off_t kSize = sizeof(PartitionRecord);  // A later release's may be longer.
    if (!file || (lseek(file.get(), 0, SEEK_END) < kSize && ftruncate(file.get(), kSize) != 0))
      return fail_errno("cannot open {}", path.string());
    static_assert(kHeadBytes == kPageBytes, "So a head with a hole names no process");
    if (fallocate(file.get(), 0, 0, kHeadBytes) != 0 && errno == ENOSPC) continue;
    auto record = map_record(std::move(file));
    FARFENCE_TRY(record);
    records.push_back(std::move(*record));
  }
  return records;
}

}  // namespace farfence::host
