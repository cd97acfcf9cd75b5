// What a host daemon leaves to its successor about one run: a directory on tmpfs, with the run's terms in one
// file, and an empty file for each process that keeps the run open through exec.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/fd.h"
#include "base/result.h"
#include "channel/attach.h"

namespace farfence::host {

struct ProcessId {
  uint64_t inode = 0;  // Of its pidfd, so never reused.
  int32_t pid = 0;

  auto operator<=>(const ProcessId&) const = default;
};

struct RunRecord {
  channel::RunToken token{};
  uint32_t owner = 0;
  ProcessId founder;              // The process that it was admitted for.
  channel::RunSpec spec;          // What it has been granted, with the host's defaults of that time.
  bool has_standing = false;      // It has the configured reservation of its name, in place of the spec's.
  bool is_named_service = false;  // Its name has, or once had, a configured reservation.
  channel::Container container;
  channel::Spare<6> spare{};
  uint64_t standard_error = 0;  // The file that it began with, as mark_of_file has it.
  // What it asked for, if a configured reservation has made it do with less of its own. Otherwise zero.
  uint64_t asked_reserve_bytes = 0;
  uint64_t asked_room_bytes = 0;
};

class RunFile {
 public:
  // Runs are numbered in the order of their admission.
  static Result<RunFile> create(const std::filesystem::path& state_dir, uint64_t number,
                                const RunRecord& record);
  // Oldest first. Changes nothing.
  static Result<std::vector<RunFile>> existing(const std::filesystem::path& state_dir);
  // The files that have their records, relative to `state_dir`.
  static std::vector<std::filesystem::path> terms_in(const std::filesystem::path& state_dir);

  [[nodiscard]] uint64_t number() const { return number_; }
  // Empty if its daemon was killed while it made or removed the file.
  [[nodiscard]] std::optional<RunRecord> read() const;
  void rewrite(const RunRecord& record) const;
  void remove() const;

  [[nodiscard]] Result<std::vector<ProcessId>> holders() const;
  [[nodiscard]] Result<> add_holder(ProcessId holder) const;
  void remove_holder(ProcessId holder) const;

 private:
  RunFile(const std::filesystem::path& state_dir, uint64_t number);
  [[nodiscard]] std::filesystem::path path_of(ProcessId holder) const;

  uint64_t number_;
  std::filesystem::path dir_;
  Fd terms_;  // Open and backed, so that no shortage can fail a rewrite.
};

}  // namespace farfence::host
