// Puts each program's code where the filter in call_filter.h expects it. A program that loads this library
// has all its code guarded. One that does not is started in the legacy layout, which its children inherit, so
// the filter lets it fork and exec as it likes.
#pragma once

#include <sys/personality.h>

#include "client/os/libc_detours.h"

namespace farfence::client {

// A personality. Linux ignores the second flag, which tells the layout that a static program was given from
// one that a user chose.
inline constexpr long kLayoutForStatic = ADDR_COMPAT_LAYOUT | SHORT_INODE;

// At the start of a program. If it has inherited a static one's layout, it starts afresh in the usual one, so
// that it can have static children in its turn.
void leave_legacy_layout(char** arguments, char** environment);

// Once the process has the run's filter, and before the program runs.
MaybeFailure guard_loaded_code();

// These two are for every call after that. The first returns its first argument, or for a mapping that may
// come to hold code, a hint that is moved up to guarded addresses.
uintptr_t guarded_place_for(const SystemCall& call);
// Code that must lie elsewhere takes a further filter, which some processes cannot add. Returns false, with a
// message, if the call must fail.
bool admit_new_code(const SystemCall& call);

// While it lives, exec by this thread gives the new program the legacy layout.
class LegacyLayoutForExec {
 public:
  LegacyLayoutForExec();
  LegacyLayoutForExec(const LegacyLayoutForExec&) = delete;
  ~LegacyLayoutForExec();

  // Why it does not.
  [[nodiscard]] const char* problem() const { return problem_; }

 private:
  long replaced_ = -1;
  const char* problem_ = nullptr;
};

}  // namespace farfence::client
