#include "base/memory_limit.h"

#include <fcntl.h>
#include <linux/mempolicy.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <bitset>
#include <functional>
#include <map>
#include <mutex>

#include "base/cgroups.h"
#include "base/geometry.h"
#include "base/proc_files.h"

namespace farfence {

namespace fs = std::filesystem;

namespace {

// A part of a NUMA node, in pages.
struct Zone {
  unsigned node = 0;
  uint64_t managed = 0;
  uint64_t free_or_files = 0;
  uint64_t kept_back = 0;  // By the kernel.

  [[nodiscard]] uint64_t used() const {
    return managed - std::min(managed, std::max(free_or_files, kept_back) - kept_back);
  }
};

std::vector<Zone> zones_in(const fs::path& zoneinfo) {
  std::vector<Zone> zones;
  std::ifstream file(zoneinfo);
  for (std::string line; std::getline(file, line);) {
    std::string key;
    uint64_t number = 0;
    std::istringstream(line) >> key >> number;
    if (key == "Node") zones.push_back({.node = static_cast<unsigned>(number)});
    if (key == "managed") zones.back().managed = number;
    if (key == "nr_free_pages" || key == "nr_zone_inactive_file" || key == "nr_zone_active_file")
      zones.back().free_or_files += number;
    if (key == "protection:") std::istringstream(line.substr(line.rfind(' '))) >> number;
    if (key == "high" || key == "protection:") zones.back().kept_back += number;
  }
  return zones;
}

uint64_t sum_of_zones(const MemoryBound& bound, auto pages) {
  uint64_t sum = 0;
  for (const Zone& zone : zones_in(bound.path))
    sum += std::ranges::count(bound.nodes, zone.node) * std::invoke(pages, zone);
  return sum * kPageBytes;
}

using NodeSet = std::bitset<1024>;

// The kernel gives a policy's nodes back as they were written. Relative ones count through those that are
// allowed, and go round.
NodeSet nodes_meant_by(const NodeSet& written, bool relative, const NodeSet& allowed) {
  NodeSet meant;
  for (size_t node = 0, rank = 0; node < allowed.size(); ++node) {
    if (!allowed[node]) continue;
    meant[node] = !relative && written[node];
    for (size_t index = rank++; relative && index < written.size(); index += allowed.count())
      meant[node] = meant[node] || written[index];
  }
  return meant.any() ? meant : allowed;
}

// By its cpuset and its own policy. None if it may use them all.
std::vector<unsigned> nodes_bound_to(const fs::path& zoneinfo) {
  NodeSet allowed;
  NodeSet of_policy;
  int policy = 0;
  if (syscall(SYS_get_mempolicy, nullptr, &allowed, allowed.size(), nullptr, MPOL_F_MEMS_ALLOWED) != 0)
    return {};
  syscall(SYS_get_mempolicy, &policy, &of_policy, of_policy.size(), nullptr, 0);
  if ((policy & ~MPOL_MODE_FLAGS) == MPOL_BIND)
    allowed = nodes_meant_by(of_policy, (policy & MPOL_F_RELATIVE_NODES) != 0, allowed);
  const auto is_barred = [&](const Zone& zone) { return zone.managed != 0 && !allowed[zone.node]; };
  if (std::ranges::none_of(zones_in(zoneinfo), is_barred)) return {};
  std::vector<unsigned> nodes;
  for (unsigned node = 0; node < allowed.size(); ++node) {
    if (allowed[node]) nodes.push_back(node);
  }
  return nodes;
}

uint64_t bytes_in(const fs::path& file, std::string_view key = {}) {
  const uint64_t bytes = number_in(file, key);
  return bytes == UINT64_MAX ? 0 : bytes;
}

uint64_t reclaimable_in(const fs::path& cgroup, bool is_v1) {
  const auto count = [&](std::string_view key) { return bytes_in(cgroup / "memory.stat", key); };
  return is_v1 ? count("total_inactive_file") + count("total_active_file")
               : count("inactive_file") + count("active_file") + count("slab_reclaimable");
}

// At a cgroup's limit, the kernel takes nothing from a child that is within its memory.min. That also bounds
// what the child's own children can protect.
uint64_t protected_below(const fs::path& cgroup) {
  uint64_t sum = 0;
  std::error_code gone;
  for (fs::directory_iterator child(cgroup, gone), end; child != end; child.increment(gone)) {
    const fs::path least = child->path() / "memory.min";
    if (!child->is_directory(gone) || number_in(least) == 0) continue;
    const uint64_t used = bytes_in(child->path() / "memory.current");
    const uint64_t unprotected = used - std::min(used, number_in(least));
    const uint64_t reclaimable = reclaimable_in(child->path(), /*is_v1=*/false);
    sum += reclaimable - std::min(reclaimable, unprotected);
  }
  return sum;
}

MemoryBound::Kind kind_of_cgroup(bool is_v1) {
  return is_v1 ? MemoryBound::Kind::cgroup_v1 : MemoryBound::Kind::cgroup_v2;
}

// One descriptor for each directory, by whatever path it is reached. Null if it is gone.
std::shared_ptr<Fd> hold_open(const fs::path& directory) {
  static std::mutex mutex;
  static std::map<std::pair<dev_t, ino_t>, std::weak_ptr<Fd>> held;
  auto opened = std::make_shared<Fd>(open(directory.c_str(), O_PATH | O_CLOEXEC));
  struct stat status{};
  if (fstat(opened->get(), &status) != 0) return nullptr;
  const std::lock_guard lock(mutex);
  std::erase_if(held, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<Fd>& known = held[{status.st_dev, status.st_ino}];
  if (auto earlier = known.lock()) return earlier;
  known = opened;
  return opened;
}

}  // namespace

std::string MemoryBound::name() const {
  std::error_code unknown;
  return directory ? fs::read_symlink(path, unknown) : path;
}

uint64_t MemoryBound::bytes() const {
  if (kind == Kind::numa_nodes) return sum_of_zones(*this, &Zone::managed);
  // This figure includes the cgroups above, even those that are out of sight.
  if (kind == Kind::cgroup_v1) return number_in(path / "memory.stat", "hierarchical_memory_limit");
  // Past memory.high, a process whose memory cannot be reclaimed is slowed almost to a stop.
  if (kind == Kind::cgroup_v2)
    return std::min(number_in(path / "memory.max"), number_in(path / "memory.high"));
  const uint64_t kib = number_in(path, "MemTotal:");
  return kib == UINT64_MAX ? kib : kib << 10;
}

uint64_t MemoryBound::unreclaimable_bytes() const {
  if (kind == Kind::numa_nodes) return sum_of_zones(*this, &Zone::used);
  if (kind == Kind::machine) {
    const uint64_t kib = number_in(path, "MemTotal:");
    return (kib - std::min(kib, number_in(path, "MemAvailable:"))) << 10;
  }
  const bool is_v1 = kind == Kind::cgroup_v1;
  uint64_t reclaimable = reclaimable_in(path, is_v1);
  if (!is_v1) reclaimable -= std::min(reclaimable, protected_below(path));
  const uint64_t used = bytes_in(path / (is_v1 ? "memory.usage_in_bytes" : "memory.current"));
  return used - std::min(used, reclaimable);
}

std::vector<MemoryBound> cgroup_memory_bounds(const std::string& membership, const fs::path& proc) {
  std::vector<MemoryBound> bounds;
  for (const auto& [is_v1, directory] : cgroups_of(membership, "memory", proc))
    bounds.push_back({kind_of_cgroup(is_v1), directory});
  return bounds;
}

std::vector<MemoryBound> memory_bounds_seen_by(const std::string& pid) {
  std::vector<MemoryBound> bounds;
  for (const auto& [is_v1, path] : cgroups_seen_by(pid, "memory")) {
    const std::shared_ptr<Fd> directory = hold_open(path);
    if (!directory) return {};
    bounds.push_back({.kind = kind_of_cgroup(is_v1),
                      .path = "/proc/self/fd/" + std::to_string(directory->get()),
                      .directory = directory});
  }
  return bounds;
}

std::vector<MemoryBound> memory_bounds(const fs::path& proc) {
  std::vector<MemoryBound> bounds = cgroup_memory_bounds(cgroup_membership("self", proc), proc);
  bounds.insert(bounds.begin(), {MemoryBound::Kind::machine, proc / "meminfo"});
  return bounds;
}

std::vector<MemoryBound> own_memory_bounds() {
  std::vector<MemoryBound> bounds = memory_bounds();
  const fs::path zoneinfo = "/proc/zoneinfo";
  if (auto nodes = nodes_bound_to(zoneinfo); !nodes.empty())
    bounds.push_back({MemoryBound::Kind::numa_nodes, zoneinfo, std::move(nodes)});
  return bounds;
}

// Every cgroup but the root has a type.
bool has_hidden_cgroups() {
  const std::string membership = cgroup_membership();
  const std::vector<Cgroup> cgroups = cgroups_of(membership, "memory");
  if (cgroups.empty()) return !membership.empty();
  return std::ranges::none_of(cgroups, &Cgroup::is_v1) &&
         !text_in(cgroups.front().directory / "cgroup.type").empty();
}

MemoryBound tightest(const std::vector<MemoryBound>& bounds) {
  return *std::ranges::min_element(bounds, {}, &MemoryBound::bytes);
}

}  // namespace farfence
