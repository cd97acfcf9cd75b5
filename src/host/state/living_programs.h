// Asks the kernel what else of a host is alive: programs, by the channels that they have mapped, and daemons.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/result.h"
#include "base/text.h"
#include "crypto/page_seal.h"

namespace farfence::host {

Name own_kernel_boot();
uint64_t own_pid_namespace();

// Whether /proc shows every process of that namespace. One that has ended cannot be told from one that is
// hidden, except from the machine's first.
bool sees_into(uint64_t pid_namespace);

// The folder in /proc of one of its threads that has not ended, if its address space is large enough for an
// arena. This waits for no process.
std::optional<std::filesystem::path> thread_with_arena(int pid);

// The processes that map something with `channel` in its name, and nothing that is `excused`. Those that are
// just ending are given a moment. One that is stuck counts if its evictor may have the channel open.
std::vector<int> living_programs(const std::string& channel, const std::vector<std::string>& excused = {});

// Marks this process as a daemon of the host with that secret, for as long as `directory` is open.
Result<> mark_as_daemon(int directory, const Key& secret);
// Whether there is such a mark on any directory but these, in whatever namespaces. It takes tens of
// milliseconds.
Result<bool> has_rival_daemon(int directory, const Key& secret, std::span<const Fd> excused);

}  // namespace farfence::host
