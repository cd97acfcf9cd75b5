// A daemon that has been killed can do nothing more long before it is gone. Its threads have left its code,
// and only release its memory, and then its descriptors.
//
// Besides, a call on a userfaultfd can wait for the lock of its process's address space, and not even a kill
// ends that wait. So a daemon can end but for such calls, which keep all its descriptors open. They can still
// change their processes' pages, and do nothing else.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/fd.h"

namespace farfence::host {

// What is left of such daemons.
class Remains {
 public:
  // False, and no change, unless nothing else is left of that process. It waits for one that is dying.
  bool add(int pid);

  [[nodiscard]] bool any() const { return !calls_.empty(); }
  [[nodiscard]] bool include(int pid) const { return std::ranges::count(processes_, pid) != 0; }
  // Some thread has yet to let go of the descriptors, and soon will.
  [[nodiscard]] bool are_exiting() const;
  void await_exit() const;
  void await_calls_on(int userfaultfd) const;
  // Duplicates of theirs.
  [[nodiscard]] std::vector<Fd> sockets() const {
    return descriptors_of_kind(std::filesystem::file_type::socket);
  }
  [[nodiscard]] std::vector<Fd> directories() const {
    return descriptors_of_kind(std::filesystem::file_type::directory);
  }

 private:
  struct Call {
    int tid = 0;
    Fd thread;
    uint64_t userfaultfd_inode = 0;
  };

  bool add_if_dead(const std::filesystem::path& process);
  [[nodiscard]] std::vector<Fd> descriptors_of_kind(std::filesystem::file_type kind) const;

  std::vector<int> processes_;
  std::vector<Call> calls_;
  std::vector<std::filesystem::path> exiting_;  // Threads' folders in /proc.
};

}  // namespace farfence::host
