// What a seccomp filter that the program is about to install means for this library.
#pragma once

#include <linux/filter.h>

namespace farfence::client {

// Whether the filter lets this call through, whatever its arguments. It errs towards false, and takes any
// pointer.
bool always_allows(const sock_fprog* filter, int number);
// The same for failing it, or raising SIGSYS.
bool always_forbids(const sock_fprog* filter, int number);
// Adds to os/fatal_calls.h those for which it is sure to raise SIGSYS.
void note_fatal_calls(const sock_fprog* filter);

}  // namespace farfence::client
