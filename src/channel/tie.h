// How the kernel keeps a run alive for processes that the host daemon has never heard from.
//
// The daemon makes an empty file for each run, its *tie*, in a folder beside its socket. The run lasts while
// anybody has a read lock on that file. A lock belongs to an open file description, and a process keeps that
// by mapping it, so its children inherit the lock, and no close of descriptors ends it. For the length of an
// exec, which unmaps everything, a descriptor keeps it. journal/ties.md has what else was tried.
//
// That lock is on the first byte. Each further byte is a *place* for one process that has a heap of some MiB
// and is not paged. In a memory cgroup a run has only so many, or such heaps could fill it.
#pragma once

#include <charconv>

#include "channel/attach.h"

namespace farfence::channel {

// Follows the socket's path. Only the daemon can list the folder.
inline constexpr std::string_view kTiesSuffix = ".runs";

// Crash reports list a process's mappings, so the name gives away only half of the token.
inline std::array<char, 17> name_of_tie(const RunToken& token) {
  std::array<char, 17> name{};
  std::to_chars(name.begin(), name.end(), token[0], 16);
  return name;
}

}  // namespace farfence::channel
