#include "host/state/remains.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <optional>

#include "base/proc_files.h"
#include "base/process.h"

namespace farfence::host {
namespace {

namespace fs = std::filesystem;

bool is_killed(const fs::path& thread) {
  const uint64_t pending = std::strtoull(word_in(thread / "status", "SigPnd:").c_str(), nullptr, 16);
  return (pending & (uint64_t{1} << (SIGKILL - 1))) != 0;
}

// The inode of the userfaultfd on which it is making a call.
std::optional<uint64_t> userfaultfd_called_by(const fs::path& thread) {
  long call = -1;
  uint32_t number = 0;
  std::ifstream(thread / "syscall") >> call >> std::hex >> number;
  const fs::path descriptor = thread / "fd" / std::to_string(number);
  std::error_code ended;
  struct stat status{};
  if (call != SYS_ioctl || fs::read_symlink(descriptor, ended) != "anon_inode:[userfaultfd]" ||
      stat(descriptor.c_str(), &status) != 0) {
    return std::nullopt;
  }
  return status.st_ino;
}

}  // namespace

bool Remains::add(int pid) {
  std::vector<Call> calls;
  std::error_code ended;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", pid), ended), end; thread != end;
       thread.increment(ended)) {
    if (word_in(thread->path() / "status", "State:") == "Z") continue;
    const int tid = std::stoi(thread->path().filename());
    Fd pidfd = open_pidfd(tid, kernel::kPidfdThread);
    const auto inode = is_killed(*thread) ? userfaultfd_called_by(*thread) : std::nullopt;
    if (!pidfd || !inode) return false;
    calls.push_back({tid, std::move(pidfd), *inode});
  }
  if (ended || calls.empty()) return false;
  std::ranges::move(calls, std::back_inserter(calls_));
  return true;
}

void Remains::await_calls_on(int userfaultfd) const {
  struct stat status{};
  fstat(userfaultfd, &status);
  for (const Call& call : calls_) {
    pollfd end{.fd = call.thread.get(), .events = POLLIN};
    while (call.userfaultfd_inode == status.st_ino && poll(&end, 1, -1) != 1) continue;
  }
}

std::vector<Fd> Remains::sockets() const {
  std::map<fs::path, Fd> by_name;
  for (const Call& call : calls_) {
    std::error_code ended;
    for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", call.tid), ended), end; entry != end;
         entry.increment(ended)) {
      const fs::path name = fs::read_symlink(*entry, ended);
      if (name.native().starts_with("socket:") && !by_name[name])
        by_name[name] = take_descriptor(call.thread, std::stoi(entry->path().filename()));
    }
  }
  std::vector<Fd> sockets;
  for (auto& [name, socket] : by_name) {
    if (socket) sockets.push_back(std::move(socket));
  }
  return sockets;
}

}  // namespace farfence::host
