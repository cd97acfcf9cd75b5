// A child of vfork shares far memory, and may outlive its parent. If no daemon was there at the time, none
// can get the userfaultfd, and the child would wait for ever. So would a program that began after the backup
// from which the state comes.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace farfence::host {

using ServesEvictor = std::function<bool(uint64_t inode)>;

// For a daemon that has just started. Kills each process whose address space has a channel named so, and
// whose evictor was enrolled, but has ended or is not served. It takes a second if there are any.
void kill_processes_without_evictor(std::string_view channel_prefix, const ServesEvictor& serves);

}  // namespace farfence::host
