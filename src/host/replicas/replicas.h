#pragma once

#include "base/fd.h"
#include "host/replicas/grants.h"

namespace farfence::host {

// One process's record, and the copies that it names. A child of fork has one before it has a partition.
struct Replicas {
  // `descriptor` is that of the record's file, if the record is new and the file has no name yet.
  Replicas(Mapping record_mapping, Fd descriptor, Fleet& fleet)
      : mapping(std::move(record_mapping)),
        unnamed_file(std::move(descriptor)),
        record(*mapping.as<PartitionRecord>()),
        map(record, fleet),
        grants(map, fleet) {}

  // For a process that has ended. A daemon that merely stops must leave the copies alone.
  void release_all() {
    while (!map.open_extents().empty()) map.close(*map.open_extents().begin());
  }

  Mapping mapping;
  Fd unnamed_file;
  PartitionRecord& record;
  ExtentMap map;
  Grants grants;
};

}  // namespace farfence::host
