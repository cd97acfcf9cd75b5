// How much memory this process may use, by its machine and by its cgroups of either version.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <vector>

#include "base/fd.h"

namespace farfence {

// One bound on memory, shared by every process under it. An operator can move it at any time.
struct MemoryBound {
  enum class Kind { machine, numa_nodes, cgroup_v1, cgroup_v2 };

  Kind kind = Kind::machine;
  std::filesystem::path path;  // The cgroup's directory, /proc/meminfo or /proc/zoneinfo.
  std::vector<unsigned> nodes{};
  std::shared_ptr<Fd> directory{};  // If `path` leads through it, to another process's mount.

  // For messages.
  [[nodiscard]] std::string name() const;
  // Reads it afresh. UINT64_MAX if there is no limit just now.
  [[nodiscard]] uint64_t bytes() const;
  // What it holds now, less the files and the like that the kernel would drop at its limit.
  [[nodiscard]] uint64_t unreclaimable_bytes() const;
};

// For a process with this cgroup_membership.
std::vector<MemoryBound> cgroup_memory_bounds(const std::string& membership,
                                              const std::filesystem::path& proc = "/proc");

// As cgroups_seen_by, but they outlast the process. While a cgroup has such a bound, it keeps its path.
std::vector<MemoryBound> memory_bounds_seen_by(const std::string& pid);

// The machine, and each memory cgroup in sight from this process's own up. Tests give another `proc`.
std::vector<MemoryBound> memory_bounds(const std::filesystem::path& proc = "/proc");

// Those, and any NUMA nodes that this process is bound to.
std::vector<MemoryBound> own_memory_bounds();
// Whether a cgroup above those in sight may have a limit. Only version 1 tells of such limits.
bool has_hidden_cgroups();

// The one that allows least just now.
MemoryBound tightest(const std::vector<MemoryBound>& bounds);

}  // namespace farfence
