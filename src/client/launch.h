// How `farfence run` becomes the user's program.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "channel/attach.h"

namespace farfence::client {

// Opens a run on the host daemon, and execs `command`, looked up in PATH, with its memory far.
// A spec with a local heap may have no name. Each program then opens a run of its own when it attaches.
// Returns only on failure. errno is then ENOENT if there is no such command, and ENOEXEC or EACCES if it
// cannot be run or preloaded; after any other failure it is zero.
Result<> launch(const std::filesystem::path& socket_path, const channel::RunSpec& spec,
                const std::vector<std::string>& command);

}  // namespace farfence::client
