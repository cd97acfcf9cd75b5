#include "host/state/table_room.h"

#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <mutex>
#include <utility>

namespace farfence::host {
namespace {

std::mutex granting;
std::atomic<uint64_t> owed_by_host = 0;

}  // namespace

bool OwedRoom::ask(int file, uint64_t bytes) {
  if (bytes > bytes_) {
    const std::lock_guard lock(granting);
    // In this order, so that room which another takes meanwhile counts twice, and not as free.
    const uint64_t needed = owed_by_host - bytes_ + bytes;
    struct statfs space{};
    const bool has_limit = fstatfs(file, &space) == 0 && space.f_blocks != 0;
    if (has_limit && space.f_bavail * space.f_bsize < needed) {
      errno = ENOSPC;
      return false;
    }
    set(bytes);
  }
  set(bytes);
  return true;
}

void OwedRoom::set(uint64_t bytes) {
  if (bytes != bytes_) owed_by_host += bytes - std::exchange(bytes_, bytes);
}

TableRoom::TableRoom(int record_file, PartitionRecord& record, std::function<size_t()> committed)
    : file_(record_file), record_(record), committed_(std::move(committed)) {
  for (size_t group = 0; group < groups_.size(); ++group) groups_[group] = record.groups_used[group];
  is_inherited_ = record.client.evictor_inode != 0;
}

int64_t TableRoom::lacking(size_t extents, const Groups& groups) const {
  struct stat status{};
  if (file_ < 0 || fstat(file_, &status) != 0) return 0;
  const size_t needed =
      offsetof(PartitionRecord, extents) + (groups.count() * kBytesOfGroup) + (extents * kBytesOfVersions);
  return static_cast<int64_t>(needed) - (status.st_blocks * S_BLKSIZE);
}

uint64_t TableRoom::owed(size_t extents, const Groups& groups) const {
  return std::max<int64_t>(lacking(extents, groups), 0);
}

bool TableRoom::grant(std::span<const Extent> ascending, size_t extents) {
  claim(granted_);  // Tables that it has made since are owed no longer.
  Groups groups = groups_;
  for (const Extent extent : ascending) groups.set(extent / kGroupExtents);
  if (!owed_.ask(file_, owed(extents, groups))) return false;
  groups_ = groups;
  const bool is_backed =
      back_entries(record_, ascending) && (extents > kManyExtents || back_versions(record_, ascending));
  granted_ = extents;
  claim(extents);
  return is_backed;
}

// What it only asks for is not owed, or a request that is about to be refused would get others refused.
void TableRoom::claim(size_t extents) {
  granted_ = std::min(granted_, extents);
  owed_.set(owed(std::max(granted_, committed_()), groups_));
}

bool TableRoom::has_surplus(size_t extents) const { return is_inherited_ || lacking(extents, groups_) < 0; }

void TableRoom::unback_unused_entries() {
  is_inherited_ = false;
  for (size_t first = 0, end = 0; first < groups_.size(); first = ++end) {
    while (end < groups_.size() && !groups_[end]) ++end;
    unback_groups(file_, first, end);
  }
}

}  // namespace farfence::host
