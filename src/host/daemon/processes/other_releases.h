// A daemon takes over from a later release unless something still needs a feature of that one, and from an
// earlier one unless a process is older still.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "host/state/records.h"

namespace farfence::host {

// Fails if the host, a living process or a living run needs a feature that this release lacks, or if a living
// process lacks one that it needs. The state, if there is one, must be of this format. Changes nothing.
Result<> check_for_other_releases(const std::filesystem::path& state_dir);

// Before the daemon changes anything that a later one's fields depend on.
void note_own_features(HostRecord& host);

}  // namespace farfence::host
