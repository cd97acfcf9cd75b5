// The line in a /proc/PID/stat.
#pragma once

#include "client/os/kernel_files.h"

namespace farfence::client {

class TaskStat {
 public:
  // As proc(5) numbers them.
  enum Field : uint8_t {
    state = 3,
    threads = 20,
    code_start = 26,
    code_end,
    stack_start,
    data_start = 45,
    data_end,
    arguments_start = 48,
    arguments_end,
    environment_start,
    environment_end,
    wait_status
  };

  // If the file cannot be read, the line is empty.
  explicit TaskStat(long file) { sys(SYS_pread64, file, line_.data(), line_.size() - 1, 0); }

  [[nodiscard]] bool is_zombie() const { return *find(state) == 'Z'; }
  [[nodiscard]] uint64_t number(Field field) const {
    return number_from([at = find(field)]() mutable { return *at++; }).value_or(0);
  }

 private:
  // Without libc, whose string functions a sanitizer may have replaced.
  [[nodiscard]] const char* find(Field field) const {
    const char* found = "";
    int count = 0;
    for (const char* at = line_.data(); *at != '\0'; ++at) {
      if (*at == ')') count = 2;  // The name may hold anything, so the last of these ends it.
      if (*at == ' ' && ++count == field) found = at + 1;
    }
    return found;
  }

  std::array<char, 1280> line_{};
};

}  // namespace farfence::client
