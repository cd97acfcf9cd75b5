#include "host/daemon/sampler/readings.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include "base/cgroups.h"
#include "base/geometry.h"
#include "base/names.h"
#include "base/proc_files.h"

namespace farfence::host {
namespace {

std::vector<std::string> words_without_directories(std::string_view text) {
  std::vector<std::string> words =
      absl::StrSplit(std::string(text), absl::ByAnyChar(std::string{' ', '\0'}), absl::SkipEmpty());
  for (std::string& word : words) word = plain_name(word.substr(word.rfind('/') + 1));
  return words;
}

}  // namespace

bool is_stopped(int pid) {
  const std::string state = word_in(fmt::format("/proc/{}/status", pid), "State:");
  return state == "T" || state == "t" || is_in_frozen_cgroup(std::to_string(pid));
}

std::optional<uint64_t> anonymous_bytes_of(int pid) {
  const uint64_t kibibytes = number_in(fmt::format("/proc/{}/status", pid), "RssAnon:");
  return kibibytes != UINT64_MAX ? std::optional(kibibytes << 10) : std::nullopt;
}

bool only_waits_for_children(int pid, int evictor_tid) {
  std::error_code gone;
  size_t waiting = 0;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), gone), end;
       thread != end; thread.increment(gone)) {
    if (thread->path().filename() == std::to_string(evictor_tid)) continue;
    long call = -1;
    std::ifstream(thread->path() / "syscall") >> call;
    if (call != SYS_wait4 && call != SYS_waitid) return false;
    ++waiting;
  }
  return waiting != 0 && !gone;
}

bool goes_by(std::string_view name, int pid) {
  const std::filesystem::path folder = fmt::format("/proc/{}", pid);
  std::string command(kPageBytes, '\0');
  std::ifstream(folder / "cmdline").read(command.data(), std::ssize(command));
  return goes_by(name, text_in(folder / "comm"), command);
}

bool goes_by(std::string_view name, std::string_view comm, std::string_view cmdline) {
  constexpr size_t kLongestComm = 15;
  const std::vector<std::string> wanted = words_without_directories(plain_name(name));
  std::vector<std::string> words = words_without_directories(cmdline);
  words.resize(wanted.size());
  return words == wanted || (wanted.size() == 1 && same_name(comm, wanted.front().substr(0, kLongestComm)));
}

uint64_t faults_completed(const std::string& task) {
  const std::string stat = text_in(task + "/stat");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  uint64_t minor = 0;
  uint64_t major = 0;
  for (int field = 3; field < 10; ++field) fields >> skipped;  // As numbered in proc_pid_stat(5).
  fields >> minor >> skipped >> major;
  return minor + major;
}

bool sleeps_in_fault(const std::string& task) { return word_in(task + "/wchan") == "handle_userfault"; }

bool is_evicting_thread(const std::filesystem::path& task) {
  const std::string name = word_in(task / "comm");
  return name == "farfence-evict" || name == "farfence-assist";
}

std::optional<Duration> time_without_core(const std::filesystem::path& task) {
  Duration::rep ran = 0;  // Documentation/scheduler/sched-stats.rst
  Duration::rep waited = 0;
  return std::ifstream(task / "schedstat") >> ran >> waited ? std::optional(Duration(waited)) : std::nullopt;
}

}  // namespace farfence::host
