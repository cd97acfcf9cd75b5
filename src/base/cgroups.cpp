#include "base/cgroups.h"

#include <algorithm>
#include <map>

#include "base/proc_files.h"

namespace farfence {
namespace {

namespace fs = std::filesystem;

bool lists(const std::string& commas, std::string_view controller) {
  return ("," + commas + ",").find("," + std::string(controller) + ",") != std::string::npos;
}

// By whether they are of version 1, from lines such as "4:memory:/a/b" and "0::/a/b".
std::map<bool, fs::path> paths_in(const std::string& membership, std::string_view controller) {
  std::map<bool, fs::path> paths;
  std::istringstream lines(membership);
  for (std::string id, controllers, path;
       std::getline(lines, id, ':') && std::getline(lines, controllers, ':') && std::getline(lines, path);) {
    if (id == "0" || lists(controllers, controller)) paths[id != "0"] = path;
  }
  return paths;
}

bool is_at_the_top_of_v1(const std::string& membership) {
  bool has_v1 = false;
  std::istringstream lines(membership);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("0:")) continue;
    if (!line.ends_with(":/")) return false;
    has_v1 = true;
  }
  return has_v1;
}

// The kernel gives that one a fixed number.
bool has_the_machines_namespace(const fs::path& proc) {
  std::error_code unknown;
  return fs::read_symlink(proc / "self/ns/cgroup", unknown) == "cgroup:[4026531835]";
}

struct Mount {
  std::string root;  // Which part of the file system is mounted. A container gets only its own cgroup.
  std::string place;
  std::string type;
  std::string options;
};

// The kernel writes a space or a backslash in a mount's path as a backslash and three octal digits.
std::string unescaped(std::string path) {
  for (size_t at = 0; (at = path.find('\\', at)) != std::string::npos; ++at)
    path.replace(at, 4, 1, static_cast<char>(std::strtol(path.substr(at + 1, 3).c_str(), nullptr, 8)));
  return path;
}

Mount parse_mount(const std::string& line) {
  Mount mount;
  std::istringstream words(line);
  std::string skipped;
  words >> skipped >> skipped >> skipped >> mount.root >> mount.place;
  while (words >> skipped && skipped != "-") {
  }
  words >> mount.type >> skipped >> mount.options;
  mount.root = unescaped(mount.root);
  mount.place = unescaped(mount.place);
  return mount;
}

std::vector<Cgroup> cgroups_in(const std::string& membership, std::string_view controller,
                               const fs::path& mountinfo) {
  std::vector<Cgroup> cgroups;
  std::map<bool, fs::path> paths = paths_in(membership, controller);
  std::ifstream mounts(mountinfo);
  for (std::string line; std::getline(mounts, line);) {
    const Mount mount = parse_mount(line);
    const bool is_v1 = mount.type == "cgroup" && lists(mount.options, controller);
    const auto own = paths.find(is_v1);
    if ((!is_v1 && mount.type != "cgroup2") || own == paths.end()) continue;
    const fs::path below = own->second.lexically_relative(mount.root);
    if (below.empty() || *below.begin() == "..") continue;
    fs::path directory = mount.place;
    cgroups.push_back({is_v1, directory});
    for (const fs::path& name : below) {
      if (name != ".") cgroups.push_back({is_v1, directory /= name});
    }
    paths.erase(own);
  }
  return cgroups;
}

double quota_of(const Cgroup& cgroup) {
  double quota = 0;
  double period = 0;
  if (cgroup.is_v1) {
    std::ifstream(cgroup.directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(cgroup.directory / "cpu.cfs_period_us") >> period;
  } else {
    std::ifstream(cgroup.directory / "cpu.max") >> quota >> period;
  }
  return quota > 0 && period > 0 ? quota / period : HUGE_VAL;
}

}  // namespace

// Version 1 shows a thread that has ended in the top cgroup, and the first thread may end before the others.
std::string cgroup_membership(const std::string& pid, const fs::path& proc) {
  std::string first = text_in(proc / pid / "cgroup");
  if (!is_at_the_top_of_v1(first)) return first;
  constexpr int kMostAsked = 3;
  std::error_code gone;
  fs::directory_iterator thread(proc / pid / "task", gone);
  for (int asked = 0; asked < kMostAsked && thread != fs::directory_iterator();
       ++asked, thread.increment(gone)) {
    if (std::string other = text_in(thread->path() / "cgroup"); !other.empty() && !is_at_the_top_of_v1(other))
      return other;
  }
  return first;
}

std::vector<Cgroup> cgroups_of(const std::string& membership, std::string_view controller,
                               const fs::path& proc) {
  return cgroups_in(membership, controller, proc / "self/mountinfo");
}

std::vector<Cgroup> cgroups_seen_by(const std::string& pid, std::string_view controller) {
  const fs::path process = "/proc/" + pid;
  if (std::error_code gone; !fs::equivalent(process / "ns/user", "/proc/self/ns/user", gone)) return {};
  std::vector<Cgroup> cgroups = cgroups_in(cgroup_membership(pid), controller, process / "mountinfo");
  for (Cgroup& cgroup : cgroups) cgroup.directory = process / "root" / cgroup.directory.relative_path();
  return cgroups;
}

bool is_out_of_sight(const std::string& membership, std::string_view controller, const fs::path& proc) {
  const std::map<bool, fs::path> paths = paths_in(membership, controller);
  if (paths.empty() ||
      std::ranges::count(cgroups_of(membership, controller, proc), paths.contains(true), &Cgroup::is_v1) != 0)
    return false;
  return paths.rbegin()->second != "/" || !has_the_machines_namespace(proc);
}

bool is_in_frozen_cgroup(const std::string& pid) {
  return std::ranges::any_of(cgroups_of(cgroup_membership(pid), "freezer"), [](const Cgroup& cgroup) {
    return word_in(cgroup.directory / (cgroup.is_v1 ? "freezer.self_freezing" : "cgroup.freeze")) == "1";
  });
}

CpuQuota cpu_quota(const std::string& pid, const fs::path& proc) {
  CpuQuota strictest;
  for (const Cgroup& cgroup : cgroups_of(cgroup_membership(pid, proc), "cpu", proc)) {
    if (const double cores = quota_of(cgroup); cores < strictest.cores) strictest = {cores, cgroup.directory};
  }
  return strictest;
}

}  // namespace farfence
