#pragma once

#include <sys/stat.h>
#include <sys/vfs.h>

#include <atomic>

#include "host/state/records.h"

namespace farfence::host {

// A large process's extents get their tables of versions only when they are written. Until then the room is
// left free in `state-dir`, and promised to nobody else.
class TableRoom {
 public:
  explicit TableRoom(int record_file) : file_(record_file) {}
  TableRoom(const TableRoom&) = delete;
  ~TableRoom() { owed_by_host -= owed_; }

  // For all that the process has or is about to have. Tables that are made count twice until the next call.
  void claim(size_t extents) {
    int64_t owed = 0;
    if (struct stat status{}; extents > kManyExtents && fstat(file_, &status) == 0) {
      const size_t needed = offsetof(PartitionRecord, extents) + (extents * kRecordBytesOfExtent);
      owed = std::max<int64_t>(static_cast<int64_t>(needed) - (status.st_blocks * S_BLKSIZE), 0);
    }
    owed_by_host += owed - std::exchange(owed_, owed);
  }

  // For all the host's claims.
  [[nodiscard]] bool suffices() const {
    struct statfs space{};
    if (owed_by_host == 0 || fstatfs(file_, &space) != 0) return true;
    const bool has_no_limit = space.f_blocks == 0;
    return has_no_limit || std::cmp_greater_equal(space.f_bavail * space.f_bsize, owed_by_host.load());
  }

 private:
  static inline std::atomic<int64_t> owed_by_host = 0;

  const int file_;
  int64_t owed_ = 0;
};

}  // namespace farfence::host
