// Going back to an earlier daemon is safe unless something still needs a feature of the later one.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "host/state/records.h"

namespace farfence::host {

// Fails if the host, a living process or a living run needs a feature that this release lacks. The state, if
// there is one, must be of this format. Changes nothing.
Result<> check_for_later_features(const std::filesystem::path& state_dir);

// Before the daemon changes anything that a later one's fields depend on.
void note_own_features(HostRecord& host);

}  // namespace farfence::host
