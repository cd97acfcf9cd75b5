// The seccomp filter that catches the system calls on far memory that bypass the C library. The daemon would
// not learn of such a call, and stale pages could come back. trapped_calls.h serves them.
//
// A filter cannot be removed, and binds every thread, and every program that the process becomes or starts.
#pragma once

#include "client/os/failure.h"
#include "client/traps/other_programs.h"

namespace farfence::client {

class SeccompProgram;

// In si_errno, to tell this filter's SIGSYS from that of a filter of the program's own.
inline constexpr int kTrapTag = 0xfa12;

// For the first process of a run, all of whose programs get the handler.
MaybeFailure filter_run();

// For a program that attaches by itself. Those that it starts have no handler, so it traps only what they
// will not do.
class ProgramFilter {
 public:
  // On a thread of libc's.
  ProgramFilter();
  // Needed before installing: the address after the instruction with which libc calls rt_sigaction.
  void locate_sigaction(uintptr_t address) { after_libc_sigaction_ = address; }
  [[nodiscard]] MaybeFailure install() const;

 private:
  void find_fixed_calls(Addresses code);
  void guard_sigsys(SeccompProgram& filter) const;

  Addresses libc_syscall_;
  Addresses executable_;  // If it is position-independent.
  // Otherwise other programs lie at its addresses, so its calls are listed, by the address after each.
  std::array<uint32_t, 200> fixed_calls_{};
  size_t fixed_call_count_ = 0;
  Addresses rest_of_fixed_code_;
  Addresses liburing_;
  Addresses heap_;
  std::array<Addresses, 2> other_stacks_;
  uintptr_t after_libc_sigaction_ = 0;
};

}  // namespace farfence::client
