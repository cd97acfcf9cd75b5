// The local memory that changes between any two looks: the thread's stack and variables, and the
// executable's static data. To have the kernel copy it would take most of a look's time.
//
// No file that could be truncated is behind it, so only a system call can take it away. A look therefore
// reads it directly, as long as all such calls come through libc, where they wait as looked_at.h describes.
// That ends for good once the process has other code that might make one, or that it has written itself.
#pragma once

#include <ucontext.h>

#include "client/os/libc_detours.h"

namespace farfence::client::look {

class BusyMemory {
 public:
  // Before the program runs.
  static void start();
  // Every diverted call comes through here.
  static std::optional<long> serve_call(SystemCall& call, CallHandler serve);

  BusyMemory() = default;
  BusyMemory(uintptr_t stack, uintptr_t thread_base);

  [[nodiscard]] bool has(uintptr_t page) const;
  [[nodiscard]] bool is_top_of_stack(uintptr_t page) const;
  // For one of its pages, which the look has listed.
  static bool stays_readable(uintptr_t page);

 private:
  struct Range {
    [[nodiscard]] bool has(uintptr_t address) const { return address >= first && address < end; }

    uintptr_t first = 0;
    uintptr_t end = 0;
  };

  static Range static_data_;
  Range stack_;  // Empty if it is not the thread's own, as in a coroutine.
  Range variables_;
  uintptr_t top_of_stack_ = 0;
};

}  // namespace farfence::client::look
