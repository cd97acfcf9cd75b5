#include "base/memory_limit.h"

#include <algorithm>

#include "base/cgroups.h"
#include "base/proc_files.h"

namespace farfence {

namespace fs = std::filesystem;

uint64_t MemoryBound::bytes() const {
  // This figure includes the cgroups above, even those that are out of sight.
  if (kind == Kind::cgroup_v1) return number_in(path / "memory.stat", "hierarchical_memory_limit");
  // Past memory.high, a process whose memory cannot be reclaimed is slowed almost to a stop.
  if (kind == Kind::cgroup_v2)
    return std::min(number_in(path / "memory.max"), number_in(path / "memory.high"));
  const uint64_t kib = number_in(path, "MemTotal:");
  return kib == UINT64_MAX ? kib : kib << 10;
}

uint64_t MemoryBound::unreclaimable_bytes() const {
  if (kind == Kind::machine) {
    const uint64_t kib = number_in(path, "MemTotal:");
    return (kib - std::min(kib, number_in(path, "MemAvailable:"))) << 10;
  }
  const auto count = [&](const char* file, std::string_view key = {}) {
    const uint64_t bytes = number_in(path / file, key);
    return bytes == UINT64_MAX ? 0 : bytes;
  };
  const bool is_v1 = kind == Kind::cgroup_v1;
  const uint64_t reclaimable = count("memory.stat", is_v1 ? "total_inactive_file" : "inactive_file") +
                               count("memory.stat", is_v1 ? "total_active_file" : "active_file") +
                               (is_v1 ? 0 : count("memory.stat", "slab_reclaimable"));
  const uint64_t used = count(is_v1 ? "memory.usage_in_bytes" : "memory.current");
  return used - std::min(used, reclaimable);
}

std::vector<MemoryBound> cgroup_memory_bounds(const std::string& membership, const fs::path& proc) {
  std::vector<MemoryBound> bounds;
  for (const auto& [is_v1, directory] : cgroups_of(membership, "memory", proc))
    bounds.push_back({is_v1 ? MemoryBound::Kind::cgroup_v1 : MemoryBound::Kind::cgroup_v2, directory});
  return bounds;
}

std::vector<MemoryBound> memory_bounds(const fs::path& proc) {
  std::vector<MemoryBound> bounds = cgroup_memory_bounds(cgroup_membership("self", proc), proc);
  bounds.insert(bounds.begin(), {MemoryBound::Kind::machine, proc / "meminfo"});
  return bounds;
}

MemoryBound tightest(const std::vector<MemoryBound>& bounds) {
  return *std::ranges::min_element(bounds, {}, &MemoryBound::bytes);
}

}  // namespace farfence
