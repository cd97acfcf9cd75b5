// A donor can find up to three stores: at its path, with a keeper, and with the service manager. Each records
// when it was last opened, by the machine's uptime, which nobody can set back.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace farfence::donor {

// Which of those descriptors to go on from, or -1 for the path. Either may be negative. It fails if the
// keeper's store and the path's both have pages, and the keeper's is not known to be the present one.
Result<int> choose_store(const std::filesystem::path& path, int kept, int entrusted);

}  // namespace farfence::donor
