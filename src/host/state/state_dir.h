#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

#include "base/fd.h"
#include "base/mapping.h"
#include "host/state/daemon_lock.h"
#include "host/state/records.h"
#include "host/state/succession.h"

namespace farfence::host {

inline constexpr std::string_view kHostRecordName = "host";

// Holds a PartitionRecord.
struct RecordFile {
  Fd file;
  Mapping mapping;
};

// A successor's mark as a daemon of the host, made while the last daemon had its own. No rival can have
// started since.
struct StandingMark {
  Fd directory;
  Key secret{};
};

// The host's files: its identity on disk, and its records on tmpfs. Locked against a second daemon.
class StateDir {
 public:
  // Whether this daemon can go on from the files that an earlier one left. Changes nothing.
  static Result<> check(const Places& places);
  static bool can_go_on_from(const Places& places, const FoundState& state);
  // Whether the programs would find this daemon. `open` checks it too, once it knows that they are its own.
  static Result<> check_socket(const Places& places);
  static Result<StandingMark> stand_by(const Places& places);
  // Starts a new incarnation. It takes the place of `mark`, if there is one.
  static Result<StateDir> open(const Places& places, StandingMark mark = {});
  // Nothing if it holds no state.
  static Result<std::optional<FoundState>> look_into(const std::filesystem::path& state_dir);
  // Whether it holds a state that a daemon with that identity made. Anybody may have written what is there.
  static bool is_of_host(const std::filesystem::path& state_dir, const std::filesystem::path& identity_dir);
  static Custody custody_of(const std::filesystem::path& state_dir);
  static bool is_part(const std::filesystem::directory_entry& entry);
  // These two are true of a process that cannot be examined.
  static bool is_of_a_living_process(const std::filesystem::path& record);
  static bool has_living_process(const std::filesystem::path& state_dir);
  // The partitions' records.
  static std::vector<std::filesystem::path> record_paths(const std::filesystem::path& state_dir);
  // Removes the state if it is that identity's, and not in use. Whatever else is in the directory stays.
  static void discard(const std::filesystem::path& state_dir, const std::filesystem::path& identity_dir);

  [[nodiscard]] const Key& identity_key() const { return succession_.identity_key; }
  [[nodiscard]] uint64_t incarnation() const { return succession_.boot.incarnation; }
  [[nodiscard]] HostRecord& host() const { return *host_.as<HostRecord>(); }
  // The same in every incarnation, and another for each host on the machine.
  [[nodiscard]] std::string channel_name() const { return succession_.channel_name; }
  // Of the names that any boot of this host gives. No other daemon that uses them is running.
  [[nodiscard]] std::string channel_prefix() const { return succession_.channel_prefix; }
  [[nodiscard]] const Remains& remains() const { return remains_; }

  // By a move, a backup or an earlier release, since a daemon last examined every record.
  [[nodiscard]] bool may_have_been_changed() const {
    return host().examined_at.load() != host().changed_at.load();
  }
  void note_examination() const { host().examined_at = host().changed_at.load(); }

  // The daemon's last act. The directory may then be moved to another file system.
  void note_stop() const { std::atomic_ref(host().custody.inode) = 0; }
  // In its place. Later daemons then take the state for what it is: a copy that was made in use.
  void note_outdated() const;

  // Puts the files back from their second names, if they have been deleted or replaced since the start. Even
  // if that fails, there is a directory for new ones. Safe for any thread, as are those below.
  Result<> mend() const;

  // A partition's record has no name, and so vanishes with the daemon, until its process is known.
  [[nodiscard]] Result<RecordFile> new_record() const;
  [[nodiscard]] Result<> name_record(int file, const ClientRecord& client) const;
  void remove_record(const ClientRecord& client) const;
  [[nodiscard]] Result<std::vector<RecordFile>> existing_records() const;

 private:
  Result<> lock(const Places& places);
  [[nodiscard]] std::filesystem::path path_of(const ClientRecord& client) const;

  std::filesystem::path dir_;
  Custody custody_;
  std::unique_ptr<std::mutex> mending_ = std::make_unique<std::mutex>();
  mutable DaemonLock state_lock_;
  DaemonLock identity_lock_;
  Remains remains_;
  Succession succession_;
  Mapping host_;
};

}  // namespace farfence::host
