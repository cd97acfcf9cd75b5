#include "host/state/holes.h"

#include <fcntl.h>

#include <algorithm>
#include <vector>

namespace farfence::host {
namespace {

// The file system then counts them, though no memory is touched.
bool fill_versions(int file, const std::vector<Extent>& ascending) {
  return all_runs_of(ascending, [&](Extent first, Extent end) {
    return fallocate(file, 0,
                     static_cast<off_t>(offsetof(PartitionRecord, versions) + (first * kBytesOfVersions)),
                     static_cast<off_t>((end - first) * kBytesOfVersions)) == 0;
  });
}

}  // namespace

void mend_entries(const RecordFile& stored) {
  static_assert(kBytesOfGroup == kPageBytes, "So a group with a hole has no entry in use");
  auto& used = stored.mapping.as<PartitionRecord>()->groups_used;
  for (size_t group = 0; group < used.size(); ++group) {
    if (!used[group]) continue;
    const auto start = static_cast<off_t>(offsetof(PartitionRecord, extents) + (group * kBytesOfGroup));
    std::array<char, kBytesOfGroup> entries{};  // Unlike a touch, a read fills no hole.
    if (pread(stored.file.get(), entries.data(), entries.size(), start) == std::ssize(entries) &&
        std::ranges::count(entries, 0) == std::ssize(entries))
      used[group] = false;
  }
}

bool mend_versions(int file, const PartitionRecord& record) {
  std::vector<Extent> committed;
  std::vector<Extent> written;
  for (Extent extent = 0; extent < kArenaExtents; ++extent) {
    if (!record.groups_used[extent / kGroupExtents] || !record.extents[extent].committed) continue;
    committed.push_back(extent);
    if (record.extents[extent].written) written.push_back(extent);
  }
  if (!fill_versions(file, written)) return false;
  // Without these a small process fares as a large one, whose first writes wait for room.
  if (committed.size() <= kManyExtents) std::ignore = fill_versions(file, committed);
  return true;
}

}  // namespace farfence::host
