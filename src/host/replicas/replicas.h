#pragma once

#include "base/fd.h"
#include "host/replicas/grants.h"
#include "host/state/table_room.h"

namespace farfence::host {

// One process's record, and the copies that it names. A child of fork has one before it has a partition.
struct Replicas {
  Replicas(Mapping record_mapping, Fd descriptor, Fleet& fleet)
      : mapping(std::move(record_mapping)),
        file(std::move(descriptor)),
        record(*mapping.as<PartitionRecord>()),
        map(record, fleet),
        grants(map, fleet) {}

  // For a process that has ended. A daemon that merely stops must leave the copies alone.
  void release_all() {
    map.restore_all();
    map.close_between(0, kArenaExtents);
  }

  // For extents that are about to be opened, after which the process will have so many. False if `state-dir`
  // lacks the room.
  [[nodiscard]] bool back(std::span<const Extent> ascending, size_t extents) {
    return table_room.grant(ascending, extents);
  }

  // Gives `state-dir` back the versions of those extents in the range that are not open.
  void unback_closed(Extent first, Extent end) const {
    for (auto open = map.open_extents().lower_bound(first); first < end; first = *open++ + 1) {
      if (open == map.open_extents().end() || *open >= end) return unback_extents(file.get(), first, end);
      unback_extents(file.get(), first, *open);
    }
  }

  // A reader that maps the file fills its holes. Only while no extent is about to be opened.
  void unback_unused() {
    if (!table_room.has_surplus(map.open_extents().size())) return;
    unback_closed(0, kArenaExtents);
    table_room.unback_unused_entries();
  }

  Mapping mapping;
  Fd file;  // The record's.
  PartitionRecord& record;
  ExtentMap map;
  Grants grants;
  TableRoom table_room{file.get(), record, [this] { return map.tally().count_committed(); }};
};

struct ChildRecord {
  std::unique_ptr<Replicas> replicas;  // Empty.
  uint64_t ticket = 0;                 // For the child to adopt it with.
};

}  // namespace farfence::host
