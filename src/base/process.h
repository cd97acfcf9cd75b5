// Starting, watching and signalling processes.
#pragma once

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <filesystem>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/linux.h"

namespace farfence {

// Readable once the process has ended. On failure it is empty, and errno says why.
inline Fd open_pidfd(pid_t pid, unsigned flags = 0) {
  return Fd(static_cast<int>(syscall(SYS_pidfd_open, pid, flags)));
}

// A duplicate of another process's descriptor. On failure it is empty, and errno says why.
inline Fd take_descriptor(const Fd& pidfd, int number) {
  return Fd(static_cast<int>(syscall(SYS_pidfd_getfd, pidfd.get(), number, 0)));
}

inline bool send_signal(const Fd& pidfd, int signal) {
  return syscall(SYS_pidfd_send_signal, pidfd.get(), signal, nullptr, 0) == 0;
}

// The id, in the caller's namespace, of the thread that the process knows as `tid`.
inline int outer_tid(int pid, int tid) {
  const Fd pid_namespace(open(("/proc/" + std::to_string(pid) + "/ns/pid").c_str(), O_RDONLY | O_CLOEXEC));
  return ioctl(pid_namespace.get(), kernel::kPidFromNamespace, tid);
}

inline bool is_thread_of(int pid, int tid) { return tid > 0 && tgkill(pid, tid, 0) == 0; }

inline std::vector<int> all_process_ids() {
  std::vector<int> ids;
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", unreadable)) {
    if (const long id = std::strtol(entry.path().filename().c_str(), nullptr, 10))
      ids.push_back(static_cast<int>(id));
  }
  return ids;
}

// For exec, which changes none of the words. It points into them.
inline std::vector<char*> argv_of(const std::vector<std::string>& words) {
  std::vector<char*> argv(words.size() + 1);
  for (size_t i = 0; i < words.size(); ++i) argv[i] = const_cast<char*>(words[i].c_str());
  return argv;
}

inline std::filesystem::path this_program() { return std::filesystem::read_symlink("/proc/self/exe"); }
inline std::string sibling_program(const std::string& name) { return this_program().replace_filename(name); }

}  // namespace farfence
