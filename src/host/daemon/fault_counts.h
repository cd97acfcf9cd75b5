#pragma once

#include "base/proc_files.h"

namespace farfence::host {

// Of a process or a thread, by its folder in /proc. The kernel counts a fault only once it is over, however
// often it was tried.
inline uint64_t faults_completed(const std::string& task) {
  const std::string stat = text_in(task + "/stat");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  uint64_t minor = 0;
  uint64_t major = 0;
  for (int field = 3; field < 10; ++field) fields >> skipped;  // As numbered in proc_pid_stat(5).
  fields >> minor >> skipped >> major;
  return minor + major;
}

}  // namespace farfence::host
