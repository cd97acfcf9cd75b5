#include "host/state/records.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/mapping.h"

namespace farfence::host {
namespace {

void punch(int file, size_t start, size_t bytes) {
  if (bytes != 0)
    fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(start),
              static_cast<off_t>(bytes));
}

}  // namespace

bool names_unknown_donor(const PartitionRecord& record, const HostRecord& host) {
  for (Extent extent = 0; extent < kArenaExtents; ++extent) {
    if (!record.groups_used[extent / kGroupExtents]) continue;
    for (const CopyRef copy : record.extents[extent].copies) {
      if (copy.id != 0 && copy.donor >= host.donor_count) return true;
    }
  }
  return false;
}

bool back_entries(PartitionRecord& record, std::span<const Extent> ascending) {
  return all_runs_of(ascending, [&](Extent first, Extent end) {
    const size_t first_group = first / kGroupExtents;
    const size_t groups = ((end - 1) / kGroupExtents) + 1 - first_group;
    const auto entries =
        std::span(record.extents).subspan(first_group * kGroupExtents, groups * kGroupExtents);
    return back_memory(std::as_writable_bytes(entries));
  });
}

bool back_versions(PartitionRecord& record, std::span<const Extent> ascending) {
  return all_runs_of(ascending, [&](Extent first, Extent end) {
    const auto versions =
        std::span(record.versions).subspan(first_page_of(first), first_page_of(end - first));
    return back_memory(std::as_writable_bytes(versions));
  });
}

void unmap_versions(PartitionRecord& record, std::span<const Extent> ascending) {
  if (ascending.empty()) return;
  const auto versions =
      std::span(record.versions)
          .subspan(first_page_of(ascending.front()), first_page_of(ascending.back() + 1 - ascending.front()));
  madvise(versions.data(), versions.size_bytes(), MADV_DONTNEED_LOCKED);
}

void unback_extents(int file, Extent first, Extent end) {
  punch(file, offsetof(PartitionRecord, versions) + (first * kBytesOfVersions),
        (end - first) * kBytesOfVersions);
}

void unback_groups(int file, size_t first, size_t end) {
  punch(file, offsetof(PartitionRecord, extents) + (first * kBytesOfGroup), (end - first) * kBytesOfGroup);
}

}  // namespace farfence::host
