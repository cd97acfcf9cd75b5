// Which cgroups, of either version, a process is in.
#pragma once

#include <cmath>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace farfence {

struct Cgroup {
  bool is_v1 = false;
  std::filesystem::path directory;
};

// The text of its /proc/PID/cgroup, which is empty once it has ended. Tests give another `proc`.
std::string cgroup_membership(const std::string& pid = "self", const std::filesystem::path& proc = "/proc");

// Those that may apply this controller to such a process, and that are in sight: from the top down to its
// own.
std::vector<Cgroup> cgroups_of(const std::string& membership, std::string_view controller,
                               const std::filesystem::path& proc = "/proc");

// The same through the process's own mounts, for as long as it lives. None if it is in another user
// namespace, where anybody could have mounted something that lies or hangs.
std::vector<Cgroup> cgroups_seen_by(const std::string& pid, std::string_view controller);

// Whether its own is not in sight, as it is not for a reader in another container. The machine's top
// cgroup has no limit, and so need not be seen.
bool is_out_of_sight(const std::string& membership, std::string_view controller,
                     const std::filesystem::path& proc = "/proc");

// Or is being frozen.
bool is_in_frozen_cgroup(const std::string& pid);

struct CpuQuota {
  double cores = HUGE_VAL;
  std::filesystem::path cgroup;  // Empty if none has a quota.
};

// The processor time that the strictest of a process's cgroups allows it.
CpuQuota cpu_quota(const std::string& pid = "self", const std::filesystem::path& proc = "/proc");

}  // namespace farfence
