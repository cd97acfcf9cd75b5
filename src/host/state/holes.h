// A move to another file system makes holes of those parts of a record that were backed, and are still zero.
// Touching one on a full tmpfs would end the daemon.
#pragma once

#include "host/state/state_dir.h"

namespace farfence::host {

// Makes its entries safe to touch, which needs no room.
void mend_entries(const RecordFile& stored);

// After that. False if the versions that were written lack room, and so may not be touched yet.
[[nodiscard]] bool mend_versions(int file, const PartitionRecord& record);

}  // namespace farfence::host
