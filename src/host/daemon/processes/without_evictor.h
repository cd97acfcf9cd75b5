// A child of vfork shares far memory, and may outlive its parent. If no daemon was there at the time, none
// can get the userfaultfd, and the child would wait for ever.
#pragma once

#include <string_view>

namespace farfence::host {

// For a daemon that has just started. Kills each process whose address space has a channel of this name, and
// of whose evictor the kernel says that it has ended. It takes a second if there are any.
void kill_processes_without_evictor(std::string_view channel_name);

}  // namespace farfence::host
