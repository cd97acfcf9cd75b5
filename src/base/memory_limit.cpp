#include "base/memory_limit.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <sstream>
#include <string>

namespace farfence {
namespace {

namespace fs = std::filesystem;
using Kind = MemoryBound::Kind;

// Version 1 writes "no limit" as a number just under 2^63.
constexpr uint64_t kBeyondAnyMachine = uint64_t{1} << 62;

// The number after the word `key`, or at the file's start. UINT64_MAX for "max", or for a missing file.
uint64_t number_in(const fs::path& path, std::string_view key = {}) {
  std::ifstream file(path);
  for (std::string word; word != key && file >> word;) {
  }
  uint64_t number = 0;
  return file >> number && number < kBeyondAnyMachine ? number : UINT64_MAX;
}

bool lists_memory(const std::string& commas) {
  return ("," + commas + ",").find(",memory,") != std::string::npos;
}

// From lines such as "4:memory:/a/b" and "0::/a/b".
std::map<Kind, fs::path> own_cgroups(const fs::path& proc) {
  std::map<Kind, fs::path> cgroups;
  std::ifstream file(proc / "self/cgroup");
  for (std::string id, controllers, path;
       std::getline(file, id, ':') && std::getline(file, controllers, ':') && std::getline(file, path);) {
    if (lists_memory(controllers)) cgroups[Kind::cgroup_v1] = path;
    if (id == "0") cgroups[Kind::cgroup_v2] = path;
  }
  return cgroups;
}

struct Mount {
  std::string root;  // Which part of the file system is mounted. A container gets only its own cgroup.
  std::string place;
  std::string type;
  std::string options;
};

Mount parse_mount(const std::string& line) {
  Mount mount;
  std::istringstream words(line);
  std::string skipped;
  words >> skipped >> skipped >> skipped >> mount.root >> mount.place;
  while (words >> skipped && skipped != "-") {
  }
  words >> mount.type >> skipped >> mount.options;
  return mount;
}

}  // namespace

uint64_t MemoryBound::bytes() const {
  // This figure includes the cgroups above, even those that are out of sight.
  if (kind == Kind::cgroup_v1) return number_in(path / "memory.stat", "hierarchical_memory_limit");
  // Past memory.high, a process whose memory cannot be reclaimed is slowed almost to a stop.
  if (kind == Kind::cgroup_v2)
    return std::min(number_in(path / "memory.max"), number_in(path / "memory.high"));
  const uint64_t kib = number_in(path, "MemTotal:");
  return kib == UINT64_MAX ? kib : kib << 10;
}

std::vector<MemoryBound> memory_bounds(const fs::path& proc) {
  std::vector<MemoryBound> bounds{{Kind::machine, proc / "meminfo"}};
  std::map<Kind, fs::path> cgroups = own_cgroups(proc);
  std::ifstream mounts(proc / "self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    const Mount mount = parse_mount(line);
    if (mount.type != "cgroup2" && (mount.type != "cgroup" || !lists_memory(mount.options))) continue;
    const auto own = cgroups.find(mount.type == "cgroup" ? Kind::cgroup_v1 : Kind::cgroup_v2);
    if (own == cgroups.end()) continue;
    const fs::path below = own->second.lexically_relative(mount.root);
    if (below.empty() || *below.begin() == "..") continue;
    fs::path directory = mount.place;
    bounds.push_back({own->first, directory});
    for (const fs::path& name : below) {
      if (name != ".") bounds.push_back({own->first, directory /= name});
    }
    cgroups.erase(own);
  }
  return bounds;
}

MemoryBound tightest(const std::vector<MemoryBound>& bounds) {
  return *std::ranges::min_element(bounds, {}, &MemoryBound::bytes);
}

}  // namespace farfence
