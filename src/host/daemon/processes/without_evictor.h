// A child of vfork shares far memory, and may outlive its parent. If no daemon was there at the time, none
// can get the userfaultfd, and the child would wait for ever.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace farfence::host {

// For a daemon that has just started. Kills the processes that map a channel of this name which nobody
// serves. It takes a second if there are any.
void kill_processes_without_evictor(std::string_view channel_name,
                                    const std::function<bool(uint64_t inode)>& is_served);

}  // namespace farfence::host
