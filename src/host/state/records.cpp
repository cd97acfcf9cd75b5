#include "host/state/records.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/mapping.h"

namespace farfence::host {
namespace {

bool all_runs_of(std::span<const Extent> ascending, const std::predicate<Extent, Extent> auto& succeeds) {
  while (!ascending.empty()) {
    const Extent first = ascending.front();
    Extent end = first;
    for (; !ascending.empty() && ascending.front() == end; ascending = ascending.subspan(1)) ++end;
    if (!succeeds(first, end)) return false;
  }
  return true;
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

bool has_filled_holes(int file, size_t extents) {
  const size_t needed =
      offsetof(PartitionRecord, versions) + (extents * kExtentPages * sizeof(wire::Version));
  struct stat status{};
  return fstat(file, &status) == 0 && static_cast<size_t>(status.st_blocks) * S_BLKSIZE > needed;
}

void unback_extents(int file, Extent first, Extent end) {
  constexpr off_t kBytesEach = kExtentPages * sizeof(wire::Version);
  if (first == end) return;
  fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
            static_cast<off_t>(offsetof(PartitionRecord, versions)) + (first * kBytesEach),
            (end - first) * kBytesEach);
}

}  // namespace farfence::host
