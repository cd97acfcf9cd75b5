// What /proc says of other processes and their threads. Each answers as for an idle one if that has ended.
// Any may wait for as long as its process is stuck in the kernel.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"

namespace farfence::host {

// By a signal or a debugger, or frozen with its cgroup.
bool is_stopped(int pid);
// Its private memory that is resident. Nothing if it has ended.
std::optional<uint64_t> anonymous_bytes_of(int pid);
// Whether all its threads but that one do nothing else.
bool only_waits_for_children(int pid, int evictor_tid);
// `name` is that of the process, as `ps -e` shows it, or the first words of its command. Directories do not
// count.
bool goes_by(std::string_view name, int pid);
// The same, by those two files' contents.
bool goes_by(std::string_view name, std::string_view comm, std::string_view cmdline);

// ---- `task` is a thread's folder in /proc.

// Of a whole process too. The kernel counts a fault only once it is over, however often it was tried.
uint64_t faults_completed(const std::string& task);
bool sleeps_in_fault(const std::string& task);
// Whether it is an evictor or an assistant.
bool is_evicting_thread(const std::filesystem::path& task);
// For how long it has been ready to run, and has had no core.
std::optional<Duration> time_without_core(const std::filesystem::path& task);

}  // namespace farfence::host
