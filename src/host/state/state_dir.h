#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "base/fd.h"
#include "base/mapping.h"
#include "host/state/records.h"

namespace farfence::host {

// The host's files: its identity on disk, and its records on tmpfs. Locked against a second daemon.
class StateDir {
 public:
  // Whether this daemon can go on from the files that an earlier one left. Changes nothing.
  static Result<> check(const std::filesystem::path& identity_dir, const std::filesystem::path& state_dir);
  // Starts a new incarnation. `state_dir` must be on tmpfs.
  static Result<StateDir> open(const std::filesystem::path& identity_dir,
                               const std::filesystem::path& state_dir);

  [[nodiscard]] const Key& identity_key() const { return identity_key_; }
  [[nodiscard]] uint64_t incarnation() const { return incarnation_; }
  [[nodiscard]] HostRecord& host() const { return *host_.as<HostRecord>(); }
  // The same in every incarnation, and another for each host on the machine.
  [[nodiscard]] std::string channel_name() const;

  // A partition's record has no name, and so vanishes with the daemon, until its process is known.
  struct Unnamed {
    Fd file;
    Mapping mapping;
  };
  [[nodiscard]] Result<Unnamed> new_record() const;
  [[nodiscard]] Result<> name_record(int file, const ClientRecord& client) const;
  void remove_record(const ClientRecord& client) const;
  [[nodiscard]] Result<std::vector<Mapping>> existing_records() const;

 private:
  [[nodiscard]] std::filesystem::path path_of(const ClientRecord& client) const;

  std::filesystem::path dir_;
  Fd lock_;
  Key identity_key_{};
  uint64_t incarnation_ = 0;
  Mapping host_;
};

}  // namespace farfence::host
