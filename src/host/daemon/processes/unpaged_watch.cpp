#include "host/daemon/processes/unpaged_watch.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/vfs.h>

#include "base/file_mark.h"
#include "base/proc_files.h"
#include "base/process.h"
#include "base/side_thread.h"
#include "base/units.h"
#include "host/daemon/processes/run_members.h"
#include "host/daemon/processes/served_process.h"

namespace farfence::host {
namespace {

constexpr Duration kLookForUnpagedEvery = 2s;
constexpr uint64_t kLargeUnpagedBytes = 64 << 20;  // Well above a small process, and most tools.

// This file takes no lock of the process's.
uint64_t private_bytes_of(int pid) {
  uint64_t size = 0;
  uint64_t resident = 0;
  uint64_t shared = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> size >> resident >> shared;
  return (resident - std::min(shared, resident)) * kPageBytes;
}

std::string plain_name_of(int pid) {
  std::string name = text_in(fmt::format("/proc/{}/comm", pid));
  std::erase_if(name, [](char letter) { return !absl::ascii_isgraph(letter); });
  return name;
}

std::string why_unpaged(int pid) {
  const std::string mappings = text_in(fmt::format("/proc/{}/maps", pid));
  if (mappings.empty()) return "";  // It has ended.
  if (absl::StrContains(mappings, "/libfarfence-preload.so"))
    return "that is in its static data or its stack";
  if (absl::StrContains(mappings, "/ld-linux-x86-64.so.2") || absl::StrContains(mappings, "/ld-2."))
    return "it is set-uid, or was started without farfence in LD_PRELOAD";
  return absl::StrContains(mappings, "/libc.so") || absl::StrContains(mappings, "/ld-musl")
             ? "it does not use glibc"
             : "it is statically linked";
}

// The daemon is root, so it writes to no device, and to no file that the kernel would take for a command.
bool is_plain_output(const Fd& file) {
  struct stat status{};
  struct statfs volume{};
  if (fstat(file.get(), &status) != 0) return false;
  if (S_ISREG(status.st_mode)) return fstatfs(file.get(), &volume) == 0 && volume.f_blocks != 0;
  if (!S_ISSOCK(status.st_mode)) return S_ISFIFO(status.st_mode) || isatty(file.get()) == 1;
  int domain = 0;
  socklen_t size = sizeof domain;
  return getsockopt(file.get(), SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 && domain == AF_UNIX;
}

// Only while that is the file which its run was given: descriptor 2 may now be the program's data.
void tell_standard_error(int pid, uint64_t given, const std::string& line) {
  const Fd file = take_descriptor(open_pidfd(pid), STDERR_FILENO);
  pollfd room{.fd = file.get(), .events = POLLOUT};
  if (given != 0 && mark_of_file(file.get()) == given && is_plain_output(file) && poll(&room, 1, 0) == 1)
    std::ignore = write(file.get(), line.data(), line.size());
}

}  // namespace

Instant UnpagedWatch::tick(Instant now) {
  const std::vector<std::shared_ptr<Run>> runs = runs_.all();
  std::set<int> paged;
  for (const auto& process : processes_.list()) paged.insert(process->pid());

  std::map<int, Large> earlier = std::exchange(large_, {});
  std::vector<int> to_examine;
  for (const int pid : runs.empty() ? std::vector<int>() : all_process_ids()) {
    const uint64_t bytes = paged.contains(pid) ? 0 : private_bytes_of(pid);
    if (bytes < kLargeUnpagedBytes) continue;
    if (earlier.contains(pid) && !earlier[pid].is_examined) to_examine.push_back(pid);
    (large_[pid] = std::move(earlier[pid])).bytes = bytes;
  }
  if (!to_examine.empty()) examine(to_examine);

  for (const auto& run : runs) {
    auto found = std::make_shared<std::vector<UnpagedProcess>>();
    for (const auto& [pid, one] : large_) {
      if (one.run.lock() == run) found->push_back({pid, one.program, one.bytes, one.reason});
    }
    run->unpaged = std::move(found);
  }
  return now + kLookForUnpagedEvery;
}

void UnpagedWatch::examine(const std::vector<int>& pids) {
  RunMembers known;
  for (const auto& process : processes_.list()) known[process->pid()] = process->origin().run->record.token;
  const RunMembers members = find_run_members(known);
  for (const int pid : pids) {
    Large& one = large_[pid];
    one.is_examined = true;
    const auto run = members.contains(pid) && !known.contains(pid) ? runs_.find(members.at(pid)) : nullptr;
    if (!run) continue;
    const RunRecord record = runs_.record_of(*run);
    if (record.spec.outlasts_exec == 0 || record.spec.heap != channel::Heap::far) continue;
    one.reason = Lookers::common().look_into({pid}, why_unpaged)[pid];
    if (one.reason.empty()) continue;
    one.run = run;
    one.program = plain_name_of(pid);
    const std::string notice =
        fmt::format("{} has {} of local memory, outside its run's limits, and is not paged: {}", one.program,
                    format_size(one.bytes), one.reason);
    spdlog::warn("process {}: {}", pid, notice);
    writers_.look_into_each({pid}, [given = record.standard_error, line = "farfence: " + notice + "\n"](
                                       int same) { tell_standard_error(same, given, line); });
  }
}

}  // namespace farfence::host
