// A copy of the host's record, among the second names. Those cannot save a file from a backup that is written
// into it, and without the record's table of donors no page table means anything.
//
// It is saved whenever that table has changed, and both then get the next `edition`. A daemon that finds a
// backup's donors in the record stops at once, and the next writes the spare back.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "host/state/records.h"
#include "host/state/succession.h"

namespace farfence::host {

// For one thread.
class SpareRecord {
 public:
  // Whether the record has been overwritten while programs live, and a daemon can go on from the spare.
  static bool is_needed(const Places& places);
  // Under the state's lock. It can be cut short at any step.
  static Result<> write_back(const std::filesystem::path& state_dir);
  static void remove(const std::filesystem::path& state_dir);

  SpareRecord(std::filesystem::path state_dir, HostRecord& record)
      : state_dir_(std::move(state_dir)), record_(record) {}

  // From any thread, once the page tables have been found to fit the record. Until then it may be a backup.
  void vouch() { is_sound_ = true; }
  // `revision` is the fleet's. Without room or second names, there is no spare.
  void update(uint64_t revision);
  // One of this boot counts only if it has other donors, and the spare can undo that. Otherwise what
  // this daemon recorded at its start is put back.
  [[nodiscard]] bool sees_a_backup();

 private:
  [[nodiscard]] bool has_saved_donors() const;

  std::filesystem::path state_dir_;
  HostRecord& record_;
  channel::Features needs_ = record_.needs;
  channel::Features kept_up_ = record_.kept_up;
  channel::Release release_ = record_.release;
  SocketPath socket_ = record_.socket;
  Boot boot_ = record_.boot;
  Custody custody_ = record_.custody;
  uint64_t edition_ = record_.edition;
  std::atomic<bool> is_sound_ = false;
  std::optional<uint64_t> revision_;
  std::vector<std::byte> saved_;
};

}  // namespace farfence::host
