#include "host/state/remains.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <optional>
#include <thread>

#include "base/proc_files.h"
#include "base/process.h"
#include "base/time.h"

namespace farfence::host {
namespace {

namespace fs = std::filesystem;

bool has_pending_kill(const fs::path& thread, std::string_view key) {
  const uint64_t pending = std::strtoull(word_in(thread / "status", key).c_str(), nullptr, 16);
  return (pending & (uint64_t{1} << (SIGKILL - 1))) != 0;
}

bool is_killed(const fs::path& thread) { return has_pending_kill(thread, "SigPnd:"); }

// It has returned from its last call, and will run no more of its program.
bool is_exiting(const Fd& thread) { return !take_descriptor(thread, -1) && errno == ESRCH; }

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
  if (include(pid)) return true;
  const fs::path process = fmt::format("/proc/{}", pid);
  const Fd first_thread = open_pidfd(pid, kernel::kPidfdThread);
  if (!first_thread ||
      !(has_pending_kill(process, "ShdPnd:") || is_killed(process) || is_exiting(first_thread)))
    return false;
  for (Duration rest = 50us; !add_if_dead(process); rest = std::min<Duration>(rest + (rest / 4), 10ms))
    std::this_thread::sleep_for(rest);
  processes_.push_back(pid);
  return true;
}

bool Remains::add_if_dead(const fs::path& process) {
  std::vector<Call> calls;
  std::vector<fs::path> exiting;
  std::error_code ended;
  for (fs::directory_iterator thread(process / "task", ended), end; thread != end; thread.increment(ended)) {
    const int tid = std::stoi(thread->path().filename());
    Fd pidfd = open_pidfd(tid, kernel::kPidfdThread);
    if (pidfd && is_exiting(pidfd)) {
      exiting.push_back(thread->path());
      continue;
    }
    const auto inode = pidfd && is_killed(*thread) ? userfaultfd_called_by(*thread) : std::nullopt;
    if (!inode) return false;
    calls.push_back({tid, std::move(pidfd), *inode});
  }
  // A listing passes over a thread if another ends meanwhile. None begins any more.
  const uint64_t threads = number_in(process / "status", "Threads:");
  const auto exists = [](const fs::path& folder) { return access(folder.c_str(), F_OK) == 0; };
  const auto is_in_call = [](const Call& call) { return !is_exiting(call.thread); };
  const auto seen = std::ranges::count_if(exiting, exists) + std::ranges::count_if(calls, is_in_call);
  if (std::cmp_less(seen, threads) && exists(process)) return false;
  std::ranges::move(calls, std::back_inserter(calls_));
  std::ranges::move(exiting, std::back_inserter(exiting_));
  return true;
}

bool Remains::are_exiting() const {
  return std::ranges::any_of(exiting_, [](const fs::path& thread) {
    const std::string state = word_in(thread / "status", "State:");
    return !state.empty() && state != "Z";
  });
}

void Remains::await_exit() const {
  for (const Instant deadline = clock_now() + 10s; are_exiting() && clock_now() < deadline;)
    std::this_thread::sleep_for(1ms);
}

void Remains::await_calls_on(int userfaultfd) const {
  struct stat status{};
  fstat(userfaultfd, &status);
  for (const Call& call : calls_) {
    pollfd end{.fd = call.thread.get(), .events = POLLIN};
    while (call.userfaultfd_inode == status.st_ino && poll(&end, 1, -1) != 1) continue;
  }
}

std::vector<Fd> Remains::descriptors_of_kind(fs::file_type kind) const {
  std::map<fs::path, Fd> by_name;
  for (const Call& call : calls_) {
    std::error_code ended;
    for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", call.tid), ended), end; entry != end;
         entry.increment(ended)) {
      const fs::path name = fs::read_symlink(*entry, ended);
      if (entry->status(ended).type() == kind && !by_name[name])
        by_name[name] = take_descriptor(call.thread, std::stoi(entry->path().filename()));
    }
  }
  std::vector<Fd> descriptors;
  for (auto& [name, descriptor] : by_name) {
    if (descriptor) descriptors.push_back(std::move(descriptor));
  }
  return descriptors;
}

}  // namespace farfence::host
