#include "host/state/living_programs.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <thread>

#include "base/proc_files.h"
#include "base/process.h"
#include "base/time.h"

namespace farfence::host {
namespace {

constexpr uint64_t kFirstPidNamespace = 0xeffffffc;  // The kernel's PROC_PID_INIT_INO.

uint64_t pid_namespace_of(const auto& process) {
  struct stat status{};
  stat(fmt::format("/proc/{}/ns/pid", process).c_str(), &status);
  return status.st_ino;
}

// The first thread has none once it has ended.
std::string mappings_of(int pid) {
  std::error_code ended;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), ended), end;
       thread != end; thread.increment(ended)) {
    if (std::string mappings = text_in(thread->path() / "maps"); !mappings.empty()) return mappings;
  }
  return {};
}

}  // namespace

Name own_kernel_boot() { return Name::from(word_in("/proc/sys/kernel/random/boot_id")); }

uint64_t own_pid_namespace() { return pid_namespace_of("self"); }

bool sees_into(uint64_t pid_namespace) {
  return own_pid_namespace() == kFirstPidNamespace || std::ranges::any_of(all_process_ids(), [&](int pid) {
           return pid_namespace_of(pid) == pid_namespace;
         });
}

std::vector<int> living_programs(const std::string& channel, const std::vector<std::string>& excused) {
  const auto is_none = [&](int pid) {
    const std::string mappings = mappings_of(pid);
    const auto maps = [&](const std::string& name) { return mappings.find(name) != std::string::npos; };
    return !maps(channel) || std::ranges::any_of(excused, maps);
  };
  for (const Instant deadline = clock_now() + 1s;; std::this_thread::sleep_for(50ms)) {
    std::vector<int> alive = all_process_ids();
    std::erase_if(alive, is_none);
    if (alive.empty() || clock_now() >= deadline) return alive;
  }
}

}  // namespace farfence::host
