// An access that farfence fails raises SIGBUS. The program's handler may end the program, jump out, or return
// to try again. But some runtimes take the signal for that of a truncated file, and resume after the
// instruction as if it had worked. So a handler that returns to anything but the same access ends the
// program.
#pragma once

#include <ucontext.h>

#include <csignal>

#include "client/os/message.h"

namespace farfence::client {

// For as long as a handler of the program's runs. Either pointer is null if the kernel has not filled it.
class SigbusGuard {
 public:
  SigbusGuard(int signal, const siginfo_t* info, const ucontext_t* context);
  ~SigbusGuard();
  SigbusGuard(const SigbusGuard&) = delete;

 private:
  [[nodiscard]] bool leads_back_to_access() const;

  const ucontext_t* context_ = nullptr;  // Only for a far access.
  uint64_t operands_ = 0;
  greg_t stack_ = 0;
  greg_t instruction_ = 0;
};

// These handlers make a guard by themselves.
void note_guarded_handlers(bool (*is_one)(uintptr_t handler));

// Says what the evictor has left for a guard to say, if anything.
void say_left_message();

// The rest is for the evictor.

// Puts a guard around any other handler. Until an access is about to fail, the program's action is left
// alone.
void guard_sigbus_handler();
// The next guard says this on standard error.
void leave_message(Words words);

}  // namespace farfence::client
