// The host's one account of the room in `state-dir`.
//
// Every extent that is granted is owed its table of versions, which a large process takes only when it writes
// there. Whatever else needs room asks here first, so that at every grant
//   free room >= what all processes are owed
#pragma once

#include <bitset>
#include <functional>
#include <span>

#include "host/state/records.h"

namespace farfence::host {

// Room that is left free for its holder. Different ones are safe for different threads.
class OwedRoom {
 public:
  OwedRoom() = default;
  OwedRoom(const OwedRoom&) = delete;
  ~OwedRoom() { set(0); }

  // Fails with ENOSPC, and no change, unless the file system of `file` has that room beside what others are
  // owed.
  [[nodiscard]] bool ask(int file, uint64_t bytes);
  // For less, or for what was granted before.
  void set(uint64_t bytes);

 private:
  uint64_t bytes_ = 0;
};

// One process's part. Tables that are made count twice until the next call.
class TableRoom {
 public:
  // `committed` counts its extents that are. They may be an earlier daemon's grants.
  TableRoom(int record_file, PartitionRecord& record, std::function<size_t()> committed);

  // For extents that are about to be opened, after which the process will have so many.
  [[nodiscard]] bool grant(std::span<const Extent> ascending, size_t extents);
  // It has, or still asks for, so many.
  void claim(size_t extents);
  // Whether the file may have memory that so many extents do not need, as when a reader has mapped it.
  [[nodiscard]] bool has_surplus(size_t extents) const;
  void unback_unused_entries();

 private:
  using Groups = std::bitset<kArenaExtents / kGroupExtents>;

  // Negative if it has more than they need.
  [[nodiscard]] int64_t lacking(size_t extents, const Groups& groups) const;
  [[nodiscard]] uint64_t owed(size_t extents, const Groups& groups) const;

  const int file_;
  PartitionRecord& record_;
  const std::function<size_t()> committed_;
  Groups groups_;      // Whose entries are backed.
  bool is_inherited_;  // The last daemon may have backed others.
  size_t granted_ = 0;
  OwedRoom owed_;
};

}  // namespace farfence::host
