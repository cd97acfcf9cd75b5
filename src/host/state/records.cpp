#include "host/state/records.h"

#include "base/mapping.h"

namespace farfence::host {

bool back_extents(PartitionRecord& record, std::span<const Extent> ascending) {
  while (!ascending.empty()) {
    const Extent first = ascending.front();
    Extent end = first;
    for (; !ascending.empty() && ascending.front() == end; ascending = ascending.subspan(1)) ++end;
    const size_t first_group = first / kGroupExtents;
    const size_t groups = ((end - 1) / kGroupExtents) + 1 - first_group;
    const auto entries =
        std::span(record.extents).subspan(first_group * kGroupExtents, groups * kGroupExtents);
    const auto versions =
        std::span(record.versions).subspan(first_page_of(first), first_page_of(end - first));
    if (!back_memory(std::as_writable_bytes(entries)) || !back_memory(std::as_writable_bytes(versions)))
      return false;
  }
  return true;
}

}  // namespace farfence::host
